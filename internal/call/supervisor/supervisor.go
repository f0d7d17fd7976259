// Package supervisor lets a phone listen to a colleague's call, whisper to the colleague and join in. The supervisor's call runs
// the program Supervisor, and the colleague's keeps a Watch. Each stays one call with one record.
//
// A customer cannot hear a whisper whatever becomes of the messages between the two: the supervisor's own call chooses the
// channel on which it speaks, and no state of the other lets the customer hear that one.
package supervisor

import (
	"cmp"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/sip/lamps"
)

// The orders to a supervised call. Their Party is the agent's extension.
const (
	Listen  order.Action = "listen"
	Whisper order.Action = "whisper"
	Join    order.Action = "join"
	Leave   order.Action = "leave"
)

// Recheck is the order to a supervisor whose agent has left the call.
const Recheck order.Action = "recheck"

const (
	// renewEvery is how often a supervisor's permission is checked, and its order repeated.
	renewEvery = 5 * time.Second
	// A call that is between owners is not found, so it is looked for maxSearches times.
	maxSearches, searchAgain = 3, 500 * time.Millisecond

	modeKeys = "456"
)

var (
	modes    = map[string]order.Action{"4": Listen, "5": Whisper, "6": Join}
	prompts  = map[order.Action]media.Sounds{Listen: spoken.Listening, Whisper: spoken.Whispering, Join: spoken.JoinedCall}
	channels = map[order.Action]media.MixChannels{Whisper: media.Whisper, Join: media.Floor}
)

// Supervisor is the program of a phone that has dialled the code.
type Supervisor struct {
	Agent string       `cbor:"1,keyasint"`
	Mode  order.Action `cbor:"2,keyasint"`
	// Call is the agent's. Until that has given a Seat, it is the last one that was tried.
	Call     ident.CallID `cbor:"3,keyasint,omitempty"`
	Seat     media.Mix    `cbor:"4,keyasint,omitzero"`
	Searches int          `cbor:"5,keyasint,omitempty"`
	// Announced is the mode that the supervisor was last told of.
	Announced order.Action `cbor:"6,keyasint,omitempty"`
}

// New returns one that begins by listening.
func New(agent string) *Supervisor { return &Supervisor{Agent: agent, Mode: Listen} }

// Mix returns the seat of a supervisor, which may be nil. It is heard only in a mode that it has been told of.
func (s *Supervisor) Mix() media.Mix {
	if s == nil || !s.Seat.Seated() {
		return media.Mix{}
	}
	mix := media.Mix{ID: s.Seat.ID, At: s.Seat.At, Since: s.Seat.Since, Hears: media.Floor | media.Whisper}
	if s.Announced == s.Mode {
		mix.Speaks = channels[s.Mode]
	}
	return mix
}

// Next implements script.Program.
func (s *Supervisor) Next(w script.World, last script.Outcome) []script.Verb {
	phone, _ := w.Directory.Phone(w.Tenant, w.Caller.Extension)
	if w.Caller.Tenant != w.Tenant || s.Agent == w.Caller.Extension || !phone.Supervisor.Covers(w.Directory, w.Tenant, s.Agent) {
		return []script.Verb{script.HangUp(routing.Barred)}
	}
	if last.Keys != "" {
		s.Mode, s.Announced = modes[last.Keys], ""
	}
	if phone.Supervisor.ListenOnly {
		s.Mode = Listen
	}
	switch {
	case last.Told != nil && last.Told.Refusal == "":
		return s.sit(last.Told.Mix)
	case !s.Seat.Seated():
		return s.search(w, last)
	case last.Told != nil:
		return []script.Verb{script.HangUp(routing.Completed)}
	}
	return s.tell(w)
}

// Complete implements script.Program.
func (*Supervisor) Complete(script.World, string) bool { return true }

func (s *Supervisor) sit(seat media.Mix) (verbs []script.Verb) {
	if s.Announced != s.Mode {
		verbs = append(verbs, script.Mention(prompts[s.Mode]))
	}
	s.Seat, s.Announced = seat, s.Mode
	return append(verbs, script.WaitFor(modeKeys, renewEvery))
}

func (s *Supervisor) tell(w script.World) []script.Verb {
	tell := order.ForCalls{Order: order.Order{Tenant: w.Tenant, Action: s.Mode, Party: s.Agent}, Calls: []ident.CallID{s.Call}}
	return []script.Verb{script.Ask(script.Question{Tell: &tell})}
}

// search tries the agent's calls in turn, since all but one may be on hold.
func (s *Supervisor) search(w script.World, last script.Outcome) []script.Verb {
	find := func() script.Verb {
		return script.Ask(script.Question{Find: &lamps.Search{Phone: lamps.Phone{Tenant: w.Tenant, Extension: s.Agent}, Talking: true, After: s.Call}})
	}
	switch {
	case last.Of == script.Starts:
		return []script.Verb{script.Answer(), find()}
	case last.Told != nil:
		return []script.Verb{find()}
	case last.Found != "":
		s.Call = last.Found
		return s.tell(w)
	case s.Searches+1 < maxSearches:
		s.Searches, s.Call = s.Searches+1, ""
		return []script.Verb{script.Wait(searchAgain), find()}
	case s.Call != "" || last.Failed():
		return []script.Verb{script.Play(spoken.Failure), script.HangUp(cmp.Or(last.Failure, routing.Busy))}
	}
	return []script.Verb{script.Play(spoken.NotOnCall), script.HangUp(routing.NotFound)}
}
