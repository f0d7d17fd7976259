package call

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/room"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/wiretime"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip/txn"
)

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
	// Alias, Transferor and Withheld are what a transfer that led here made of the leg's party.
	Alias      string `cbor:"10,keyasint,omitempty"`
	Transferor string `cbor:"11,keyasint,omitempty"`
	Withheld   bool   `cbor:"12,keyasint,omitempty"`
	// Music is the script's tenant's.
	Music string `cbor:"13,keyasint,omitempty"`

	admittedAt time.Time // Set for the step after the first save.
}

// startScript has a program take a leg over. It follows any that the leg had, and gets the keys typed ahead for it.
func (s *step) startScript(l *leg.Leg, p program, target routing.Target, from *dialler) {
	next := &scripted{Script: script.New(s.ScriptSerial), Program: p, For: l.ID, Target: target, Hops: from.Hops, Diversions: from.Diversions, Location: from.Location}
	caller := s.asCaller(l)
	tenant, _ := s.Directory.Tenant(target.Tenant)
	next.Alias, next.Transferor, next.Withheld, next.Music = caller.Alias, caller.Transferor, caller.Withheld && !caller.KeepsName, tenant.Music
	if target.Kind == routing.Queue {
		q, _ := s.Directory.Queue(target.Tenant, target.Name)
		next.Music, next.Target.Label = cmp.Or(q.Music, tenant.Music), cmp.Or(target.Label, q.Name)
	}
	if last := s.Script; last != nil {
		s.endScript()
		next.Script = last.Script
		next.Restart()
	}
	s.date(s.Departure(), func(at time.Time) { next.Since = at })
	s.Script, l.Session.RefusesChange = next, false
	l.PresumeKeypad()
	s.noteAnswering(l)
}

func (s *step) endScript() { s.endScriptAt(s.Departure()) }

func (s *step) endScriptAt(until wiretime.Time) {
	if p := s.Script; p != nil {
		p.leaveQueue(s, until)
		p.stopSupervising(s)
		s.date(until, func(at time.Time) { s.share(p.Target.Tenant, p.Since, at) })
		s.Record.Answer(p.Target.Tenant, max(0, until.Earliest().Sub(p.Since)))
		s.ScriptSerial, s.Script, s.released = p.Serial, nil, append(s.released, p.Held()...)
		s.Note(leg.Scripted)
	}
}

