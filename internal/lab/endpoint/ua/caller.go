package ua

import (
	"net/url"
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/lab/trace"
)

// Dial calls a number from the given user name. It fails only if the agent has no free audio port.
func (a *Agent) Dial(from, number string, use Use) (*Leg, error) {
	l := a.newLeg(a.World.token(), a.World.token()+"@"+a.Domain, a.usable(a.Flows[0]))
	if err := l.open(use); err != nil {
		delete(a.legs, l.localTag)
		return nil, err
	}
	l.Caller, l.inviting = true, true
	l.target = sip.Uri{Scheme: "sip", User: number, Host: a.Domain}
	if a.Party.Trunk >= 0 {
		server := l.flow.Server()
		l.target.Host, l.target.Port = server.Addr().String(), int(server.Port())
	}
	l.local, l.remote = "<sip:"+from+"@"+a.Domain+">;tag="+l.localTag, "<"+l.target.String()+">"
	var offer string
	if !a.Quirks.LateOffer {
		offer = l.session.describe(nil)
	}
	a.send(l.request("INVITE", offer, slices.Concat(l.dialogHeaders(), l.askForTimer(), l.askForReliability())...), l.dialled)
	return l, nil
}

func (l *Leg) dialled(c *client, r reply) {
	switch {
	case l.state == over:
	case !final(r.status):
		if l.outgoing != c {
			if l.outgoing = c; l.cancelled {
				l.sendCancel()
			}
		}
		l.acknowledge(r.Message)
		if len(r.Body()) > 0 && c.request.body != "" {
			if early := l.read(r.Body()); early != nil {
				l.apply(early)
			}
		}
	case success(r.status):
		l.remoteTag, l.remote, l.routes = r.ToTag, r.To().Value(), r.recordRoutes()
		slices.Reverse(l.routes)
		usable := l.accepted(c, r.Message)
		l.state, l.inviting, l.Status, l.Answered = confirmed, false, r.status, l.agent.World.Now()
		l.Early = l.Stream.Counts().Sent
		l.changed()
		if !usable {
			l.HangUp(trace.Gone)
		} else if l.cancelled { // The 200 crossed our CANCEL.
			l.HangUp(trace.HungUp)
		}
	case r.status == 0:
		l.Drop(trace.Timeout)
	default:
		l.Status = r.status
		l.Drop(trace.Unanswered)
	}
}

// accepted acknowledges the 2xx of an INVITE, and says whether its session can be used.
func (l *Leg) accepted(c *client, response *Message) bool {
	l.retarget(response)
	l.timerGranted(response)
	var d *description
	var answer string
	switch {
	case l.state == over:
	case len(response.Body()) == 0 && l.state == calling && l.reliable.acknowledged != "" && l.session.remote != nil:
		d = l.session.remote // A reliable provisional response had the answer (RFC 3262 §5).
	default:
		d = l.read(response.Body())
	}
	if d != nil {
		if c.request.body == "" {
			answer = l.session.describe(d)
		}
		l.apply(d)
	}
	ack := l.request("ACK", answer)
	ack.sequence, ack.credentials = c.request.sequence, c.request.credentials
	l.agent.stamp(ack)
	data := ack.bytes()
	c.acknowledge = func() { l.agent.usable(ack.flow).Send(data, ack.next) }
	c.acknowledge()
	return d != nil
}

// Cancel gives up a call that is not answered yet. The CANCEL waits for a provisional response (RFC 3261 §9.1).
func (l *Leg) Cancel() {
	if l.state != calling || l.cancelled {
		return
	}
	l.cancelled = true
	if l.outgoing != nil {
		l.sendCancel()
	}
}

func (l *Leg) sendCancel() {
	invite := l.outgoing
	l.agent.send(invite.request.companion("CANCEL", invite.request.to), func(*client, reply) {})
	l.agent.World.Loop.After(TransactionTimeout, func() { invite.fail(0) })
}

// Hold puts the call on hold or resumes it. done gets the final status, 0 if there was none, unless the leg ends first.
func (l *Leg) Hold(hold bool, done func(status int)) {
	l.reinvite(func() { l.session.holding = hold }, done)
}

// Refresh sends a re-INVITE that changes nothing. done is as for Hold.
func (l *Leg) Refresh(done func(status int)) { l.reinvite(nothing, done) }

func (l *Leg) reinvite(change func(), done func(status int)) {
	const busyPoll = 100 * time.Millisecond
	world := l.agent.World
	again := func(wait time.Duration) { world.Loop.After(wait, func() { l.reinvite(change, done) }) }
	if l.state == over {
		return
	}
	if l.inviting || l.incoming != nil { // RFC 3261 §14.1.
		again(busyPoll)
		return
	}
	holding, local := l.session.holding, l.session.local
	change()
	l.inviting = true
	l.agent.send(l.request("INVITE", l.session.describe(nil), append(l.dialogHeaders(), l.askForTimer()...)...), func(c *client, r reply) {
		if !final(r.status) {
			return
		}
		l.inviting = false
		if success(r.status) {
			l.accepted(c, r.Message)
		} else {
			l.session.holding, l.session.local = holding, local
		}
		switch {
		case l.state == over || l.endedBy(r):
		case r.status == sip.StatusRequestPending && l.Caller:
			again(world.Between(2100*time.Millisecond, 4*time.Second))
		case r.status == sip.StatusRequestPending:
			again(world.Between(0, 2*time.Second))
		default:
			l.changed()
			done(r.status)
		}
	})
}

// endedBy hangs up if a reply says that the dialog is gone (RFC 3261 §12.2.1.2).
func (l *Leg) endedBy(r reply) bool {
	switch r.status {
	case 0:
		l.HangUp(trace.Timeout)
	case sip.StatusRequestTimeout, sip.StatusCallTransactionDoesNotExists:
		l.HangUp(trace.Gone)
	}
	return l.state == over
}

// Refer transfers the far end to a colleague, in place of the consultation leg if there is one (RFC 3515, RFC 3891).
// The user is notified of the result, a refusal included, or of 0 if the connection broke before any answer.
func (l *Leg) Refer(extension string, consultation *Leg) {
	a := l.agent
	target := "sip:" + extension + "@" + a.Domain
	if c := consultation; c != nil {
		target += "?Replaces=" + url.QueryEscape(c.callID+";to-tag="+c.remoteTag+";from-tag="+c.localTag)
	}
	headers := append(l.dialogHeaders(), "Refer-To: <"+target+">", "Referred-By: <sip:"+a.User+"@"+a.Domain+">")
	a.send(l.request("REFER", "", headers...), func(_ *client, r reply) {
		switch {
		case !final(r.status) || success(r.status) || l.endedBy(r):
		case r.Message == nil:
			l.user.Notified(0)
		default:
			l.user.Notified(r.status)
		}
	})
}
