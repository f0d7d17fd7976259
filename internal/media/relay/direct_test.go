package relay

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

func (e *end) name(at netip.AddrPort) {
	e.spec.Remote, e.spec.RemoteRTCP, e.spec.Direct = at, above(at), true
	e.install()
}

// isHeardBy is reaches for audio whose header may be rewritten on the way.
func (e *end) isHeardBy(other *end) {
	e.t.Helper()
	first := e.next()[packet.HeaderSize:]
	eventually(e.t, "audio", func() bool {
		e.speak()
		got, _ := other.receive(hush)
		return got != nil && bytes.Compare(got[packet.HeaderSize:], first) > 0 && bytes.HasPrefix(got[packet.HeaderSize:], first[:100])
	})
}

func TestAnchorsThatNameEachOtherCarryTheirCallsAudio(t *testing.T) {
	t.Parallel()
	for _, encrypted := range []bool{false, true} {
		s := newSite(t)
		x, y := s.server(), s.server()
		caller, first := s.call(x, x)
		second, agent := s.call(y, y)
		if encrypted {
			one, _ := newKey()
			other, _ := newKey()
			first.spec.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", LocalKey: one, RemoteKey: other}
			second.spec.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", LocalKey: other, RemoteKey: one}
		}
		first.name(second.spec.Anchor)
		caller.misses(agent)
		second.name(first.spec.Anchor)
		first.speak() // The feature server's last packets.
		second.speak()
		caller.isHeardBy(agent)
		agent.isHeardBy(caller)

		y.Close()
		s.change(fence(y))
		s.change(move(y.ip, x, false))
		second.reopenAt(x)
		agent.reopenAt(x)
		caller.isHeardBy(agent)
		agent.isHeardBy(caller)
	}
}

func TestAnAnchorTakesNothingFromOneThatItDoesNotName(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server()
	stranger, aimed := s.call(x, x)
	victim, listener := s.call(x, x)
	victim.name(netip.AddrPortFrom(x.ip, 9000)) // A phone whose private address is also ours.
	aimed.name(victim.spec.Anchor)
	stranger.misses(listener)

	service := port{t, must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(victim.spec.Remote)))}
	defer service.Close()
	listener.speak()
	victim.reaches(listener)
	listener.reaches(victim)
	service.hearsNothing()
	stranger.hearsNothing()
}

func TestAPacketInARingOfAnchorsIsDropped(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	a.name(b.spec.Anchor)
	b.name(a.spec.Anchor)
	counts(t, toOwnPort, func() { a.speak() })
	c, d := s.call(x, x)
	c.reaches(d)
}