// release has the step's save give up the holds of a script that has ended. No heir repeats that, so it needs no Serial.
func (s *step) release() {
	const unrepeated = 1 << 31
	if len(s.released) > 0 {
		txn := *cmp.Or(s.out.Txn, &notes.Txn{Number: unrepeated | s.ScriptSerial})
		if s.Ended { // Its last step may have asked for a ticket, which would keep an agent until the ends are cleared.
			txn.Hold = nil
		}
		txn.Release, s.out.Txn = slices.Concat(txn.Release, s.released), &txn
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
	if !p.has(l) || !p.Answering {
		return leg.Far{}
	}
	far := l.Player()
	if l.Deaf() && p.Program.servesTheDeaf() {
		far.Session.Remote.Codecs = l.Session.Wants()
	}
	far.Session.Holding, far.Music = p.Doing() == script.Waits && p.Program.Supervisor == nil || p.Program.Caller.Waits(), &p.Music
	return far
}

func (p *scripted) direct(l *leg.Leg, spec *media.Spec) {
	// A transferee is still its transferor's. Whoever takes a parked call is played nothing, not even a few packets of silence.
	if p.has(l) && (p.Answering || l.State != leg.Up && p.Program.Retrieval == nil) {
		spec.Codecs = l.PlayerCodecs()
		p.Direct(spec)
	}
}

func (p *scripted) world(s *step, l *leg.Leg) script.World {
	return script.World{
		Now: s.Now, Backlog: s.Backlog, Directory: s.Directory, View: s.View, Call: s.Record.ID, Tenant: p.Target.Tenant, Caller: l.Party, Deleted: s.outlives(p.Target.Tenant),
		Shown: s.shownTo(routing.Party{Tenant: p.Target.Tenant}, s.asCaller(l)),
		Line: script.Line{
			Anchor:    l.Audio.Anchor.Addr(),
			Admitted:  l.Audio.Anchor.IsValid() && !s.awaitsCount(l) && !(transfers{s}).inDoubt(s.Now),
			Listening: l.State == leg.Up && !l.Unconfirmed() && l.Session.Remote.Known(),
			Deaf:      l.Deaf(), Holding: l.Session.Holding, Spent: s.legsSoFar() > maxLegs-spareLegs, SpokeAt: l.SpokeAt(),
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
	if p.admittedAt = (time.Time{}); !s.Admitted { // The first save may come too late for the caller, so it promises nothing.
		if l.Audio.Anchor.IsValid() {
			p.admittedAt = s.Now
			s.Note(leg.Admission)
		}
		return
	}
	if p.Program.Party != nil && s.Transfer == nil && s.outlives(p.Target.Tenant) { // Its room's name may be a namesake's by now.
		s.end(room.Removed, s.Now)
		return
	}
	unset := p.unsetTimes()
	effects := p.Advance(p.world(s, l), p.Program.running())
	for _, t := range unset {
		if !t.IsZero() {
			s.date(s.Departure(), func(at time.Time) { *t = at })
		}
	}
	s.NoteIf(effects.Save, leg.Scripted)
	s.NoteIf(s.limits.mayCount(s.Now) && s.awaitsCount(l), leg.Admission)
	if p.Answering && s.Transfer != nil {
		transfers{s}.made(nil)
		s.Pair = pairing.Pair{l.ID}
	}
	if effects.Report && s.View.Reachable(l.Audio.Anchor.Addr()) {
		s.Reports = append(s.Reports, l.Audio.Anchor)
	}
	if effects.Ping {
		s.On(l).Presence().Ping()
	}
	if s.out.Txn = cmp.Or(effects.Txn, s.out.Txn); effects.Question != nil {
		p.put(s, effects.Question)
	}
	switch v := effects.Act; {
	case v == nil:
	case v.Kind == script.Dials:
		s.startHunt(l, p.onward(s.Directory, v.To), p.Hops, p.Diversions)
		s.Hunt.Location = p.Location
	case v.Kind == script.Offers:
		p.offer(s, v)
	case v.Kind == script.PicksUp:
		s.pickUp(v)
	case s.Transfer != nil:
		transfers{s}.failed(v.Cause)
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

// bars reports whether a menu's Dial has led to a target that is not for its caller.
func (p *scripted) bars(dir directory.Directory, reached routing.Target) bool {
	return p != nil && p.Program.Menu != nil && p.Doing() == script.Dials && p.Program.Menu.Bars(dir, p.Target.Tenant, p.Verbs[0].To, reached)
}

// failScript gives the script the outcome of a hunt or a pickup that has found nobody.
func (s *step) failScript(why routing.Failure) {
	s.widenCaller()
	s.Script.Fail(why)
	s.settleScript()
}

func (p *scripted) reported(s *step, l *leg.Leg, r *media.Report) {
	if p.has(l) {
		p.Report(r, s.View.Addresses[r.Anchor.Addr()].Planned, s.Now)
	}
}

// take passes on the events that only a script wants, and those after which it may need more time.
func (p *scripted) take(s *step, event Event) {
	if p == nil {
		return
	}
	p.Sent(s.env.SentAt)
	switch e := event.(type) {
	case Committed:
		p.Committed(e.Number, e.Result)
	case Replied:
		p.Replied(e.Serial, e.Reply, e.Err, s.Now)
	case Resumed:
		p.Unheard(cmp.Or(e.Until, s.Now).Sub(e.Since))
	case Adopted:
		p.Unheard(s.Now.Sub(txn.Latest(e.LastAlive, e.RelayedUntil)))
	case Moved:
		if !e.Planned && !e.LastAlive.IsZero() && p.playsAt(s, e.IP) {
			p.Unheard(cmp.Or(e.LentAt, e.Back, s.Now).Sub(txn.Latest(e.LastAlive, e.RelayedUntil)))
		}
	case Unreached:
		if e.Audio != AudioPassed && p.playsAt(s, e.IPs...) {
			p.Unheard(e.Until.Sub(e.Since))
		}
	}
	if p.followQueue(s, event); isFault(event) {
		p.Interrupted(faultsStart(event), s.Now)
	}
}

func (p *scripted) playsAt(s *step, ips ...netip.Addr) bool {
	l := s.leg(p.For)
	return l != nil && slices.Contains(ips, l.Audio.Anchor.Addr())
}

func faultsStart(event Event) time.Time {
	switch e := event.(type) {
	case Adopted:
		return e.LastAlive
	case Moved:
		return e.LastAlive
	case Resumed:
		return e.Since
	case Unreached:
		return e.Since
	}
	return time.Time{}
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
