package call

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/call/leg"
	"stayline/internal/sip/txn"
)

// undoable is a call as it was before its last step took an end's re-INVITE or UPDATE. If that step's save outlasts the end's
// patience, the request is refused after all, since the end would hang up (journal/bugs/stress-long-ledger-stall-loses-calls.md).
type undoable struct {
	value   []byte
	request sipgo.Message
	sentAt  time.Time // The step's messages have left once that has changed.
	sends   int
	lapses  time.Time // When the first of the sessions did.
}

// beforeChange returns nil unless the event is such a request, in a call that only two talking ends can change.
func (c *call) beforeChange(env *Env, event Event) *undoable {
	e, _ := event.(Received)
	request, _ := e.Message.(*sipgo.Request)
	if request == nil || !request.IsInvite() && request.Method != sipgo.UPDATE || !c.answered() || c.Ended || c.Transfer != nil || c.Script != nil {
		return nil
	}
	u := &undoable{value: codec.Encode(c), request: request, sentAt: env.SentAt}
	for _, l := range c.Legs {
		if l.State == leg.Up {
			u.lapses = txn.Earliest(u.lapses, l.Timer.Lapses)
		}
	}
	return u
}

// lapsing reports whether the step's request is the first of those that have yet to take effect, and cannot wait.
func (u *undoable) lapsing(waiting []Received, now time.Time) bool {
	return u != nil && len(waiting) > 0 && waiting[0].Message == u.request && leg.Lapsing(u.lapses, now)
}

// after returns nil if the step has done what a later save cannot take back. One that needs no save may share an earlier one's.
func (u *undoable) after(c *call, out *Effects) *undoable {
	if u == nil || out.Txn != nil || out.Record != nil || out.Join != "" || out.Yields || c.Ended {
		return nil
	}
	u.sends = len(out.Send)
	return u
}

// undo takes the last step back, if it was the request's and nothing of it has left.
func (c *call) undo(env *Env, e Received) {
	u := c.undoable
	if u == nil || u.request != e.Message || !u.sentAt.Equal(env.SentAt) {
		return
	}
	before, err := codec.Decode[call](u.value)
	if l := before.legOf(e.Message); err != nil || l == nil || l.State != leg.Up {
		return
	}
	before.Recorders, before.Orders, before.Published, before.undone = c.Recorders, c.Orders, c.Published, u // Their notes are stored.
	*c = before
}

func (c *call) Undone() (sends int, undone bool) {
	if u := c.undone; u != nil {
		c.undone = nil
		return u.sends, true
	}
	return 0, false
}
