package call

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/call/transfer"
	"stayline/internal/sip/txn"
)

// yielding is an attended transfer whose REFER came on a call with a script, such as a room. That call has no transferee. So it
// waits for the other one, which then makes the transfer as if it had got the REFER. The methods that every step calls do
// nothing for a call without one.
type yielding struct {
	transfer.Transfer `cbor:"1,keyasint"`

	askAt time.Time
}

// beginYielding is begin for such a call.
func (s transfers) beginYielding(l *leg.Leg, t *transfer.Transfer) int {
	switch {
	case t.Stage() != transfer.Joining || !s.mayGiveAway(l, t.Party) || s.replacedBy(t) != nil:
		return sipgo.StatusForbidden
	case l.State != leg.Up:
		return sipgo.StatusRequestPending
	}
	t.AwaitJoin(s.Now)
	t.To = "" // The other call finds out where the transfer leads.
	s.Yielding, l.Place.Referred = &yielding{Transfer: *t}, true
	s.notifyOf(t, sipgo.StatusTrying)
	s.Note(leg.LegsChanged)
	return sipgo.StatusAccepted
}

func (y *yielding) deadline() time.Time {
	if y == nil {
		return time.Time{}
	}
	return txn.Earliest(y.Until, y.askAt)
}

// settle asks for the other call, and again if no answer comes.
func (y *yielding) settle(s *step) {
	switch {
	case y == nil:
	case s.Ended || txn.Due(y.Until, s.TakenUntil()):
		y.finish(s, routing.Unavailable.Status)
	case !y.askAt.After(s.Now):
		s.out.Join, y.askAt = y.Other, s.Now.Add(askAgain)
	}
}

func (y *yielding) finish(s *step, status int) {
	transfers{s}.notifyOf(&y.Transfer, status)
	s.Yielding = nil
	s.Note(leg.LegsChanged)
}

func (y *yielding) join(own, other transfers) {
	by, held := own.leg(y.By), other.replacedBy(&y.Transfer)
	if !own.mayGiveAway(by, y.Party) || !other.mayGiveAway(held, y.Party) || other.Script != nil || other.legsSoFar()+len(own.Legs) > maxLegs {
		y.finish(own.step, noSuchCall.Status)
		return
	}
	if own.owedCallback() != nil { // The join would be put off, and so is asked for again.
		return
	}
	mirrored := &transfer.Transfer{By: held.ID, Party: held.Party, Other: own.Record.ID, Replaces: transfer.Replaces{CallID: by.CallID, Ours: by.LocalTag, Theirs: by.RemoteTag}}
	mirrored.ToldMade = true
	if status := other.begin(held, mirrored); status != sipgo.StatusAccepted {
		y.finish(own.step, status)
		return
	}
	y.finish(own.step, sipgo.StatusOK)
	own.out.Yields, other.out.Join = true, ""
	other.join(own)
}
