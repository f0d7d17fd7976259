package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/path"
	"stayline/internal/cluster"
	"stayline/internal/sip/txn"
)

// acknowledgeEvery gives each 200 that we cannot hear two ACKs in its time.
const acknowledgeEvery = 12 * time.Second

// cut is a time in which the holder of an end's address reaches no end, and nobody replaces it, as when all servers lose
// their uplink. Unreached dates it, but only when it is over.
type cut struct {
	// since and seenAt are the call's first and last step in it.
	since, seenAt time.Time
	legs          []LegID // Those that were cut off at seenAt.
	// outdone were silent when another end of their server answered. No cut excuses them until they have shown that they are there.
	outdone []LegID
}

// allowForCut comes before the timers of every step. While an end is cut off, and once more afterwards, all that waits for
// it begins its time anew. So nothing runs out that could not have been answered.
func (s faults) allowForCut(event Event) {
	was := s.cut
	s.cut = cut{outdone: s.outdone(event)}
	for _, l := range s.Legs {
		if holder := s.holderOf(l); holder.CutOff() && !holder.Fenced && !slices.Contains(s.cut.outdone, l.ID) {
			s.cut.since, s.cut.seenAt, s.cut.legs = cmp.Or(was.since, s.Now), s.Now, append(s.cut.legs, l.ID)
		}
	}
	began, last := cmp.Or(was.since, s.cut.since), cmp.Or(was.seenAt, s.Now)
	if began.IsZero() || s.Now.Sub(began) > path.LongestCut {
		return
	}
	for _, l := range s.Legs {
		if slices.Contains(s.cut.legs, l.ID) || slices.Contains(was.legs, l.ID) {
			s.waitFor(l, last)
		}
		if slices.Contains(s.cut.legs, l.ID) && s.Now.Sub(began)/acknowledgeEvery > last.Sub(began)/acknowledgeEvery {
			s.On(l).Recovery().AcknowledgeUnseen()
		}
	}
	passes := func(d time.Duration) bool { return s.Now.Sub(began) > d && last.Sub(began) <= d }
	if passes(cutOffNoticed) {
		s.questionCut()
	}
	if passes(callerWaits-cutOffNoticed) && !s.outlastsOutages() {
		s.outlastCaller()
	}
}

// questionCut is for a call in which one end leaves a request unanswered, while another is still heard. The first may be the only
// one that answered its server's probes, and have gone. The other's answer to a re-INVITE then shows the server that it is in touch.
func (s faults) questionCut() {
	if s.findLeg(func(l *leg.Leg) bool { return l.State == leg.Up && l.Asked() }) == nil {
		return
	}
	for _, l := range s.Legs {
		if l.State == leg.Up && !l.Asked() && l.Life.Audible(s.Now) && slices.Contains(s.cut.legs, l.ID) {
			l.Reinvite.Wanted = true
		}
	}
}

// outdone returns the cut's as of the event.
func (s faults) outdone(event Event) (ids []LegID) {
	if len(s.cut.legs)+len(s.cut.outdone) == 0 {
		return nil
	}
	var from *leg.Leg
	e, _ := event.(Received)
	if e.Message != nil {
		from = s.legOf(e.Message)
	}
	_, responds := e.Message.(*sipgo.Response)
	responds = responds && from != nil && slices.Contains(s.cut.legs, from.ID)
	for _, l := range s.Legs {
		stays := slices.Contains(s.cut.outdone, l.ID) && (l.Asked() || !l.Life.Audible(s.Now))
		if l != from && (stays || responds && l.Asked() && s.holderOf(l).Incarnation == s.holderOf(from).Incarnation) {
			ids = append(ids, l.ID)
		}
	}
	return ids
}

func (s faults) holderOf(l *leg.Leg) cluster.Server {
	return s.View.Servers[s.View.Addresses[l.Path.Flow.Local.Addr()].Holder]
}

// waitFor leaves out a callee that has yet to respond. Its call is better served by the next that can be tried.
func (s faults) waitFor(l *leg.Leg, since time.Time) {
	if l.Calling() && !isProceeding(l) {
		return
	}
	if l.Unconfirmed() {
		l.In.Outages += s.Now.Sub(since)
	}
	s.On(l).Recovery().WaitOutCut()
	if isInvited(l) && s.Hunt != nil { // It may have answered, and repeats its 200 within T2.
		for _, b := range s.Hunt.Path(l.Place.Branch) {
			if !b.Until.IsZero() {
				b.Until = txn.Latest(b.Until, s.Now.Add(txn.T2+txn.T1))
			}
		}
	}
	if s.Script != nil && s.Script.For == l.ID {
		s.Script.WaitOutCut(s.Now)
	}
}
