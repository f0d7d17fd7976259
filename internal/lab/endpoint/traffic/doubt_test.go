package traffic

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

var server = netip.MustParseAddrPort("127.0.0.2:5060")

// line plays the cluster to one end, and is its ua.Flow.
type line struct {
	*end
	agent *ua.Agent
	tag   string
}

func (l *line) Send(data []byte, to netip.AddrPort) {
	if m, err := ua.Parse(data, to, l); err == nil && m.Status == 200 {
		l.tag = ";tag=" + m.ToTag
	}
}

func (*line) Transport() scenario.Transport { return scenario.UDP }
func (*line) SentBy() netip.AddrPort        { return netip.MustParseAddrPort("127.0.0.9:5060") }
func (*line) Server() netip.AddrPort        { return server }
func (*line) Up() bool                      { return true }

func (l *line) request(method string, seq int, body string) {
	const format = "%[1]s sip:100@t SIP/2.0\r\nVia: SIP/2.0/UDP %[2]s;branch=z9hG4bK%[1]s\r\nFrom: <sip:200@t>;tag=server\r\nTo: <sip:100@t>%[3]s\r\n" +
		"Call-ID: call\r\nCSeq: %[4]d %[1]s\r\nContact: <sip:%[2]s>\r\nContent-Type: application/sdp\r\nContent-Length: %[5]d\r\n\r\n%[6]s"
	l.agent.Receive(fmt.Appendf(nil, format, method, server, l.tag, seq, len(body), body), server, l)
}

// talk returns a call whose two ends are up.
func talk(t *Traffic) (c *call, lines [2]*line) {
	c = &call{traffic: t, Call: trace.Call{ID: trace.CallID(t.World.NextID())}}
	for i := range lines {
		l := &line{end: c.newEnd(nil)}
		l.agent = &ua.Agent{World: t.World, User: "100", Domain: "t", Flows: []ua.Flow{l}}
		l.agent.AudioHost = func() *audio.Host { return audio.NewHost(l.SentBy().Addr()) }
		l.agent.Incoming = func(leg *ua.Leg) {
			l.attach(leg, l.agent)
			leg.Accept(l.use(), false)
			leg.Answer()
		}
		l.request("INVITE", 1, "v=0\r\no=- 1 1 IN IP4 127.0.0.2\r\ns=-\r\nc=IN IP4 127.0.0.2\r\nt=0 0\r\nm=audio 4000 RTP/AVP 0\r\n")
		l.request("ACK", 1, "")
		lines[i] = l
	}
	c.pair, c.Answered, t.calls[c.ID] = [2]*end{lines[0].end, lines[1].end}, t.World.Now(), c
	return c, lines
}

func TestAttendedTransferThatIsMadeAfterItWasGivenUpGoesOnUntilItsEndsHangUp(t *testing.T) {
	world := &ua.World{Loop: looptest.New(), Random: rand.New(rand.NewPCG(1, 1)), Audio: audio.Offline(), Log: func(trace.Event) {}, Virtual: true}
	traffic := &Traffic{Config: Config{World: world, Scenario: &scenario.Scenario{Patience: scenario.Range[scenario.Seconds]{60, 60}}}}
	traffic.calls = map[trace.CallID]*call{}
	c, first := talk(traffic)
	consultation, second := talk(traffic)
	transferee, transferor, target := first[0], first[1], second[1]
	x := &transfer{call: c, by: transferor.end, target: target.end, consultation: consultation, referred: true, log: func(int) {}, stopTimer: func() {}}
	c.transfer, consultation.transfer = x, x

	x.giveUp(0)
	transferor.request("BYE", 2, "")
	if !c.talking() || c.Lost != "" || c.pair != [2]*end{transferee.end, target.end} || !consultation.Joined {
		t.Fatalf("the call does not go on between the other two: %+v", c.Call)
	}
	if c.hangUp(); transferee.Over() == target.Over() {
		t.Errorf("one of them should have hung up, and waited for the cluster to clear the other")
	}
}
