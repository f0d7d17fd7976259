package leg

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/session"
)

// Resumes reports whether a message that the leg has yet to take asks for the call back. It does if it ends the end's hold.
// An end that has not held asks with a re-INVITE that has no other purpose: it changes nothing, and no refresh is due.
func (l *Leg) Resumes(e Received) bool {
	req, isRequest := e.Message.(*sipgo.Request)
	if !isRequest || l.State != Up || req.CallID().Value() != l.CallID {
		return false
	}
	ours, theirs := Tags(req)
	seq := req.CSeq().SeqNo
	offers := (req.IsInvite() || req.Method == sipgo.UPDATE) && seq >= l.NextRemote
	answers := req.IsAck() && l.In != nil && l.In.Seq == seq && l.In.Exchange == session.OfferSent
	if ours != l.LocalTag || theirs != l.RemoteTag || !offers && !answers {
		return false
	}
	d, _ := readDescription(&req.MessageData)
	if !d.Known() || !d.Direction.Receives() {
		return false
	}
	refreshed := l.Dialog
	refreshed.Refresh(&req.MessageData)
	was := &l.Session.Remote
	same := d.RTP == was.RTP && d.Crypto == was.Crypto && len(l.Session.Codecs().Without(d.Codecs)) == 0 && refreshed.Target == l.Target
	return l.Session.Holding || req.IsInvite() && same && !l.Timer.ExpectsRefresh(e.At)
}
