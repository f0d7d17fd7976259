package transport

import (
	"crypto/rand"
	"maps"
	"net"
	"sync"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/recent"
)

// The network can hold a connection up for any time, and a BYE that waited in it looks like one that did not. So while a
// connection carries a call, the kernel sends it a keep-alive each second. That takes no sequence number, and so no mark.
// Once one is overdue the peer gets OPTIONS, whose response follows all that it was holding back.
const (
	// pulseEvery is the kernel's shortest interval, and pulseSlack allows for its timer.
	pulseEvery, pulseSlack = time.Second, 200 * time.Millisecond
	// restTime is how long a peer takes to send the rest of what it held back.
	restTime = 300 * time.Millisecond
	// A call whose end the connection never saw is forgotten after callMemory, which is two session intervals.
	callMemory = time.Hour
	// A connection with more than pulsedCalls is a carrier's, and has its pulse for good.
	pulsedCalls = 64
	// keptHoldUps is more than a server has calls.
	keptHoldUps = 1 << 15
)

// pulse finds the times in which a stream was held up. It is under the stream's lock.
type pulse struct {
	calls   map[string]pulsedCall // By Call-ID.
	crowded bool
	timer   *time.Timer // Nil unless the kernel sends keep-alives for it.
	last    *holdUp
	askedAt clock.Boot // When its OPTIONS was sent; 0 once the peer has been heard since.
	// unhindered is when the peer last showed that it held nothing back, and seen what had come of it at the last check.
	unhindered clock.Boot
	seen       intake
}

// intake is the kernel's count of what has come on a connection. Only the bytes leave out what came twice.
type intake struct {
	segments, withData uint32
	bytes              uint64
}

// hear returns when the peer was last heard. One that repeats its data has not had our ACK, and its next message waits behind that.
func (p *pulse) hear(info unix.TCPInfo, now clock.Boot) clock.Boot {
	before, data := p.seen, now.Add(-time.Duration(info.Last_data_recv)*time.Millisecond)
	heard := max(data, now.Add(-time.Duration(info.Last_ack_recv)*time.Millisecond))
	switch p.seen = (intake{info.Segs_in, info.Data_segs_in, info.Bytes_received}); {
	case p.seen.bytes != before.bytes && heard.Sub(data) < pulseEvery: // That is too soon for a keep-alive's answer.
		p.unhindered = data
	case p.seen.bytes != before.bytes, p.seen.withData == before.withData && p.seen.segments != before.segments:
		p.unhindered = heard
	}
	return heard
}

type pulsedCall struct {
	answered bool
	seenAt   clock.Boot
}

// holdUp is a time in which a peer's messages may have been older than their arrival. It is under the lock of holdUps.
type holdUp struct {
	from  clock.Boot
	until clock.Boot // 0 while it lasts.
}

// holdUps has the last of each connection, and of each call on one, since a phone may repeat its BYE on a new connection.
type holdUps struct {
	mu sync.Mutex
	of *recent.Map[holdUpKey, *holdUp]
}

type holdUpKey struct {
	flow   sip.Flow
	callID string
}

// HeldUpSince returns when a connection stalled, if a message that arrived at the given time may have waited for that. It is
// otherwise zero. The time is right to half a second.
func (t *Transport) HeldUpSince(flow sip.Flow, callID string, at time.Time) time.Time {
	h := &t.holdUps
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, key := range []holdUpKey{{flow: flow}, {callID: callID}} {
		if u, known := h.of.Get(key); known && u.from.Time().Before(at) && (u.until == 0 || !at.After(u.until.Time())) {
			return u.from.Time()
		}
	}
	return time.Time{}
}

// begin goes on with the last hold-up, if that is not over.
func (h *holdUps) begin(c *stream, heard clock.Boot) *holdUp {
	h.mu.Lock()
	defer h.mu.Unlock()
	u := &holdUp{from: heard.Add(pulseEvery / 2)}
	if last := c.pulse.last; last != nil && (last.until == 0 || last.until > heard) {
		u.from = last.from
	}
	h.of.Put(holdUpKey{flow: c.flow}, u)
	for id := range c.pulse.calls {
		h.of.Put(holdUpKey{callID: id}, u)
	}
	return u
}

// end says that nothing is held back after the given time. It takes nil for no hold-up.
func (h *holdUps) end(u *holdUp, at clock.Boot) {
	if u != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		if u.until == 0 || at < u.until {
			u.until = at
		}
	}
}

