package ring

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
	"stayline/internal/nettest"
)

// A restarted server's ends are sending to it all the while that its engine starts.
func TestFramesThatArriveDuringTheStartAreReceivedOnce(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	stop := speak(t, far, near, anchor)
	e, err := New(Config{
		Interface: "near", FirstPort: anchor.Port(), LastPort: anchor.Port() + 1, Lanes: 8,
		Mark: func(uintptr) error { return nil }, Log: slog.Default(),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer e.Close()
	stop()
	if err := e.Hold(anchor.Addr()); err != nil {
		t.Fatal(err)
	}
	copies := map[uint32]int{}
	for _, lane := range e.Lanes() {
		for drained := false; !drained; {
			var packets []engine.Packet
			packets, drained = lane.Receive()
			for _, p := range packets {
				copies[binary.BigEndian.Uint32(p.Data)]++
			}
		}
	}
	if len(copies) == 0 {
		t.Fatal("nothing was received")
	}
	for number, count := range copies {
		if count > 1 {
			t.Fatalf("packet %d was received %d times", number, count)
		}
	}
}

// speak sends numbered packets over a wire without a pause, and one more when it is stopped.
func speak(t *testing.T, from, to netlink.Link, anchor netip.AddrPort) (stop func()) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unix.Close(fd) })
	ctx, cancel := context.WithCancel(t.Context())
	var speaking sync.WaitGroup
	speaking.Go(func() {
		header := slices.Concat(to.Attrs().HardwareAddr, from.Attrs().HardwareAddr, binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
		frame := slices.Concat(header, make([]byte, headersSize+4))
		for number, last := uint32(0), false; !last; number++ {
			last = ctx.Err() != nil
			build(frame[ethernetSize:], &engine.Packet{
				Local: netip.MustParseAddrPort("198.18.0.2:4000"), Remote: anchor, Data: binary.BigEndian.AppendUint32(nil, number),
			})
			finish(frame[ethernetSize:])
			if err := unix.Sendto(fd, frame, 0, &unix.SockaddrLinklayer{Ifindex: from.Attrs().Index}); err != nil {
				t.Error(err)
				return
			}
		}
	})
	stop = func() {
		cancel()
		speaking.Wait()
	}
	t.Cleanup(stop)
	return stop
}
