package call

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/records"
	"stayline/internal/sip/txn"
)

// WriteOff is a call whose stored value is unreadable, or panics whatever is done with it as a whole.
type WriteOff struct {
	ID      ident.CallID
	Epoch   ident.Epoch
	Summary cluster.CallSummary
	Value   []byte
	Why     routing.Failure
	// Adopted is set if the call has not been saved since it was claimed.
	Adopted *Adopted
}

// end is when the cluster last ran the call. Its ends may have left at any time since their last sign.
func (w WriteOff) end(now, lastSign time.Time) liveness.Moment {
	until := now
	if w.Adopted != nil {
		until = txn.Earliest(until, w.Adopted.LastAlive)
	}
	return liveness.Moment{Earliest: txn.Earliest(lastSign, until), At: until, Latest: now}
}

// Record is made from the summary alone, and so has no legs.
func (w WriteOff) Record(node ident.NodeName, now time.Time) *records.Record {
	s, now := w.Summary, now.UTC()
	r := &records.Record{
		ID: w.ID, SIPCallID: s.SIPCallID, Tenant: s.Tenant, From: s.From, To: s.To, Direction: s.Direction,
		StartedAt: cmp.Or(s.StartedAt, now), EndedAt: now, Cause: w.Why.Cause, Status: w.Why.Status,
		Owners: []records.Owner{{Node: node, Epoch: w.Epoch, Since: now}},
	}
	if w.Adopted != nil && !w.Adopted.Planned {
		r.Takeovers = 1
	}
	if s.Answered {
		start := liveness.Exactly(s.AnsweredAt)
		if s.AnsweredAt.IsZero() { // It was saved below level 3.
			start = liveness.Moment{Earliest: r.StartedAt, At: now, Latest: now}
		}
		bill := liveness.Bill{Start: start, End: w.end(now, s.SavedAt).NotBefore(start.At)}
		r.AnsweredAt, r.EndedAt, r.Status = new(start.At.UTC()), bill.End.At.UTC(), sipgo.StatusOK
		r.BillableMS, r.DoubtMS = bill.Length().Milliseconds(), bill.Doubt().Milliseconds()
	}
	return r
}

// Salvage returns the lines and the last messages of the legs that can still be read. Try must contain a panic, which then
// costs only one leg.
func (w WriteOff) Salvage(env func() *Env, try func(func())) (lines []records.Leg, messages []Message) {
	var c call
	try(func() { c, _ = codec.Decode[call](w.Value) }) // A field of the wrong type leaves the others whole.
	c.Legs = slices.DeleteFunc(c.Legs, func(l *leg.Leg) bool { return l == nil })
	for _, l := range c.Legs {
		try(func() {
			if l.State != leg.Clearing && l.Contacted() {
				c.Record.Legs = append(c.Record.Legs, lineOf(l, liveness.Bill{Start: liveness.Exactly(l.Life.Start()), End: w.end(env().Now, l.Life.Seen)}))
			}
		})
		try(func() {
			s := (&call{Admitted: true, Ended: true, Legs: []*leg.Leg{l}}).newStep(env())
			s.On(l).Recovery().RaiseEpoch(1 + w.Epoch - min(c.Epoch, w.Epoch))
			s.On(l).Abandon(w.Why.Status)
			messages = append(messages, s.Messages...)
		})
	}
	return c.Record.Legs, messages
}
