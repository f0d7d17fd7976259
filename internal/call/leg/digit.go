package leg

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// replayedFor is the age of a request up to which any response to it is sure to be replayed to an heir, by the server that
// has its connection or by that one's backup.
const replayedFor = 4 * time.Second

// digitsAhead is how long all its digits together may hold an end's BYE back, which a carrier bills. It allows for one lost copy.
const digitsAhead = 900 * time.Millisecond

// answerTime is how long the response to a digit may take once its connection works, if it is slow or has to be replayed.
const answerTime = 1200 * time.Millisecond

// digit is what is saved of an INFO before it first leaves. A digit that is played twice is worse than one lost, so a copy is
// sent only if the end would know it for one, or cannot have had the first. The methods take nil for any other request.
type digit struct {
	Flow sip.Flow  `cbor:"1,keyasint"`
	At   time.Time `cbor:"2,keyasint"`
	// InDoubt says that a fault has struck since it was given to a connection, so that it may or may not have left.
	InDoubt bool `cbor:"3,keyasint,omitempty"`

	// owed says that a fault may have kept it from its connection, so that one copy is due.
	owed bool
	// probe is the Call-ID of the OPTIONS that has followed it on its connection since the last fault.
	probe string
}

// inherit reports whether a new owner can go on with the transaction. An end on UDP remembers it (RFC 3261 §17.2.2). A
// connection does not, but neither does it lose anything: the response comes unless the request never left.
func (d *digit) inherit(s Side) bool {
	if d == nil {
		return false
	}
	age := s.Now.Sub(d.At)
	if d.Flow.Transport == sip.UDP {
		return s.datagrams() && age < txn.Timeout/2
	}
	d.InDoubt = true
	return d.Flow == s.Path.Flow && age < replayedFor
}

func (d *digit) inDoubt() bool { return d != nil && d.InDoubt }

// putOff is for a copy after a fault, and reports whether that must first leave time for a response on the connection.
// This may have to wait out a back-off of TCP's, which is at most about as long as the fault. The response to a probe shows
// that it is over. The probe is in no dialog, since the end would refuse the copy after a higher CSeq.
func (d *digit) putOff(s Side, client *txn.Client) bool {
	if d == nil || d.Flow.Transport == sip.UDP {
		return false
	}
	client.Next, d.InDoubt, d.owed, d.probe = s.Now.Add(time.Second+2*min(s.Now.Sub(d.At), replayedFor)), true, true, ""
	if s.State == Up && !d.stranded(s, client) {
		d.probe = s.NewCallID()
		s.wire().sendOutside(d.probe)
	}
	return true
}

// sendOutside sends OPTIONS along the dialog's way but outside it, once, and only on a connection that is open.
func (w wire) sendOutside(callID string) {
	outside := w.Dialog
	outside.CallID, outside.RemoteTag = callID, ""
	m := w.write(&outside, dialog.Request{Method: sipgo.OPTIONS, Seq: w.Seq, OwnBranch: true})
	m.Dial = ""
	w.Messages = append(w.Messages, m)
}

// probedBy reports whether a message is a response to the probe that has followed the digit in flight.
func (q *Queue) probedBy(m sipgo.Message) bool {
	_, isResponse := m.(*sipgo.Response)
	return isResponse && q.inFlight() && q.head().Digit != nil && q.head().Digit.probe != "" && q.head().Digit.probe == m.CallID().Value()
}

// stranded reports whether to give it up in place of a further copy. The responses to one from an address that the leg has left
// may go there, and the leg's other requests must not wait for them.
func (d *digit) stranded(s Side, client *txn.Client) bool {
	switch {
	case d == nil:
		return false
	case d.InDoubt:
		return d.Flow != s.Path.Flow || s.Path.Lost()
	}
	return d.Flow.Transport == sip.UDP && d.Flow.Local != s.Path.Flow.Local && client.Interval > 2*txn.T1
}

// spare reports whether to leave out a copy whose time has come. A connection delivers the first, however late.
func (d *digit) spare(s Side) bool {
	if d == nil || s.datagrams() {
		return false
	}
	owed := d.owed
	d.owed = false
	return !owed
}

// digitAt returns the digit that is in flight under the CSeq, or nil.
func (q *Queue) digitAt(seq uint32) *digit {
	if !q.inFlight() || q.head().Seq != seq {
		return nil
	}
	return q.head().Digit
}

// takeBack has the digit in flight sent afresh, if the given message, which has not left, was its only copy.
func (q *Queue) takeBack(s Side, untaken []byte) {
	m, err := sip.Parse(untaken)
	if err != nil || m.CallID().Value() != s.CallID {
		return
	}
	if d := q.digitAt(m.CSeq().SeqNo); d != nil && !d.InDoubt && d.Flow.Transport.Reliable() {
		q.head().Client, q.head().Digit = txn.Client{Method: sipgo.INFO}, nil
	}
}

// holdBack is takeBack for an end that has still to be looked for. Each digit waits for that once.
func (q *Queue) holdBack(s Side, untaken []byte) {
	if !q.inFlight() || q.head().held {
		return
	}
	if q.takeBack(s, untaken); !q.inFlight() {
		q.head().held, q.head().heldUntil = true, s.Now.Add(txn.T1)
	}
}

// limitDigits gives up those that an end which has left the call has not taken in time. None of them has been confirmed.
func (q *Queue) limitDigits(s Side) {
	*q = slices.DeleteFunc(*q, func(r *request) bool {
		if r.Method == sipgo.INFO && s.State == Clearing {
			r.yieldAt = cmp.Or(r.yieldAt, s.Now.Add(digitsAhead))
		}
		return txn.Due(r.yieldAt, s.Now)
	})
}
