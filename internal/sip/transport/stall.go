package transport

import (
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/inet"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
)

const (
	// Each hint undoes one doubling of the peer's timer, which has at most 15.
	hints     = 16
	hintEvery = 20 * time.Millisecond
	// carrierStall is how long a carrier's held-back bytes are waited for. A reset loses them, but a carrier reconnects at once.
	carrierStall = 5 * time.Second
)

// stall follows a connection whose peer holds back all that it sends, since the bytes after those read were lost in an outage.
// A phone's is kept, since that ends within longestBackOff, and some phones take longer to reconnect.
func stall(c *stream, read uint32) {
	hasten(c, read)
	c.decide(true)
	if c.isCarriers() && ask(c, (*connection.Machine).Standing) != connection.Bound { // A phone may share a carrier's address.
		time.AfterFunc(carrierStall, func() {
			if c.stalled() && c.site.open() {
				c.resetForGap()
			}
		})
	}
}

func (c *stream) stalled() bool { return ask(c, (*connection.Machine).Stalled) }

// backsOff reports whether a stalled peer's next try may be still to come.
func (c *stream) backsOff() bool {
	return c.stalled() && time.Duration(c.wire.info().Last_data_recv)*time.Millisecond < longestBackOff+messageTimeout
}

// aroundStall returns the stream for a packet whose own is stalled, so that no response can come. A new call dials anew.
// A call that is up is told, or it would clear the end for its silence.
func (s *site) aroundStall(c *stream, message connection.Message) *stream {
	label := message.Label
	probes := label.Requests(sipgo.INVITE) || label.Requests(sipgo.UPDATE) || label.Requests(sipgo.OPTIONS)
	switch {
	case label.OpensCall() && message.Dial != "":
		c.resetForGap()
		return s.streamFor(message)
	case probes && label.InDialog && message.Dial == "" && s.t.cfg.OnFlowFailed != nil:
		s.t.cfg.OnFlowFailed(message.Packet)
	}
	return c
}

// hasten has a peer that is backing off repeat at once the lost bytes that follow those read. No segment can ask
// for that. But an ICMP message can tell it that they were lost to an outage, and not to congestion (RFC 6069).
// To a TCP that lacks this, it is a soft error (RFC 1122 §4.2.3.9).
func hasten(c *stream, read uint32) {
	start := c.wire.start
	hint := unreachable(start.Local, start.Remote, start.Next.Receive+read)
	for range hints {
		if !c.isOpen() || c.wire.read.Load() != read || !c.site.open() {
			return
		}
		c.site.t.resets.send(start.Remote.Addr(), hint)
		clock.Pause(c.site.ctx, hintEvery)
	}
}

// hastenAhead is hasten for a peer that lacks its last ACK, and comes before the socket that would send that. Linux takes
// no more hints once an ACK has covered anything new, and yet keeps its long timer if that is only part of a segment.
func (a *arrival) hastenAhead(s *site) {
	const slowTakeover = 6 * takeoverTime // A needless hint does no harm.
	if now := clock.BootNow(); s.wasHanded(a) || s.t.unservedSince(now, now.Add(-a.Quiet-time.Since(a.since)), slowTakeover) == 0 {
		return
	}
	for _, offset := range a.Earlier {
		hint := unreachable(a.TCP.Local, a.TCP.Remote, offset)
		for i := 0; i < hints && s.open(); i++ {
			s.t.resets.send(a.TCP.Remote.Addr(), hint)
		}
		a.notBefore = time.Now().Add(hintEvery)
	}
}

// unreachable returns an IP packet which says that the peer's segment at an offset found no way to us (RFC 792, RFC 4443 §3.1).
func unreachable(local, peer netip.AddrPort, offset uint32) []byte {
	lost := straySegment(sip.Flow{Local: peer, Remote: local}, sip.Sequence{Send: offset + behind}, flagACK)
	protocol, message := byte(unix.IPPROTO_ICMP), []byte{3, 1, 7: 0} // Host unreachable.
	if peer.Addr().Is6() {
		protocol, message = unix.IPPROTO_ICMPV6, []byte{1, 0, 7: 0} // No route.
	}
	return inet.Header{From: local.Addr(), To: peer.Addr(), Protocol: protocol, HopLimit: hopLimit}.Packet(append(message, lost...))
}
