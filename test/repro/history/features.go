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
func (c *call) group(p *pair) {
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
	c.legsAtOnce = true
	if p.ends[0], p.ends[1] = c.dial(carriers[rand.IntN(len(carriers))], "caller", from, fmt.Sprintf("+1997%07d", n)); p.ends[1] != nil {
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
	return left <= 1
}
