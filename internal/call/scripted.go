package call

import (
	"cmp"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/menu"
	"stayline/internal/call/pairing"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/voicemail"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/txn"
)

// program has one of its fields. A new feature is a script.Program with a field here, and a kind of routing.Target that leads to it.
type program struct {
	Choice  *helpOrPickup      `cbor:"1,keyasint,omitempty"`
	Menu    *menu.Menu         `cbor:"2,keyasint,omitempty"`
	Deposit *voicemail.Deposit `cbor:"3,keyasint,omitempty"`
	Session *voicemail.Session `cbor:"4,keyasint,omitempty"`
}

func programFor(dir directory.Directory, target routing.Target, caller routing.Party) program {
	switch target.Kind {
	case routing.Menu:
		return program{Menu: &menu.Menu{Extension: target.Name}}
	case routing.Mailbox:
		return program{Deposit: &voicemail.Deposit{Extension: target.Name}}
	}
	if _, has := dir.Mailbox(target.Tenant, caller.Extension); has && target.Name == directory.OwnMailboxCode && caller.Tenant == target.Tenant {
		return program{Session: voicemail.NewSession(caller.Extension)}
	}
	return program{Session: voicemail.NewSession("")}
}

func (p *program) running() script.Program {
	switch {
	case p.Choice != nil:
		return p.Choice
	case p.Menu != nil:
		return p.Menu
	case p.Deposit != nil:
		return p.Deposit
	}
	return p.Session
}

// scripted is the cluster as the far end of one leg. It does to the call what its script asks for. The methods that every
// step calls do nothing for a call without one.
type scripted struct {
	script.Script `cbor:"1,keyasint"`
	Program       program   `cbor:"2,keyasint"`
	Since         time.Time `cbor:"9,keyasint"`
	For           LegID     `cbor:"3,keyasint"`
	// Target led to the program. It has the nearest public number on the way.
	Target routing.Target `cbor:"4,keyasint"`
	// Hops, Diversions and Location go from the hunt that led here to those that the script starts.
	Hops       int      `cbor:"5,keyasint"`
	Diversions []string `cbor:"6,keyasint,omitempty"`
	Location   location `cbor:"7,keyasint,omitzero"`
	// Shown is the caller as that hunt would have shown it to a phone of the tenant.
	Shown routing.Identity `cbor:"8,keyasint,omitzero"`

	admittedAt time.Time // Set for the step after the first save.
	// Shown is the caller as that hunt would have shown it to a phone of the tenant.
}

// mayRunScripts is false while an heir or a holder may be of a build that has none.
func (s *step) mayRunScripts() bool { return s.View.Level >= level.Two }

// startScript has a program take a leg over. It follows any that the leg had, and gets the keys typed ahead for it.
func (s *step) startScript(l *leg.Leg, p program, target routing.Target, from *dialler) {
	next := &scripted{Script: script.New(s.ScriptSerial), Program: p, Since: s.Now, For: l.ID, Target: target, Hops: from.Hops, Diversions: from.Diversions, Location: from.Location}
	if next.Shown = routing.Present(s.Directory, s.asCaller(l), routing.Devices(target.Tenant, "")); s.Script != nil {
		if s.Script.Target.Tenant == target.Tenant {
			next.Shown = s.Script.Shown
		}
		next.Script = s.Script.Script
		next.Restart()
	}
	s.endScript()
	s.Script, s.Pair, l.Session.RefusesChange = next, pairing.Pair{l.ID}, false
}

func (s *step) endScript() {
	if p := s.Script; p != nil {
		s.Record.Answer(p.Target.Tenant, s.Now.Sub(p.Since))
		s.ScriptSerial, s.Script = p.Serial, nil
	}
}

func (p *scripted) has(l *leg.Leg) bool { return p != nil && p.For == l.ID }

func (p *scripted) deadline() time.Time {
	if p == nil {
		return time.Time{}
	}
	return txn.Earliest(p.Deadline(), p.admittedAt)
}

// far returns the script as its leg sees it.
func (p *scripted) far(l *leg.Leg) leg.Far {
	if !p.has(l) || !p.Answering && l.State != leg.Up {
		return leg.Far{}
	}
	return l.Player(p.Doing() == script.Waits)
}

