package call

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
)

// A forward to a carrier may come back as a new call, at any server, with nothing of the old one but its two numbers.
// Such a call cannot be told from a second caller who shows the same number, so it is not refused: it waits for one of
// the others to be answered. In a loop none ever is (journal/forwarding-loops.md).
const (
	// A caller's unanswered forwards from one number may have one line in forwardShare, and at least minForwards.
	forwardShare, minForwards = 12, 2
	// forwardWait is how long another waits for its turn, and forwardPoll about how often it looks.
	forwardWait, forwardPoll = 30 * time.Second, time.Second
	// maxReturns is how often a call's Diversion headers may name the dialled number. Some carriers name it in every call.
	maxReturns = 2
)

// forwards reports whether a leg takes an outside caller out again, and is still unanswered.
func (c *call) forwards(l *leg.Leg) bool {
	return c.Hunt != nil && c.Transfer == nil && l.Calling() && limited(l) && !l.Party.Feature && !exemptFromLoops(c.Hunt.branchOf(l)) && !c.leg(c.Hunt.For).IsPhone()
}

func (c *call) forwardScope() Scope {
	return Scope("forward/" + c.Record.Tenant + "/" + c.leg(c.Hunt.For).Party.Number + "/" + c.Record.To)
}

// othersForwards returns how many of the counted forwards belong to other calls. So a ring group's go out together.
func (c *call) othersForwards(uses map[Scope]int) int {
	others := uses[c.forwardScope()]
	for _, l := range c.Legs {
		if c.forwards(l) {
			others--
		}
	}
	return others
}

// awaitTurn withdraws a forward whose INVITE has not left, to be made again in a moment.
func (d *dialler) awaitTurn(s *step, l *leg.Leg) {
	s.Note(leg.LegsChanged) // The leg's place is free only once that is stored.
	if waited := d.branchOf(l).Postpone(s.Now, forwardPoll/2+time.Duration(s.Rand.Int64N(int64(forwardPoll)))); waited >= forwardWait {
		d.failed(s, l, routing.Loop, false)
		return
	}
	d.Progress = cmp.Or(d.Progress, sipgo.StatusRinging)
	s.leave(l)
}

// An announcement answers each round of a loop before it sends the next, so no forward is left unanswered. There the new
// call itself waits, unanswered, while one of many such forwards rings. In a loop, that one waits for it in turn.

// rounds is what a new owner can do without.
type rounds struct {
	since, countAt time.Time
	ringing        int
}

// noteAnswering is for a caller whom a program is about to answer.
func (s *step) noteAnswering(l *leg.Leg) {
	if !l.Ours && l.State == leg.Ringing && limited(l) && !routing.MayReachEmergency(s.Directory, s.Script.Target) {
		s.Rounds = Scope("round/" + s.Record.Tenant + "/" + l.Party.Number + "/" + s.Record.To)
	}
}

// roundScopes counts the answered callers who are forwarded and the callers who wait, and apart those for whom no forward rings.
func (c *call) roundScopes() []Scope {
	if c.Rounds == "" {
		return nil
	}
	switch l := c.findLeg(func(l *leg.Leg) bool { return limited(l) && !l.Party.Feature && (l.Ours || l.State == leg.Ringing) }); {
	case l == nil:
		return nil
	case l.Calling():
		return []Scope{c.Rounds}
	}
	return []Scope{c.Rounds, quietRounds + c.Rounds}
}

const (
	quietRounds = "quiet-"
	// roundsPerShare allows for callers who hide their numbers, and whose answered forwards last.
	roundsPerShare = 2
)

// holdsBack reports whether a caller is not to be answered yet, and refuses one that has waited too long.
func (r *rounds) holdsBack(s *step, uses map[Scope]int, share int) bool {
	ringing := uses[s.Rounds] - uses[quietRounds+s.Rounds]
	if uses[s.Rounds] <= roundsPerShare*share || ringing < max(r.ringing, 1) {
		return false
	}
	if r.since, r.ringing = cmp.Or(r.since, s.Now), ringing; s.Now.Sub(r.since) >= forwardWait {
		s.end(routing.Loop, s.Now)
	} else {
		r.countAt = s.Now.Add(forwardPoll)
	}
	return true
}

// keepsReturning reports whether the carrier's headers show that the dialled number has sent the call out again and again.
func (s *step) keepsReturning() bool {
	returns, trunk := 0, s.TrunkOf(s.leg(s.Hunt.For))
	for _, diversion := range s.Hunt.Diversions {
		if _, uri, found := sip.NameAddress(diversion); found && routing.Names(trunk, sip.User(uri), s.Record.To) {
			returns++
		}
	}
	return returns > maxReturns
}
