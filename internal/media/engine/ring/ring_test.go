package ring

import (
	"context"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/media/engine"
)

// A restarted server's ends are sending to it all the while that its engine starts.
func TestFramesThatArriveDuringTheStartAreReceivedOnce(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	stop := speak(t, far, near, anchor)
	e := start(t, "near", 8, anchor)
	stop()
	copies := map[uint32]int{}
	for _, number := range received(e) {
		copies[number]++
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

func TestAFrameThatDidNotLeaveNeverLeavesLater(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	out, in := start(t, "near", 1, anchor).outlets[0], start(t, "far", 1, anchor)
	const fits, tooLong = 4, 400
	if err := netlink.LinkSetMTU(far, 200); err != nil {
		t.Fatal(err)
	}
	number := uint32(0)
	send := func(allowed bool, want int, sizes ...int) {
		t.Helper()
		var frames [][]byte
		var numbers []uint32
		for _, size := range sizes {
			number++
			frames, numbers = append(frames, numbered(near, far, anchor, number, size)), append(numbers, number)
		}
		sent := out.send(frames, func() bool { return allowed })
		if got := received(in); sent != want || !slices.Equal(got, numbers[:want]) {
			t.Fatalf("of %v, %d were sent and %v arrived; want the first %d", numbers, sent, got, want)
		}
	}
	for range 400 { // Several times round the ring.
		send(false, 0, fits, fits, fits)
		send(true, 1, fits)
		send(true, 2, fits, fits, tooLong, fits, fits)
		send(true, 0, tooLong, fits)
		send(true, 2, fits, fits)
	}
}

func TestOnlyAudioWakesALane(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	e := start(t, "near", 1, anchor)
	wakes := func(port uint16, within time.Duration) bool {
		defer speak(t, far, near, netip.AddrPortFrom(anchor.Addr(), port))()
		for {
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(e.lanes[0].fd), Events: unix.POLLIN}}, int(within.Milliseconds())); err == nil {
				return n > 0
			}
		}
	}
	if wakes(anchor.Port()-1, 50*time.Millisecond) || wakes(anchor.Port()+2, 50*time.Millisecond) || !wakes(anchor.Port()+1, time.Minute) {
		t.Error("the ring does not take just the audio ports")
	}
}

// Linux 6.1 ignores PACKET_FANOUT_FLAG_IGNORE_OUTGOING, as a socket outside the lanes' group does everywhere.
func TestALaneTakesNoFrameThatLeaves(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	anchor := netip.MustParseAddrPort("198.18.0.11:20000")
	e := start(t, "near", 1, anchor)
	alone, err := newLane(e)
	nettest.Must(t, err)
	defer alone.close()
	nettest.Must(t, alone.attach(unix.PACKET_RX_RING))
	if sent := e.outlets[0].send([][]byte{numbered(near, far, anchor, 1, 4)}, func() bool { return true }); sent != 1 {
		t.Fatal("the frame did not leave")
	}
	for _, l := range []*lane{e.lanes[0], alone} {
		if _, empty := l.Receive(); !empty {
			t.Errorf("the frame took a slot; in the group: %v", l != alone)
		}
	}
}

func start(t *testing.T, link string, lanes int, anchor netip.AddrPort) *Engine {
	e, err := New(Config{
		Interface: link, FirstPort: anchor.Port(), LastPort: anchor.Port() + 1, Lanes: lanes,
		Mark: func(uintptr) error { return nil }, Log: slog.Default(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Close)
	if err := e.Hold(anchor.Addr()); err != nil {
		t.Fatal(err)
	}
	return e
}

// numbered returns a frame whose payload starts with the number.
func numbered(from, to netlink.Link, anchor netip.AddrPort, number uint32, size int) []byte {
	frame := slices.Concat(to.Attrs().HardwareAddr, from.Attrs().HardwareAddr, binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP), make([]byte, headersSize+size))
	data := append(binary.BigEndian.AppendUint32(nil, number), make([]byte, size-4)...)
	build(frame[ethernetSize:], &engine.Packet{Local: netip.MustParseAddrPort("198.18.0.2:4000"), Remote: anchor, Data: data})
	return frame
}

// received returns the numbers of the packets that wait.
func received(e *Engine) (numbers []uint32) {
	for _, lane := range e.Lanes() {
		for drained := false; !drained; {
			var packets []engine.Packet
			packets, drained = lane.Receive()
			for _, p := range packets {
				numbers = append(numbers, binary.BigEndian.Uint32(p.Data))
			}
		}
	}
	return numbers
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
		for number, last := uint32(0), false; !last; number++ {
			last = ctx.Err() != nil
			frame := numbered(from, to, anchor, number, 4)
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
