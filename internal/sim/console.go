package sim

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/siptest"
	"stayline/internal/sip/txn"
)

// console is what a party does outside its calls: it subscribes, sends a feature server's NOTIFY, and takes messages.
type console struct {
	party    *party
	asked    map[string]*asking // By Call-ID.
	messages []string
}

// asking is a request outside any call, and for a SUBSCRIBE what its lamp shows.
type asking struct {
	siptest.Phone
	method, user, body string
	lines              []string

	status int
	seq    uint32
	shown  string
}

func (p *party) newConsole() *console {
	p.console = &console{party: p, asked: map[string]*asking{}}
	return p.console
}

func (c *console) ask(method, user, body string, lines ...string) *asking {
	p := c.party
	a := &asking{method: method, user: user, body: body, lines: append(lines, fmt.Sprintf("Contact: <sip:%s@%s>", p.User, p.address)), Phone: siptest.Phone{
		Extension: p.User, Domain: p.Domain, Password: password, Flow: sip.Flow{Remote: p.address}, CallID: fmt.Sprint("console-", p.address, "-", len(c.asked)),
	}}
	c.asked[a.CallID] = a
	c.send(a)
	return a
}

// send repeats a request until it is answered, however long that takes.
func (c *console) send(a *asking) {
	data := strings.Replace(string(a.Request(a.method, a.user, a.lines...)), "Length: 0", fmt.Sprint("Length: ", len(a.body)), 1) + a.body
	seq := a.CSeq
	var repeat func()
	repeat = func() {
		if a.status == 0 && a.CSeq == seq {
			c.party.Send([]byte(data), c.party.server)
			c.party.stage.world.after(txn.T1, repeat)
		}
	}
	repeat()
}

var lampState = regexp.MustCompile(`<state>(\w+)|Voice-Message: (\S+)`)

// takes reports whether a message was the console's.
func (c *console) takes(data []byte, from netip.AddrPort) bool {
	message, _ := sip.Parse(data)
	a := c.asked[message.CallID().Value()]
	switch m := message.(type) {
	case *sipgo.Response:
		if a != nil && a.status == 0 && m.CSeq().SeqNo == a.CSeq {
			if a.Learn(m) {
				c.send(a)
			} else {
				a.status = m.StatusCode
			}
		}
		return a != nil
	case *sipgo.Request:
		switch {
		case m.Method == sipgo.MESSAGE:
			c.messages = append(c.messages, string(m.Body()))
		case m.Method != sipgo.NOTIFY || sip.Event(m) == "refer":
			return false
		case a != nil && m.CSeq().SeqNo > a.seq:
			a.seq, a.shown = m.CSeq().SeqNo, "none"
			if state := lampState.FindSubmatch(m.Body()); state != nil {
				a.shown = string(state[1]) + string(state[2])
			}
		}
		c.party.Send(sip.Reply(m, sip.Flow{Remote: from}, sipgo.StatusOK, "OK").Data, from)
	}
	return true
}

// lampLimit is how long a lamp may be wrong after the last fault: an heir's time, and a few lost NOTIFYs.
const lampLimit = 10 * time.Second

// shows waits for a lamp to be right, for as long as what it should show stays true.
func (s *stage) shows(lamp *asking, state string, stillTrue func() bool) {
	w := s.world
	for since := w.now; lamp.shown != state && stillTrue(); s.wait() {
		if w.now-max(since, w.judge.excusedAt, w.faults.lastAt) > lampLimit {
			s.broken("the lamp for %s shows %q, not %q", lamp.user, lamp.shown, state)
		}
	}
}

func (s *stage) watch(c *console, event, extension string) *asking {
	lamp := c.ask("SUBSCRIBE", extension, "", "Event: "+event)
	if s.await(patience, func() bool { return lamp.status != 0 }); lamp.status != sipgo.StatusOK {
		s.broken("a subscription got %d", lamp.status)
	}
	return lamp
}
