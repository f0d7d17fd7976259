package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// A leg is billed until its BYE or ours. Around a fault that time is only an upper bound, since the end may have hung
// up unheard before it, and the end's last sign of life is the lower bound. The leg's bill then stays open while the
// witnesses are asked: its anchor, and the end itself. It is closed at the lower bound, and the record waits for that.

const (
	// closeEnough is the distance between the bounds at which nobody is asked any more.
	closeEnough = 100 * time.Millisecond
	// endPatience allows for two lost copies of a probe. Our BYE waits for the answer, and some ends give none.
	endPatience = 4 * txn.T1
)

// bill is what is known of an answered leg's length, from when it leaves the call until its line in the record is final.
type bill struct {
	Line  int       `cbor:"1,keyasint,omitempty"` // In Record.Legs.
	Until time.Time `cbor:"2,keyasint"`
	// Exact says that the end was in the call up to Until.
	Exact bool `cbor:"3,keyasint,omitempty"`
	// Gone says that the end can no longer be asked.
	Gone bool `cbor:"4,keyasint,omitempty"`
	// Decides says that the call lasted no longer than this leg.
	Decides bool      `cbor:"5,keyasint,omitempty"`
	Due     time.Time `cbor:"6,keyasint"` // When the waiting stops.

	askAt          time.Time // When to ask the anchor again.
	anchorAnswered bool
	endAsked       bool
	endDue         time.Time
}

// openBill gives a leg that is about to leave its line in the record.
func (s *step) openBill(l *leg) {
	if !l.AnsweredAt.IsZero() {
		l.Bill = &bill{
			Line: len(s.Record.Legs), Until: s.Now, Exact: !s.mayHaveGone(l),
			Decides: s.Ended && l.State == up && slices.Contains(s.Pair[:], l.ID), Due: s.Now.Add(txn.Timeout),
		}
	}
	s.Record.Legs = append(s.Record.Legs, l.line(l.Alive))
}

// mayHaveGone reports whether the end could have hung up without our hearing of it.
func (s *step) mayHaveGone(l *leg) bool {
	unreachable := l.missing() || l.DoubtedSeq != 0 || l.Unreached || l.Rehomed || l.search.lost || l.Unsure
	justBack := !l.Alive.After(l.away.to) && s.Now.Sub(l.away.to) < txn.T2
	waited := s.Ended && s.Now.Sub(s.Record.EndedAt) > txn.T1 // Its own BYE may be next in line.
	return unreachable || justBack || waited
}

// went notes that the end left the call by itself: exactly at the given time, or at some time up to it. Once it
// is known to have gone, a BYE is a late copy.
func (b *bill) went(by time.Time, exact bool) {
	if b != nil {
		b.Until, b.Exact, b.Gone = txn.Earliest(b.Until, by), exact && !b.Gone, true
	}
}

// awaitsEnd reports whether the end is still being asked if it is there, which it could not say after our BYE.
func (b *bill) awaitsEnd() bool { return b != nil && !b.Gone }

func (b *bill) gone() bool { return b != nil && b.Gone }

func (s *step) settleBills() {
	for _, l := range s.Legs {
		if l.Bill != nil && !s.inquire(l) {
			s.closeBill(l)
		}
	}
	if s.Ended && !s.Recorded && s.findLeg(func(l *leg) bool { return l.Bill != nil }) == nil {
		s.giveRecord()
	}
}

// inquire asks the leg's anchor, and the end itself if that is no help. It reports whether an answer is still worth waiting for.
func (s *step) inquire(l *leg) bool {
	b := l.Bill
	if b.Exact || b.Until.Sub(l.Alive) < closeEnough || txn.Due(b.Due, s.Now) {
		return false
	}
	b.Gone = b.Gone || l.Unsure // It would answer in an early dialog too.
	spent := b.anchorAnswered || !s.View.Reachable(l.Anchor.Addr())
	if overdue := s.expired(&b.askAt); b.Gone {
		b.endDue = time.Time{}
	} else if spent || overdue || !b.endDue.IsZero() {
		s.askEnd(l)
	}
	if !spent && b.askAt.IsZero() {
		b.askAt, s.out.Ask = s.Now.Add(askAgain), append(s.out.Ask, l.Anchor)
	}
	return !spent || !b.Gone
}

// askEnd gives up when its probe is refused, or goes unanswered although it could be sent.
func (s *step) askEnd(l *leg) {
	b := l.Bill
	overdue := s.expired(&b.endDue) && !l.search.lost && s.Now.Sub(l.away.to) > endPatience
	switch {
	case overdue || b.endAsked && len(l.Queue) == 0:
		b.Gone, b.endDue = true, time.Time{}
		l.dropQueued(sipgo.OPTIONS)
		return
	case len(l.Queue) == 0:
		b.endAsked = true
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
	b.endDue = cmp.Or(b.endDue, s.Now.Add(endPatience))
}

func (s *step) closeBill(l *leg) {
	b, at := l.Bill, l.Bill.Until
	switch {
	case l.Unsure:
		at = l.AnsweredAt
	case !b.Exact:
		at = txn.Earliest(at, l.Alive)
	}
	s.Record.Legs[b.Line] = l.line(at)
	if b.Decides {
		s.Record.EndedAt = txn.Earliest(s.Record.EndedAt, at)
	}
	l.dropQueued(sipgo.OPTIONS)
	l.Bill, s.out.SaveSoon, s.out.Save = nil, true, s.out.Save || b.anchorAnswered // Its anchor may now be removed.
}

func (l *leg) line(endedAt time.Time) records.Leg {
	r := records.Leg{
		Trunk: l.Trunk, SIPCallID: cmp.Or(l.FirstCallID, l.CallID), Party: l.Party.String(), Tenant: l.Party.Tenant,
		Packets: l.Quality.Packets, LostPackets: l.Quality.Lost, JitterMS: l.Quality.jitterMS(),
	}
	if !l.AnsweredAt.IsZero() {
		r.BillableMS = max(endedAt.Sub(l.AnsweredAt).Milliseconds(), 0)
	}
	return r
}

func (s *step) giveRecord() {
	r := s.Record
	r.EndedAt = latest(r.EndedAt, r.StartedAt).UTC()
	if r.AnsweredAt != nil {
		r.AnsweredAt = new(txn.Earliest(*r.AnsweredAt, r.EndedAt)) // It may have shown its 200 only with a late BYE.
		r.BillableMS = r.EndedAt.Sub(*r.AnsweredAt).Milliseconds()
	}
	s.Recorded, s.Until = true, time.Time{}
	s.Record.Legs, s.Record.Owners, s.Record.Transfers = nil, nil, nil
	s.out.Record, s.out.Save = &r, true
}
