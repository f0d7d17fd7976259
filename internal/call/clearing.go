package call

import (
	"cmp"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// An end that has left the call is told so by CANCEL or BYE, whichever its dialog has come to need.

// settleClearing tells an end that has left the call, as soon as SIP allows.
func (s *step) settleClearing(l *leg) {
	switch out := l.Out; {
	case l.State != clearing || l.Life.HoldsBye():
	case out != nil:
		if out.Proceeding && !out.Cancelled { // RFC 3261 §9.1.
			var content txn.Content
			if out.Elsewhere {
				content.Fields = content.Fields.With("Reason", `SIP;cause=200;text="Call completed elsewhere"`)
			}
			out.Cancelled, out.Timer, l.Queue = true, txn.Timer{Expires: s.Now.Add(txn.Timeout)}, nil
			l.enqueue(sipgo.CANCEL, content)
		}
	case l.In != nil && l.In.First && l.In.Accepted() && (!l.In.Doubtful || !l.In.grace.IsZero()):
		// BYE waits for the ACK (§15).
	case s.findLeg(func(next *leg) bool { return next.callsBackFrom(l) }) != nil:
		// An end that has called back keeps its old dialog until it has the new.
	case l.OwesBye:
		s.repeatAcks(l)
		l.OwesBye = false
		l.enqueue(sipgo.BYE, txn.Content{})
	case l.In != nil && l.In.Accepted() && len(l.Queue) == 0:
		l.In = nil
	}
}

// cancelAnswered gives the INVITE's final response a last chance to come. It may have been sent already, to a
// server or on a connection that died.
func (s *step) cancelAnswered(l *leg, res *sipgo.Response) {
	wait := txn.T2 + txn.T1
	switch {
	case l.Out.Deaf && res.IsSuccess():
		wait = 0
	case !res.IsSuccess():
		// If the first copy is merely late, only the response to another can tell us that it rings.
		wait, s.out.Save = txn.Timeout, true
		s.startInvite(l)
	}
	l.Out.Missed, l.Out.Expires = !res.IsSuccess(), s.Now.Add(wait)
	if res.IsSuccess() { // It has the tag of the INVITE's responses (RFC 3261 §9.2).
		l.RemoteTag = cmp.Or(l.RemoteTag, res.To().Params.GetOr("tag", ""))
	}
}

// clearUnheard ends the dialog of a cancelled INVITE whose final response never came, in case that was a 200.
func (s *step) clearUnheard(l *leg) {
	l.dropQueued(sipgo.CANCEL)
	s.out.Save = true // An heir that repeated the INVITE could lose the end's tag.
	// If the INVITE had no offer, the ACK would need the answer to one that we never saw.
	if l.OwesBye = l.RemoteTag != ""; l.OwesBye && l.Out.Offer.Known() {
		s.send(l, &l.Dialog, dialog.Request{Method: sipgo.ACK, Seq: l.Out.Seq})
	}
}
