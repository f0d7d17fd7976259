package main

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/pion/rtp"

	"stayline/internal/base/loop"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/siptest"
	"stayline/internal/sip/txn"
)

const (
	ringTime, shortestTalk, longestTalk = time.Second, 2 * time.Second, 10 * time.Second
	packetTime                          = 20 * time.Millisecond
	// One call in withAudio has it, from the caller to the callee.
	withAudio = 4
)

// call is between two colleagues. The caller hangs up.
type call struct {
	caller, callee *phone
	audio          [2]*net.UDPConn // The caller's and the callee's.
	invite         txn.Server      // At the callee.
	answering      loop.Timer
}

func (t *town) dial() {
	if !t.calling {
		return
	}
	t.After(time.Duration(t.rand.ExpFloat64()*float64(time.Second)/float64(*rate)), t.dial)
	caller := t.phones[t.rand.IntN(len(t.phones))]
	c := &call{caller: caller, callee: caller.colleagues[t.rand.IntN(len(caller.colleagues))]}
	if c.callee == caller || caller.call != nil || c.callee.call != nil {
		return
	}
	for i := range c.audio {
		var err error
		if c.audio[i], err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(caller.Flow.Remote.Addr(), 0))); err != nil {
			t.failed++
			return
		}
	}
	caller.call, c.callee.call, t.busy = c, c, t.busy+2
	t.become(caller, "early")
	var r *request
	r = t.start(caller, func(r *siptest.Phone) []byte {
		return withBody(r.Invite(c.callee.Extension, caller.contact()), c.describe(caller))
	}, func(answer *sipgo.Response) {
		if answer == nil {
			t.end(c)
		} else {
			t.talk(c, r, answer)
		}
	})
}

func (c *call) describe(p *phone) []byte {
	conn := c.audio[0]
	if p == c.callee {
		conn = c.audio[1]
	}
	at := conn.LocalAddr().(*net.UDPAddr)
	return fmt.Appendf(nil, "v=0\r\no=- 1 1 IN IP4 %s\r\ns=-\r\nc=IN IP4 %[1]s\r\nt=0 0\r\nm=audio %d RTP/AVP 0\r\n", at.IP, at.Port)
}

func withBody(message, description []byte) []byte {
	return append(bytes.Replace(message, []byte("Content-Length: 0"), fmt.Appendf(nil, "Content-Type: application/sdp\r\nContent-Length: %d", len(description)), 1), description...)
}

func (t *town) talk(c *call, r *request, answer *sipgo.Response) {
	inDialog := func(method string) []byte {
		r.Challenge = nil
		return bytes.Replace(r.Request(method, c.callee.Extension), []byte(">\r\nCall-ID"), []byte(">;tag="+answer.To().Params.GetOr("tag", "")+"\r\nCall-ID"), 1)
	}
	r.CSeq--
	c.caller.send(inDialog("ACK"))
	length := shortestTalk + time.Duration(t.rand.Int64N(int64(longestTalk-shortestTalk)))
	if description, err := sdp.Parse(answer.Body()); err == nil && t.rand.IntN(withAudio) == 0 {
		until := time.Now().Add(length)
		go speak(c.audio[0], description.RTP, until)
		go t.listen(c.audio[1], until)
	}
	t.After(length, func() {
		t.become(c.caller, idle)
		t.become(c.callee, idle)
		r.write, r.done = func(*siptest.Phone) []byte { return inDialog("BYE") }, func(*sipgo.Response) { t.end(c) }
		t.transmit(r)
	})
}

// end leaves the phones a moment for their lamps before their next call.
func (t *town) end(c *call) {
	c.answering.Stop()
	for i, p := range []*phone{c.caller, c.callee} {
		t.become(p, idle)
		_ = c.audio[i].Close()
		t.After(ringTime, func() { p.call, t.busy = nil, t.busy-1 })
	}
}

// called answers a request for a phone other than NOTIFY.
func (t *town) called(p *phone, request *sipgo.Request) {
	c, server := p.call, txn.Accept(request, p.Flow, "callee")
	respond := func(s *txn.Server, status int) {
		content := txn.Content{Fields: txn.Fields(p.contact() + "\r\n")}
		if s.Status = status; status == sipgo.StatusOK {
			content.Type, content.Body = sdp.ContentType, c.describe(p)
		}
		p.send(s.Response(content))
	}
	switch {
	case request.IsAck():
		if c != nil && p == c.callee && c.invite.Accepted() {
			c.answering.Stop()
		}
	case !request.IsInvite() || c == nil:
		p.send(sip.Reply(request, p.Flow, sipgo.StatusOK, "OK").Data)
		if request.IsCancel() && c != nil && !c.invite.Final() {
			c.answering.Stop()
			respond(&c.invite, sipgo.StatusRequestTerminated)
			t.become(p, idle)
		}
	case request.To().Params.Has("tag"):
		respond(&server, sipgo.StatusOK)
	case c.invite.Status != 0:
		respond(&c.invite, c.invite.Status)
	default:
		c.invite = server
		respond(&c.invite, sipgo.StatusRinging)
		t.become(p, "early")
		var answer func()
		answer = func() {
			respond(&c.invite, sipgo.StatusOK)
			c.answering.Start(t, txn.T1, answer)
		}
		c.answering.Start(t, ringTime, func() {
			t.become(c.caller, "confirmed")
			t.become(c.callee, "confirmed")
			answer()
		})
	}
}

func speak(conn *net.UDPConn, anchor netip.AddrPort, until time.Time) {
	packet := rtp.Packet{Header: rtp.Header{Version: 2, SSRC: uint32(anchor.Port())}, Payload: make([]byte, 160)}
	ticker := time.NewTicker(packetTime)
	defer ticker.Stop()
	for ; time.Now().Before(until); <-ticker.C {
		packet.SequenceNumber, packet.Timestamp = packet.SequenceNumber+1, packet.Timestamp+160
		data, _ := packet.Marshal() // It has no extensions.
		_, _ = conn.WriteToUDPAddrPort(data, anchor)
	}
}

// listen counts a silence that lasts to the end too.
func (t *town) listen(conn *net.UDPConn, until time.Time) {
	_ = conn.SetReadDeadline(until.Add(-packetTime))
	buffer := make([]byte, 256)
	for last, err := time.Now(), error(nil); err == nil; last = time.Now() {
		_, err = conn.Read(buffer)
		for gap, worst := time.Since(last).Milliseconds(), t.silence.Load(); gap > worst && !t.silence.CompareAndSwap(worst, gap); {
			worst = t.silence.Load()
		}
	}
}
