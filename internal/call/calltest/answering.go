package calltest

import (
	"cmp"
	"slices"
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

func (e *Endpoint) invited(s *server) {
	req := s.request
	c := e.newCall(req.CallID().Value())
	c.Invite, c.in, c.target, c.remoteSeq = req, s, req.Contact().Address, req.CSeq().SeqNo
	c.remoteTag = req.From().Params.GetOr("tag", "")
	c.local, c.remote = "<"+req.To().Address.String()+">", "<"+req.From().Address.String()+">"
	if len(req.Body()) > 0 {
		c.accept(req)
	}
	if e.OnCall != nil {
		e.OnCall(c)
	} else {
		c.Ring()
	}
}

func (c *Call) respondFirst(status int, headers, body string) {
	if c.State != Early {
		return
	}
	proxies := slices.Clone(c.e.Proxies)
	slices.Reverse(proxies)
	headers = cmp.Or(headers, "Contact: <"+c.e.Contact()+">\r\n") + (&Endpoint{Proxies: proxies}).recordRoute()
	c.Status = status
	c.e.respond(c.in, status, c.tag, headers, body, c.unacked)
}

// Ring sends 180.
func (c *Call) Ring() { c.respondFirst(180, "", "") }

// Progress sends 183 with the answer, reliably if asked to.
func (c *Call) Progress(reliably bool) {
	headers := ""
	if reliably {
		headers = "Contact: <" + c.e.Contact() + ">\r\nRequire: 100rel\r\nRSeq: 7\r\n"
	}
	c.respondFirst(183, headers, c.describe(c.Server.Codecs))
}

// Answer sends 200, or 488 if the offer has none of the endpoint's codecs.
func (c *Call) Answer() {
	if len(c.Invite.Body()) > 0 && len(c.shared(c.Server.Codecs)) == 0 {
		c.Refuse(488, "")
	} else if c.State == Early {
		c.respondFirst(200, "Contact: <"+c.e.Contact()+">\r\n"+c.e.Headers, c.describe(c.Server.Codecs))
		c.State = Up
	}
}

// Refuse sends a final response other than 2xx.
func (c *Call) Refuse(status int, headers string) {
	if c.State == Early {
		c.respondFirst(status, headers, "")
		c.State = Down
	}
}

func (c *Call) unacked() {
	if c.in = nil; c.State == Up {
		if !c.e.Off {
			c.e.fault("no ACK for a 200")
		}
		c.HangUp()
	}
}

func (c *Call) acked(req *sipgo.Request) {
	s := c.in
	if c.in = nil; s.status == 200 && len(s.request.Body()) == 0 {
		c.accept(req)
	}
}

// request handles a new request in the dialog.
func (c *Call) request(s *server) {
	req := s.request
	reply := func(status int) { c.e.respond(s, status, c.tag, "", "", nil) }
	if req.IsCancel() {
		if c.Invite == nil || branchOf(req) != branchOf(c.Invite) || req.Recipient.String() != c.Invite.Recipient.String() {
			reply(481)
			return
		}
		reply(200)
		c.cancelled = true
		c.Refuse(487, "")
		return
	}
	if req.IsInvite() && !req.To().Params.Has("tag") {
		reply(482)
		return
	}
	if c.State == Down || c.State == Early && c.Invite == nil && req.Method != sipgo.INFO && req.Method != sipgo.OPTIONS {
		reply(481)
		return
	}
	c.check(req)
	switch req.Method {
	case sipgo.INVITE:
		c.reinvited(s)
		return
	case sipgo.BYE:
		c.Refuse(487, "")
		c.State = Down
	case sipgo.NOTIFY:
		c.Notified = append(c.Notified, strings.Fields(string(req.Body()))[1])
	}
	reply(200)
}

func (c *Call) check(req *sipgo.Request) {
	if seq := req.CSeq().SeqNo; seq <= c.remoteSeq {
		c.e.fault("%s has CSeq %d after %d", req.Method, seq, c.remoteSeq)
	}
	c.remoteSeq = req.CSeq().SeqNo
	from, to := req.From(), req.To()
	if "<"+from.Address.String()+">" != c.remote || from.Params.GetOr("tag", "") != c.remoteTag ||
		"<"+to.Address.String()+">" != c.local || to.Params.GetOr("tag", "") != c.tag {
		c.e.fault("%s has the wrong From or To", req.Method)
	}
	// A server that never heard the answer cannot know the route.
	if routes := strings.Join(sip.Values(req, "Route"), ""); !c.cancelled && strings.NewReplacer("<", "", ">", "").Replace(routes) != strings.Join(c.e.Proxies, "") {
		c.e.fault("%s has the route %s", req.Method, routes)
	}
}

func (c *Call) reinvited(s *server) {
	var offer Session
	if !c.offering || c.Server.Fingerprint == "" || len(s.request.Body()) > 0 { // Only a browser whose offer is pending may be sent none.
		offer = c.read(s.request)
	}
	switch {
	case c.offering:
		c.e.respond(s, 491, "", "", "", nil)
	case c.in != nil:
		c.e.respond(s, 500, "", "Retry-After: 1\r\n", "", nil)
	case len(c.shared(offer.Codecs)) == 0:
		c.e.respond(s, 488, "", "", "", nil)
	default:
		c.in, c.target = s, s.request.Contact().Address
		c.Reinvites++
		c.accept(s.request)
		c.e.respond(s, 200, "", "Contact: <"+c.e.Contact()+">\r\n"+c.e.Headers, c.describe(offer.Codecs), c.unacked)
	}
}
