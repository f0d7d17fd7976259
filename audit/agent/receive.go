package agent

import (
	"cmp"
	"crypto/rand"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"stayline/audit/history"
	"stayline/audit/message"
)

// Everything in this file runs with the agent's mutex held, except Expect.

// expectation says to which call the INVITEs from one number belong.
type expectation struct {
	call  int
	legs  chan *Leg
	until time.Time
}

// Expect claims the calls from a number, or at a carrier those to it, for so long. It returns nil if they are claimed already.
func (a *Agent) Expect(number string, call int, d time.Duration) <-chan *Leg {
	a.mu.Lock()
	defer a.mu.Unlock()
	if old := a.expected[number]; old != nil && time.Now().Before(old.until) {
		return nil
	}
	a.expected[number] = &expectation{call, make(chan *Leg, 1), time.Now().Add(d)}
	return a.expected[number].legs
}

// ring takes a new call. One that nobody expects is logged and refused.
func (a *Agent) ring(invite *message.Message, from netip.AddrPort) {
	number := message.User(message.URI(invite.Get("From")))
	if a.Carrier {
		number = message.User(invite.URI)
	}
	expected := a.expected[number]
	if expected == nil {
		expected = &expectation{}
	}
	l, err := a.newLeg(expected.call, invite.Get("Call-ID"), from)
	if err != nil {
		a.reply(invite.Reply(500), from)
		return
	}
	l.invite, l.local, l.remote = invite, invite.Get("To")+";tag="+rand.Text(), invite.Get("From")
	l.theirs, _ = invite.CSeq()
	l.adopt(invite)
	select {
	case expected.legs <- l:
		a.reply(l.respond(invite, 180), from)
	default:
		l.refuse(486, history.Refused)
	}
}

func (l *Leg) respond(request *message.Message, status int) *message.Message {
	return l.agent.introduce(request.Reply(status).Set("To", l.local))
}

func (l *Leg) refuse(status int, why history.Ending) {
	l.seen.Status = status
	l.agent.reply(l.respond(l.invite, status), l.peer)
	l.end(why)
}

// accept answers an INVITE with 200 until the ACK comes, and hangs up without one (RFC 3261 §13.3.1.4).
func (l *Leg) accept(invite *message.Message, to netip.AddrPort) {
	a, response := l.agent, l.respond(invite, 200).WithSDP(l.sdp())
	cseq, _ := invite.CSeq()
	l.unacked = cseq
	a.reply(response, to)
	go func() {
		for wait, total := t1, t1; Sleep(a.ctx, wait); total += wait {
			a.mu.Lock()
			done := l.unacked != cseq || l.seen.Ending != ""
			a.mu.Unlock()
			if done {
				return
			}
			if total > timeout {
				l.HangUp(history.TimedOut)
				return
			}
			a.send(response, to)
			wait = min(2*wait, t2)
		}
	}()
}

// request handles a request with the leg's Call-ID.
func (l *Leg) request(m *message.Message, from netip.AddrPort) {
	cseq, _ := m.CSeq()
	status := 200
	switch {
	case m.Method == "ACK":
		if cseq == l.unacked {
			l.unacked = 0
		}
		return
	case l.seen.Ending != "":
		status = 481
	case m.Method == "CANCEL":
		if message.Param(m.Get("Via"), "branch") != message.Param(l.invite.Get("Via"), "branch") {
			status = 481
		} else if l.seen.Status == 0 {
			defer l.refuse(487, history.Cancelled)
		}
	case message.Param(m.Get("To"), "tag") != message.Param(l.local, "tag") || message.Param(m.Get("From"), "tag") != cmp.Or(message.Param(l.remote, "tag"), l.early):
		status = 481
	case cseq < l.theirs: // RFC 3261 §12.2.2
		status = 500
	case m.Method == "INVITE" && (l.offering || l.renewing() || l.unacked != 0 || l.seen.Caller && l.seen.Answered == 0): // RFC 3261 §14.2
		status = 491
		l.keys.refuse(m.Body)
	case m.Method == "INVITE":
		if l.theirs = cseq; l.agent.TwoFlows {
			l.peer = from
		}
		l.keys.take(time.Now())
		l.adopt(m)
		l.accept(m, from)
		return
	case m.Method == "REFER" && l.agent.CallsBack:
		l.theirs, status = cseq, 202
		defer l.callBack(m, from)
	default:
		l.theirs = cseq
		l.act(m)
	}
	l.agent.reply(m.Reply(status).Set("To", l.local), from)
}

func (l *Leg) act(m *message.Message) {
	switch fields := strings.Fields(m.Body); {
	case m.Method == "BYE":
		l.end(history.GotBye)
	case m.Method == "NOTIFY" && len(fields) > 1:
		if status, _ := strconv.Atoi(fields[1]); status >= 200 && len(l.transferred) == 0 {
			l.transferred <- status
		}
	}
}

// response acknowledges each final response to an INVITE of ours, and follows the first.
func (l *Leg) response(m *message.Message, from netip.AddrPort) {
	invite := l.invites[m.Transaction()]
	cseq, _ := m.CSeq()
	switch {
	case invite == nil:
	case m.Status < 200:
		l.seen.Admitted = true
		if m.Status > 100 {
			l.early = message.Param(m.Get("To"), "tag")
		}
	case m.Status >= 300:
		l.agent.send(sibling(invite, "ACK").Set("To", m.Get("To")), from)
	default:
		if invite == l.invite && l.seen.Answered == 0 && l.seen.Ending == "" {
			l.remote, l.seen.Status, l.seen.Answered = m.Get("To"), 200, history.Now()
			l.adopt(m)
			go l.speak()
		} else if l.renewing() || l.offering && cseq == l.cseq {
			l.remote, l.offering, l.speaking = m.Get("To"), false, len(l.sockets)-1
			l.adopt(m)
		}
		l.agent.send(l.build("ACK", cseq).Set("To", m.Get("To")), l.nextHop())
	}
}