func (p *scripted) direct(l *leg.Leg, spec *media.Spec) {
	if p.has(l) {
		spec.Codecs = l.PlayerCodecs()
		p.Direct(spec)
	}
}

func (p *scripted) world(s *step, l *leg.Leg) script.World {
	return script.World{
		Now: s.Now, Directory: s.Directory, Call: s.Record.ID, Tenant: p.Target.Tenant, Caller: l.Party,
		Shown: p.Shown,
		Line: script.Line{
			Admitted:  s.Admitted && l.Audio.Anchor.IsValid() && !s.awaitsCount(l),
			Listening: l.State == leg.Up && !l.Unconfirmed() && l.Session.Remote.Known(),
			Deaf:      l.Deaf(), Holding: l.Session.Holding,
		},
	}
}

// awaitsCount reports whether a caller must pass the limits before it is answered.
func (c *call) awaitsCount(l *leg.Leg) bool { return l.State == leg.Ringing && c.needsCount() }

// settleScript moves the script as far as it can go.
func (s *step) settleScript() {
	p := s.Script
	if p == nil {
		return
	}
	l := s.leg(p.For)
	effects := p.Advance(p.world(s, l), p.Program.running())
	if p.admittedAt = (time.Time{}); s.Admitted {
		s.NoteIf(effects.Save, leg.Scripted)
		s.NoteIf(s.awaitsCount(l) && !s.limits.counting, leg.Admission)
	} else if l.Audio.Anchor.IsValid() { // The first save may come too late for the caller, so it promises nothing.
		p.admittedAt = s.Now
		s.Note(leg.Admission)
	}
	if effects.Report && s.View.Reachable(l.Audio.Anchor.Addr()) {
		s.Reports = append(s.Reports, l.Audio.Anchor)
	}
	if s.out.Txn = cmp.Or(effects.Txn, s.out.Txn); effects.Question != nil {
		s.out.Requests = append(s.out.Requests, Ask{Serial: p.Serial, Question: *effects.Question})
	}
	switch v := effects.Act; {
	case v == nil:
	case v.Kind == script.Dials:
		s.startHunt(l, p.onward(s.Directory, v.To), p.Hops, p.Diversions)
		s.Hunt.Location = p.Location
	case v.Kind == script.PicksUp:
		s.pickUp(string(v.To))
	default:
		s.end(v.Cause, s.Now)
	}
}

// onward returns the target of a Dial. To whoever it reaches, a menu has forwarded the call.
func (p *scripted) onward(dir directory.Directory, to directory.Destination) routing.Target {
	from := p.Target
	if from.Emergency {
		return routing.Dial(dir, from.Tenant, string(to))
	}
	return routing.Target{Kind: routing.Forward, Tenant: from.Tenant, Name: from.Name, Number: from.Number, Label: from.Label, Members: []directory.Destination{to}}
}

// failScript gives the script the outcome of a hunt or a pickup that has found nobody.
func (s *step) failScript(why routing.Failure) {
	s.Script.Fail(why)
	s.settleScript()
}

func (p *scripted) reported(s *step, l *leg.Leg, r *media.Report) {
	if p.has(l) {
		p.Report(r, s.Now)
	}
}

// take passes on the events that only a script wants, and those after which it may need more time.
func (p *scripted) take(s *step, event Event) {
	if p == nil {
		return
	}
	switch e := event.(type) {
	case Committed:
		p.Committed(e.Number, e.Result)
	case Replied:
		p.Replied(e.Serial, e.Reply, e.Err, s.Now)
	}
	if isFault(event) {
		p.Interrupted(s.Now)
	}
}

func isFault(event Event) bool {
	switch e := event.(type) {
	case Adopted:
		return !e.Planned
	case Moved:
		return !e.Planned
	case Resumed, Unreached:
		return true
	}
	return false
}

// keyed takes a digit by INFO. Its 200 follows the save, so a copy meets the kept reply and is not taken again.
func (p *scripted) keyed(s *step, k leg.Keypress) leg.Reply {
	keys, reply := k.Read()
	p.Press(keys, script.ByInfo, s.Now)
	return reply
}
