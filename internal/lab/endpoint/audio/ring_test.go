package audio

import (
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/trace"
)

// TestEnginesTalkThroughRings has a stream on every port at each end of a wire, half of them with SRTP.
func TestEnginesTalkThroughRings(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	links := [2]netlink.Link{near, far}
	addresses := [2]netip.Addr{netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("100.65.0.1")}
	var streams [2][PortsPerAddress]*Stream
	for side, link := range links {
		nettest.Must(t, netlink.NeighSet(&netlink.Neigh{
			LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: addresses[1-side].AsSlice(), HardwareAddr: links[1-side].Attrs().HardwareAddr,
		}))
		engine, err := Start(Config{Streams: 2 * streamsPerLane, Interface: link.Attrs().Name, Network: netip.PrefixFrom(addresses[side], 16), Log: func(trace.Event) {}})
		nettest.Must(t, err)
		defer engine.Close()
		host := NewHost(addresses[side])
		for i := range PortsPerAddress {
			streams[side][i], err = engine.Open(host, Owner{End: trace.EndID(2*i + side), Habits: Habits{StrictSource: true}})
			nettest.Must(t, err)
		}
	}
	for i := range PortsPerAddress {
		a, b := streams[0][i], streams[1][(i+1)%PortsPerAddress]
		Introduce(a, b)
		var key []byte
		if i%2 == 0 {
			key = make([]byte, KeyBytes)
		}
		nettest.Must(t, a.Negotiate(Session{Remote: b.Local(), Send: true, Receive: true, SendKey: key, ReceiveKey: key}))
		nettest.Must(t, b.Negotiate(Session{Remote: a.Local(), Send: true, Receive: true, SendKey: key, ReceiveKey: key}))
	}
	deadline := time.Now().Add(30 * time.Second)
	for _, s := range append(streams[0][:], streams[1][:]...) {
		for s.Counts().Accepted < 20 && time.Now().Before(deadline) {
			time.Sleep(PacketTime)
		}
		if counts := s.Counts(); counts.Accepted < 20 || counts.Duplicate+counts.WrongCall+counts.Music > 0 {
			t.Errorf("%v heard %+v", s.Local(), counts)
		}
	}
}
