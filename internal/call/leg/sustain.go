package leg

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// lastRefresh is how long before a session lapses it is refreshed ahead of its call's steps. It allows five copies.
	lastRefresh = 10 * time.Second
	// refusedRefresh is the wait after the end has refused that.
	refusedRefresh = time.Second
)

// Sustainer keeps an end's session timer (RFC 4028) from running out while the call waits for a save. Its re-INVITE offers what
// the end has accepted already, so an heir need not know of it. The answer waits for its step like any other.
type Sustainer struct {
	Side
	// Waiting has the end's messages that have yet to take effect.
	Waiting []Received
}

// Lapsing reports whether a session that lapses at the given time can wait no longer for a refresh. A refresher gives up later.
func Lapsing(lapses, now time.Time) bool {
	return txn.Due(lapses, now.Add(lastRefresh)) && now.Sub(lapses) < txn.Timeout
}

// Follow takes note of the end's response to our re-INVITE. It acknowledges or repeats one of Refresh's.
func (s Sustainer) Follow() {
	out := s.Out
	if s.State != Up || out == nil || out.replacing() {
		return
	}
	switch e, res := s.response(); {
	case res == nil:
		if out.ahead && txn.Due(out.Next, s.Now) && !txn.Due(out.Expires, s.Now) && out.Tick(s.Now) == txn.Resend {
			out.send(s.Side)
		}
	case res.IsSuccess() && !out.renewed:
		out.renewed = true
		if s.Timer.Renew(session.GrantedTimer(res), e.At); out.ahead {
			s.Inbox().Acknowledge(e)
		}
	}
}

// Refresh sends a re-INVITE if the session is Lapsing. Our requests that have yet to leave must then never do so.
func (s Sustainer) Refresh() {
	if s.State != Up || !Lapsing(s.Timer.Lapses, s.Now) || !s.free() {
		return
	}
	for _, e := range s.Waiting { // The end would refuse ours for as long as its own has no answer.
		if req, is := e.Message.(*sipgo.Request); is && (req.IsInvite() || req.Method == sipgo.UPDATE) && !s.Inbox().Spent(e) {
			s.Inbox().Reassure(e)
		}
	}
	next := &Outgoing{ahead: true}
	if out := s.Out; out != nil && out.renewed && out.Offer.Known() {
		next.Offer, next.Fields = out.Offer, out.Fields
	} else {
		next.Offer = s.Session.Reoffer(session.Site{RTP: s.Session.Local.RTP, Rand: s.Rand}, nil)
		next.Offer.Crypto.Key = s.Session.Local.Crypto.Key
	}
	s.Ack.repeat(s.Side)
	next.open(s.Side)
}

// free reports whether the end can take a re-INVITE, once its waiting requests have been refused.
func (s Sustainer) free() bool {
	acknowledges := func(e Received) bool {
		return e.Message.CSeq().MethodName == sipgo.ACK && e.Message.CSeq().SeqNo == s.In.Seq
	}
	if s.Ack.Waiting() || s.Out.replacing() || s.In != nil && !slices.ContainsFunc(s.Waiting, acknowledges) {
		return false
	}
	if s.Out == nil || !s.Out.ahead {
		return true
	}
	e, res := s.response()
	return res != nil && !res.IsProvisional() && s.Now.Sub(e.At) >= refusedRefresh
}

// response returns the first final response to our re-INVITE among those that wait, or else a provisional one, or nil.
func (s Sustainer) response() (found Received, response *sipgo.Response) {
	for _, e := range s.Waiting {
		res, _ := e.Message.(*sipgo.Response)
		if res != nil && s.Out.Matches(res) && res.CallID().Value() == s.CallID && (response == nil || response.IsProvisional()) {
			found, response = e, res
		}
	}
	return found, response
}
