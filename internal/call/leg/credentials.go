package leg

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

// ownNonceLife is how long a dialog's own challenge is more likely to be good than its carrier's last.
const ownNonceLife = 5 * time.Minute

// challenged is the last challenge that a carrier has made in a dialog. It is stored with any save, for an heir's re-INVITE,
// since many carriers have a nonce for each dialog or each host.
type challenged struct {
	Last auth.Challenges `cbor:"1,keyasint"`
	At   time.Time       `cbor:"2,keyasint"`
}

// credentials answer a carrier's challenges to one request.
type credentials struct {
	Fields     txn.Fields      `cbor:"1,keyasint,omitempty"`
	Challenges auth.Challenges `cbor:"3,keyasint,omitzero"`
	// ahead says that they answer an earlier request's, and borrowed that it was in another dialog.
	ahead, borrowed bool
}

// answer reports whether the response is a challenge that it could answer, or forbids an answer that was given ahead.
func (c *credentials) answer(s Side, res *sipgo.Response, uri string, body []byte) bool {
	if c.ahead && res.StatusCode == sipgo.StatusForbidden {
		if c.borrowed && !s.Path.OffPin { // Else it may have refused only our address.
			s.Trunks.KeepApart(s.Trunk)
		}
		*c, s.Challenged = credentials{}, challenged{}
		return true
	}
	if s.TrunkOf(s.Leg).Username == "" || !c.Challenges.Take(res, true) {
		return false
	}
	c.ahead, c.borrowed, s.Challenged.At = false, false, s.Now
	c.sign(s, auth.Request{Method: res.CSeq().MethodName, URI: uri, Body: body})
	s.Trunks.Challenged(s.Trunk, c.Challenges, s.Now)
	return true
}

// Reauthenticate answers a challenge to our re-INVITE ahead of its step, which then finds it outdated. The offer has been sent
// before, and an heir's CSeq is higher in any case. No other request of the leg's may be waiting for the save.
func (s Inbox) Reauthenticate(e Received) {
	res, _ := e.Message.(*sipgo.Response)
	out := s.Out
	if res == nil || res.StatusCode != sipgo.StatusUnauthorized && res.StatusCode != sipgo.StatusProxyAuthRequired ||
		out == nil || out.first() || out.replacing() || !out.Matches(res) || res.CallID().Value() != s.CallID || s.Queue.inFlight() {
		return
	}
	trial := out.Credentials.Challenges.Carried()
	if trial.Taken = out.Credentials.Challenges.Taken; s.TrunkOf(s.Leg).Username != "" && trial.Take(res, true) {
		out.response(s.Side, res, e.Flow)
	}
}

// anticipate answers the leg's last challenge, or else its carrier's, before it is made again (RFC 3261 §22.3).
func (c *credentials) anticipate(s Side, request auth.Request) {
	if s.Now.Sub(s.Challenged.At) > ownNonceLife {
		c.Challenges = s.Trunks.Challenges(s.Trunk, s.Now)
	}
	if c.borrowed = len(c.Challenges.Open) > 0; !c.borrowed {
		c.Challenges = s.Challenged.Last.Carried()
	}
	c.ahead = len(c.Challenges.Open) > 0
	c.sign(s, request)
}

func (c *credentials) sign(s Side, request auth.Request) {
	trunk := s.TrunkOf(s.Leg)
	c.Fields = ""
	for _, h := range c.Challenges.Answer(request, trunk.Username, trunk.Password) {
		c.Fields = c.Fields.With(h.Name(), h.Value())
	}
	if !c.borrowed {
		s.Challenged.Last = c.Challenges.Carried()
	}
}
