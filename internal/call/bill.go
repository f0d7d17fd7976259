package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// Package liveness gives each leg's length. The call lasts from its caller's start until the first of the two legs
// that were talking ends, and its record waits until every leg's bill is closed.

// callerLeg is the leg of the INVITE that began the call.
const callerLeg LegID = 1

// entry is the place in the record of a leg whose bill is open.
type entry struct {
	Line int `cbor:"1,keyasint,omitempty"` // In Record.Legs.
	// EndsCall says that the call lasted no longer than this leg.
	EndsCall bool `cbor:"2,keyasint,omitempty"`
}

// openBill gives a leg that is about to leave its line in the record.
func (s *step) openBill(l *leg) {
	if l.Life.Answered() {
		l.Entry = entry{Line: len(s.Record.Legs), EndsCall: s.Ended && l.State == up && slices.Contains(s.Pair[:], l.ID)}
		l.Life.Leave(s.Now)
	}
	if l.ID == callerLeg {
		s.Record.Codec = l.codec()
	}
	s.Record.Legs = append(s.Record.Legs, l.line(l.Life.Known()))
}

func (s *step) settleBills() {
	if l := s.leg(callerLeg); l != nil && s.Record.AnsweredAt != nil && !s.Recorded && !s.Record.AnsweredAt.Equal(l.Life.Start()) {
		s.Record.AnsweredAt = new(l.Life.Start().UTC())
	}
	for _, l := range s.Legs {
		if l.Life.Bill != nil {
			s.inquire(l)
		}
	}
	if s.Ended && !s.Recorded && s.findLeg(func(l *leg) bool { return l.Life.Bill != nil }) == nil {
		s.giveRecord()
	}
}

// inquire asks whom the leg's bill wants asked, or closes it.
func (s *step) inquire(l *leg) {
	next := l.Life.Inquire(s.Now, liveness.Ways{Anchor: s.View.Reachable(l.Anchor.Addr()), End: l.search.at.IsZero()})
	if next.AskAnchor {
		s.out.Ask = append(s.out.Ask, l.Anchor)
	}
	if !l.Life.HoldsBye() {
		l.dropQueued(sipgo.OPTIONS)
	} else if next.AskEnd && len(l.Queue) == 0 {
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
	if next.Settled {
		s.closeBill(l)
	}
}

func (s *step) closeBill(l *leg) {
	at := l.Life.Close()
	s.Record.Legs[l.Entry.Line] = l.line(at)
	if l.Entry.EndsCall {
		s.Record.EndedAt = txn.Earliest(s.Record.EndedAt, at)
	}
	l.dropQueued(sipgo.OPTIONS)
	// Its anchor may now be removed, and the end told, so an heir could not learn the same again.
	l.Entry, s.out.Save = entry{}, true
}

func (l *leg) line(endedAt time.Time) records.Leg {
	r := records.Leg{
		Trunk: l.Trunk, SIPCallID: cmp.Or(l.FirstCallID, l.CallID), Party: l.Party.String(), Tenant: l.Party.Tenant,
		Packets: l.Quality.Packets, LostPackets: l.Quality.Lost, JitterMS: l.Quality.jitterMS(),
	}
	if r.Status = l.refusal; l.Life.Answered() {
		r.Status, r.Codec = sipgo.StatusOK, l.codec()
		r.BillableMS = max(endedAt.Sub(l.Life.Start()).Milliseconds(), 0)
	}
	return r
}

func (s *step) giveRecord() {
	r := s.Record
	r.EndedAt = latest(r.EndedAt, r.StartedAt).UTC()
	if r.AnsweredAt != nil {
		r.AnsweredAt = new(txn.Earliest(*r.AnsweredAt, r.EndedAt)) // It may have shown its 200 only with a late BYE.
		r.BillableMS = r.EndedAt.Sub(*r.AnsweredAt).Milliseconds()
		r.Status, r.SilentMS = sipgo.StatusOK, min(s.Silence.within(r.EndedAt).Milliseconds(), r.BillableMS)
	}
	s.Recorded = true
	s.Record.Legs, s.Record.Owners, s.Record.Transfers = nil, nil, nil
	s.out.Record, s.out.Save = &r, true
}
