package udp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/trace"
)

func TestRingTakesOnlyItsOwnSoundDatagrams(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	config := RingConfig{Interface: "far", Network: netip.MustParsePrefix("100.64.0.0/16"), FirstPort: 100, LastPort: 102, Packets: 100}
	before, after := config, config
	before.Network, after.Network = netip.MustParsePrefix("100.66.0.0/24"), netip.MustParsePrefix("100.65.0.0/16")
	sockets, err := RingSockets(before, config, after)
	nettest.Must(t, err)
	defer sockets[0].Close()
	defer sockets[2].Close()
	ring, err := MapRing(sockets[1], config)
	nettest.Must(t, err)
	defer ring.Close()
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
	nettest.Must(t, err)
	defer unix.Close(fd)
	from := netip.MustParseAddrPort("198.18.0.9:4000")
	send := func(text, to string, spoil func(frame []byte)) {
		frame := make([]byte, 100)
		startFrame(frame, near.Attrs().HardwareAddr, far.Attrs().HardwareAddr)
		frame = frame[:finishFrame(frame, []byte(text), from, netip.MustParseAddrPort(to))]
		spoil(frame)
		nettest.Must(t, unix.Sendto(fd, frame, 0, &unix.SockaddrLinklayer{Ifindex: near.Attrs().Index}))
	}
	intact := func([]byte) {}
	withChecksum := func(sum uint16) func([]byte) {
		return func(frame []byte) { binary.BigEndian.PutUint16(frame[udpAt+6:], sum) }
	}
	start := trace.At(time.Now())
	var got []string
	readUntil := func(done func() bool) {
		for deadline := time.Now().Add(10 * time.Second); !done(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("got only %q", got)
			}
			ring.Read(8, func(p Packet, port uint16) {
				if p.From != from || p.At < start {
					t.Errorf("got %+v", p)
				}
				got = append(got, string(p.Data)+" "+netip.AddrPortFrom(p.To, port).String())
			})
		}
	}

	send("another network", "100.65.0.1:100", intact)
	send("port below", "100.64.0.1:99", intact)
	send("port above", "100.64.0.1:103", intact)
	send("another machine", "100.64.0.1:100", func(frame []byte) { frame[5]++ })
	send("bad IP checksum", "100.64.0.1:100", func(frame []byte) { frame[ipAt+10]++ })
	send("too long", "100.64.0.1:100", func(frame []byte) { frame[udpAt+5]++ })
	send("odd", "100.64.0.1:100", withChecksum(0x1234))
	send("odd", "100.64.0.1:100", withChecksum(0xf212))
	send("even", "100.64.255.1:102", intact)
	readUntil(func() bool { return len(got) >= 2 })
	if slices.Sort(got); !slices.Equal(got, []string{"even 100.64.255.1:102", "odd 100.64.0.1:100"}) {
		t.Errorf("got %q", got)
	}

	const flood = 3 * (blockBytes / smallCell)
	got = nil
	for range flood {
		send("flood", "100.64.0.1:100", intact)
	}
	readUntil(func() bool { return len(got)+int(ring.Drops()) == flood })
	if len(got) < 100 || ring.Drops() == 0 {
		t.Errorf("%d came and %d were dropped", len(got), ring.Drops())
	}
}
