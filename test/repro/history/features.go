package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// session is a leg's timer (RFC 4028).
type session struct {
	timed, refresher bool
	refreshed        time.Time
	watching         bool
}

// timerFor gives the headers of our INVITE or UPDATE.
func (l *leg) timerFor(first bool) []header {
	if !l.has("timer") {
		return nil
	}
	if first {
		l.refresher = rand.IntN(3) == 0
	} else if !l.timed {
		return []header{{"Supported", "timer"}}
	}
	return []header{{"Supported", "timer"}, {"Session-Expires", "90;refresher=" + map[bool]string{true: "uac", false: "uas"}[l.refresher]}}
}

// timerAnswer gives the headers of our 200 to the server's INVITE or UPDATE.
func (l *leg) timerAnswer(m *message) []header {
	if !l.has("timer") || !strings.Contains(m.get("Supported"), "timer") {
		return nil
	}
	role := after(m.get("Session-Expires"), "refresher=")
	if role == "" {
		role = []string{"uac", "uac", "uas"}[rand.IntN(3)]
	}
	l.refresh(true, role == "uas")
	return []header{{"Require", "timer"}, {"Session-Expires", "90;refresher=" + role}}
}

func (l *leg) refresh(timed, refresher bool) {
	l.timed, l.refresher, l.refreshed = timed, refresher, time.Now()
	if l.watching || !timed {
		return
	}
	l.watching = true
	spawn(func() {
		for !l.until(time.Second, func() bool { return l.over }) {
			if age := time.Since(l.refreshed); l.timed && l.refresher && age > 45*time.Second {
				l.note("refresh_status", l.reinvite("INVITE", false))
			} else if l.timed && age > 60*time.Second {
				l.hangUp("session lapsed")
			}
		}
	})
}

// prack acknowledges a reliable provisional response (RFC 3262).
func (l *leg) prack(invite, m *message) {
	rseq := number(m.get("RSeq"))
	if rseq <= l.rseq {
		return
	}
	l.rseq, l.remote = rseq, m.get("To")
	l.retarget(m)
	answer := ""
	if invite.body == "" && m.body != "" && !l.answered {
		l.learn(m)
		answer, l.answered = l.sdp(), true
	}
	spawn(func() {
		l.note("prack_status", l.request("PRACK", answer, nil, header{"RAck", fmt.Sprint(rseq, " ", invite.seq(), " INVITE")}).status())
	})
}

// progress sends a provisional response, reliably if that is this end's habit.
func (l *leg) progress(status int, body string) {
	a, m := l.agent, l.invite
	if !l.has("rel") || m.body == "" || !strings.Contains(m.get("Supported"), "100rel") {
		a.respond(l, m, status, body)
		return
	}
	r := a.respond(l, m, status, body, header{"Require", "100rel"}, header{"RSeq", "7"})
	l.unpracked = true
	spawn(func() {
		for wait := t1; wait < timeout; wait *= 2 {
			if l.until(wait, func() bool { return !l.unpracked || l.over }) {
				return
			}
			a.send(l, r, m.source)
		}
		l.note("no_prack", 0)
		l.refuse(504)
	})
}

// watch keeps a busy lamp for a colleague.
func (a *agent) watch(colleague *agent) {
	for ; ; sleep(2 * time.Second) {
		l := a.newLeg(&call{id: -1}, "lamp", token())
		l.local, l.target = fmt.Sprintf("<sip:%s@%s>;tag=%s", a.user, a.domain, token()), "sip:"+colleague.user+"@"+a.domain
		l.remote = "<" + l.target + ">"
		l.note("watch", colleague.user+"@"+a.domain)
		for status := 200; status == 200 && !l.over; {
			t := l.request("SUBSCRIBE", "", nil, header{"Event", "dialog"}, header{"Expires", "600"}, header{"Accept", "application/dialog-info+xml"})
			status = t.status()
			if l.note("subscribed", status); status == 200 {
				l.remote = t.final.get("To")
				l.retarget(t.final)
				l.until(between(0.1, 0.8)*time.Duration(number(t.final.get("Expires"))), func() bool { return l.over })
			}
		}
		l.end("unsubscribed")
	}
}

func (l *leg) lamp(m *message) {
	state := "terminated"
	for _, s := range []string{"early", "confirmed"} {
		if strings.Contains(m.body, ">"+s+"<") {
			state = s
		}
	}
	_, info, _ := strings.Cut(m.body, "<dialog-info")
	if l.note("lamp", []any{state, number(after(info, `version="`))}); strings.HasPrefix(m.get("Subscription-State"), "terminated") {
		l.end("server")
	}
}

// group has a carrier call the three phones whose first is the nth.
func (c *call) group(p *pair, prefix string) {
	n := rand.IntN(*tenants)*100 + 3*rand.IntN(33)
	members, from := phones[n:n+3], c.outsider()
	for _, m := range members {
		if m.busy {
			return
		}
	}
	for _, m := range members {
		m.busy, c.phones, expected[m.number+"<"+from] = true, append(c.phones, m), c
	}
	if c.legsAtOnce = true; prefix == "+1994" {
		c.idle = members[0]
	}
	if p.ends[0], p.ends[1] = c.dial(carriers[rand.IntN(len(carriers))], "caller", from, fmt.Sprintf("%s%07d", prefix, n)); p.ends[1] != nil {
		p.names = [2]string{from, p.ends[1].agent.user}
	}
	c.legsAtOnce = false
}

// settled says that at most one member of a group is left.
func (c *call) settled() bool {
	left := 0
	for _, l := range c.legs {
		if l.Role == "callee" && !l.over {
			left++
		}
	}
	return left <= 1 && (c.ready == nil || c.ready())
}

// callForHelp has a phone dial 911.
func (c *call) callForHelp(p *pair, phone *agent) {
	c.emergency, expected[phone.number], p.names = true, c, [2]string{phone.user, "911"}
	if p.ends[0], p.ends[1] = c.dial(phone, "caller", phone.user, "911"); len(c.legs) > 0 {
		c.legs[0].note("emergency", true)
	}
}

// pickUp has a colleague take a carrier's call that rings a phone.
func (c *call) pickUp(p *pair, phone *agent) {
	picker, from := c.freePhone(phone.domain), c.outsider()
	if picker == nil {
		return
	}
	c.idle, c.legsAtOnce, expected[phone.number+"<"+from], p.names = phone, true, c, [2]string{from, picker.user}
	picking := false
	spawn(func() {
		if sleep(between(0.3, 2)); len(c.legs) > 1 && !c.legs[1].over {
			picking = true
			c.dial(picker, "picker", picker.user, "**"+phone.user)
			picking = false
			c.legs[0].changed()
		}
	})
	p.ends[0], p.ends[1] = c.dialThen(carriers[rand.IntN(len(carriers))], from, phone.number, func() bool { return !picking })
	c.legsAtOnce = false
}

// dialThen is dial for a call whose answerer may learn of that after the caller.
func (c *call) dialThen(a *agent, from, to string, ready func() bool) (caller, callee *leg) {
	c.ready = ready
	defer func() { c.ready = nil }()
	return c.dial(a, "caller", from, to)
}

// inOrder has a carrier call a group that rings three phones for 3 s each, of which the first lets it ring.
func (c *call) inOrder(p *pair, _ *agent) { c.group(p, "+1994") }
