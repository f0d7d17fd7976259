//go:build open

package relay

import (
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
)

// See journal/bug-audio-waits-for-arp.md.
func TestAudioThatWaitedForARPIsDropped(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	w := newWired(t, &testGate{})
	a, b := w.call(t)
	relay := &netlink.Neigh{LinkIndex: w.farLink.Attrs().Index, IP: w.ip.AsSlice(), HardwareAddr: w.nearLink.Attrs().HardwareAddr, State: netlink.NUD_PERMANENT}
	router := &netlink.Neigh{LinkIndex: w.nearLink.Attrs().Index, IP: neighbourIP.AsSlice(), HardwareAddr: w.farLink.Attrs().HardwareAddr, State: netlink.NUD_REACHABLE}
	check(t, netlink.LinkSetARPOff(w.farLink))
	check(t, netlink.NeighSet(relay))
	for range 10 { // On a busy machine the relay itself may drop a packet, or the kernel give up.
		a.speak()
		time.Sleep(500 * time.Millisecond)
		check(t, w.near.NeighSet(router))
		if got, _ := b.receive(100 * time.Millisecond); got != nil {
			t.Fatal("a packet left after 0.5 s")
		}
		check(t, w.near.NeighDel(router))
	}
}
