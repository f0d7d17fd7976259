// Package codes is the program by which a phone changes its forwarding, its do-not-disturb or its tenant's night switch.
package codes

import (
	"cmp"
	"strings"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

const keyWait = 8 * time.Second

// Change carries out one code. It says that it has done so only once the provisioning has it.
type Change struct {
	Code routing.Code `cbor:"1,keyasint"`
	// Done is what the caller is told then.
	Done media.Sounds `cbor:"2,keyasint,omitempty"`
}

// Next implements script.Program.
func (c *Change) Next(w script.World, last script.Outcome) []script.Verb {
	switch {
	case last.Of == script.Starts:
		answer := script.Answer()
		answer.Lenient = true
		return []script.Verb{answer}
	case last.Of == script.Answers && c.Code.Kind == routing.ForwardOn && c.Code.Number == "":
		return []script.Verb{script.Gather(spoken.EnterNumber, keyWait)}
	case last.Of == script.Gathers:
		c.Code.Number = strings.TrimSuffix(last.Keys, "#")
	case last.Failed() || last.Refused:
		return leave(spoken.Failure, routing.Unavailable)
	case last.Of == script.Asks:
		return leave(c.Done, routing.Completed)
	}
	setting, valid := c.setting(w)
	if !valid {
		return leave(spoken.Invalid, routing.NotFound)
	}
	return []script.Verb{script.Ask(script.Question{Set: &setting})}
}

// Complete implements script.Program.
func (*Change) Complete(_ script.World, keys string) bool { return strings.HasSuffix(keys, "#") }

// setting has the value that is wanted, and no toggle, since an heir may ask again.
func (c *Change) setting(w script.World) (s directory.Setting, valid bool) {
	s = directory.Setting{Tenant: w.Tenant, Extension: w.Caller.Extension}
	switch c.Code.Kind {
	case routing.ForwardOn:
		to := forwardTo(w, c.Code.Number)
		s.Forward, c.Done = &to, spoken.ForwardOn+spoken.Digits(c.Code.Number)
		return s, to != ""
	case routing.ForwardOff:
		s.Forward, c.Done = new(directory.Destination), spoken.ForwardOff
	case routing.DoNotDisturbOn:
		s.DoNotDisturb, c.Done = new(true), spoken.DNDOn
	case routing.DoNotDisturbOff:
		s.DoNotDisturb, c.Done = new(false), spoken.DNDOff
	default:
		tenant, _ := w.Directory.Tenant(w.Tenant)
		if s.Night, c.Done = new(!tenant.Night), spoken.NightOn; tenant.Night {
			c.Done = spoken.NightOff
		}
	}
	return s, true
}

// forwardTo returns a number as a destination, or "" unless the phone could call it and it is somebody else.
func forwardTo(w script.World, number string) directory.Destination {
	switch target := routing.Dial(w.Directory, w.Tenant, number); {
	case target.Kind == routing.Refusal, routing.MayReachEmergency(w.Directory, target), target.Kind > routing.Menu && target.Kind != routing.Queue && target.Number == "":
		return ""
	case target.Tenant == w.Tenant && target.Name == w.Caller.Extension:
		return ""
	default:
		return directory.Destination(cmp.Or(target.Number, target.Name))
	}
}

func leave(last media.Sounds, cause routing.Failure) []script.Verb {
	return []script.Verb{script.Play(last), script.HangUp(cause)}
}