// note follows the calls on a stream by their messages, in both directions.
func (p *pulse) note(label sip.Label, now clock.Boot) {
	call, known := p.calls[label.CallID]
	switch invite := label.Answers(sipgo.INVITE); {
	case label.Method == sipgo.BYE, label.Status == sipgo.StatusCallTransactionDoesNotExists, invite && label.Status >= 300 && !call.answered:
		delete(p.calls, label.CallID)
		return
	case invite && label.Status/100 == 2, label.InDialog && (label.Requests(sipgo.OPTIONS) || label.Requests(sipgo.INFO) || label.Requests(sipgo.REFER)):
		call.answered = true
	case !known && (!invite || label.Status >= 200):
		return
	}
	if p.crowded = p.crowded || !known && len(p.calls) >= pulsedCalls; p.crowded {
		p.calls = nil
		return
	}
	if call.seenAt = now; p.calls == nil {
		p.calls = map[string]pulsedCall{}
	}
	p.calls[label.CallID] = call
}

func (p *pulse) wanted() bool { return p.crowded || len(p.calls) > 0 }

// keepAlive returns what the kernel should do while nothing else asks for a probe.
func (p *pulse) keepAlive() net.KeepAliveConfig {
	if p.timer != nil {
		return tcpProbing
	}
	return tcpKeepAlive
}

// notePassing takes each message that is sent or received.
func (c *stream) notePassing(label sip.Label) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pulse
	if p.note(label, clock.BootNow()); p.timer == nil && p.wanted() && c.watch.timer != nil {
		p.timer = time.AfterFunc(pulseEvery+pulseSlack, c.checkPulse)
		_ = c.wire.SetKeepAliveConfig(p.keepAlive())
	}
}

// noteFlushed says that the peer will have sent all that it held back within the given time.
func (c *stream) noteFlushed(within time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.site.t.holdUps.end(c.pulse.last, clock.BootNow().Add(within))
}

// noteUnacknowledged says that the peer has had no ACK since the given time, because a mark has waited for its backup. What it
// has held back for that follows at once. It is called with the lock held.
func (c *stream) noteUnacknowledged(since clock.Boot) {
	if p, now := &c.pulse, clock.BootNow(); now.Sub(since) > pulseEvery && p.wanted() && p.askedAt == 0 {
		p.last = c.site.t.holdUps.begin(c, since)
		c.site.t.holdUps.end(p.last, now.Add(restTime))
	}
}

func (c *stream) checkPulse() {
	t, now := c.site.t, clock.BootNow()
	_, back, over := t.lastOutage()
	heeded := over && c.site.drawn() && (back == 0 || now.Sub(back) > 2*pulseEvery) // No keep-alive leaves in an outage.
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pulse
	if c.watch.timer == nil || c.wire.frozen.Load() { // The phone may be about to repeat its BYE on another connection.
		t.holdUps.end(p.last, now.Add(dialTimeout))
		return
	}
	info := c.wire.info()
	heard := p.hear(info, now)
	due := heard.Add(pulseEvery + pulseSlack + 2*time.Duration(info.Rtt)*time.Microsecond)
	if p.askedAt != 0 && heard.Add(pulseSlack) > p.askedAt {
		// The gaps between a peer's tries double. This bounds the wait for one that ignores OPTIONS.
		t.holdUps.end(p.last, heard.Add(heard.Sub(p.last.from)+pulseEvery))
		p.askedAt = 0
	}
	maps.DeleteFunc(p.calls, func(_ string, call pulsedCall) bool { return now.Sub(call.seenAt) > callMemory })
	switch {
	case p.askedAt != 0:
	case !p.wanted():
		if p.timer = nil; !c.state.Probing() {
			_ = c.wire.SetKeepAliveConfig(p.keepAlive())
		}
		return
	case now >= due && heeded:
		p.last, p.askedAt = t.holdUps.begin(c, p.unhindered), now
		c.askPeer()
	}
	p.timer.Reset(max(due.Sub(now), pulseSlack))
}

// askPeer is called with the lock held.
func (c *stream) askPeer() {
	id := rand.Text()[:12]
	options := sip.Lone{
		Method: sipgo.OPTIONS, Target: "sip:" + c.flow.Remote.String(), Transport: c.flow.Transport, SentBy: c.flow.Local, Branch: probeBranch + id,
		From: "sip:keepalive@" + c.flow.Local.String(), To: "sip:" + c.flow.Remote.String(), CallID: id, Seq: 1,
	}
	if c.state.Enqueue(connection.Message{Packet: sip.Packet{Flow: c.flow, Data: options.Bytes()}}) == connection.Overflowed {
		c.site.t.group.Go(c.close)
	}
	c.writer.start()
}
