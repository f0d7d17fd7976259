package link

import (
	"bytes"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/media/engine"
)

func open(t testing.TB, self ident.Incarnation, secret keys.Secret) *Link {
	l, err := Open(Peer{self, netip.MustParseAddrPort("127.0.0.1:0")}, 2, secret, func(uintptr) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

// bundles returns what a link puts on the wire for the entries.
func bundles(t testing.TB, from *Link, to ident.Incarnation, entries []Entry) (wire [][]byte) {
	tap, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer tap.Close()
	s := from.NewSender(func() bool { return true })
	for i := range entries {
		s.Send(Peer{to, tap.LocalAddr().(*net.UDPAddr).AddrPort()}, &entries[i])
	}
	s.Flush()
	engine.SendTo(s.fd, []byte("end"), tap.LocalAddr().(*net.UDPAddr).AddrPort())
	_ = tap.SetReadDeadline(time.Now().Add(30 * time.Second))
	for {
		buffer := make([]byte, 1<<16)
		n, err := tap.Read(buffer)
		if err != nil {
			t.Fatal(err)
		}
		if string(buffer[:n]) == "end" {
			return wire
		}
		wire = append(wire, buffer[:n])
	}
}

func someEntries(count, size int) (entries []Entry) {
	for i := range count {
		entries = append(entries, Entry{
			Kind: Audio + Kind(i%2), To: netip.MustParseAddrPort("192.0.2.1:10000"), From: netip.MustParseAddrPort("192.0.2.2:10002"),
			Call: uint32(i), Epoch: 2, FromEpoch: 3, ToEpoch: 4, Data: bytes.Repeat([]byte("s"), size),
		})
	}
	return entries
}

func nobodyFenced(ident.Incarnation) bool { return false }

func TestBundlesFitTheMTUAndHideTheAudio(t *testing.T) {
	secret := keys.NewSecret()
	entries := slices.Concat(someEntries(1, MaxPacket), someEntries(18, 172), someEntries(2, MaxPacket), someEntries(1, 172))
	wire := bundles(t, open(t, 1, secret), 2, append(someEntries(1, MaxPacket+1), entries...))
	r := open(t, 2, secret).Receivers(nobodyFenced)[0]
	var got []Entry
	for _, b := range wire {
		if len(b) > 1300-28 && len(b) != engine.MaxPayload || bytes.Contains(b, []byte("ssssssss")) {
			t.Errorf("a bundle of %d bytes: %q", len(b), b)
		}
		got = appendEntries(got, r.unseal(b))
	}
	if len(wire) != 7 || !reflect.DeepEqual(got, entries) {
		t.Errorf("%d bundles held %v", len(wire), got)
	}
}

func TestTrainsArriveWholeAndInOrder(t *testing.T) {
	secret := keys.NewSecret()
	to, s := open(t, 2, secret), open(t, 1, secret).NewSender(func() bool { return true })
	bound, err := unix.Getsockname(to.in[0])
	if err != nil {
		t.Fatal(err)
	}
	peer, r := Peer{2, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(bound.(*unix.SockaddrInet4).Port))}, to.Receivers(nobodyFenced)[0]
	for _, count := range []int{1, 6, 7, 6 * maxTrain, 6*maxTrain + 1, 300} {
		entries := someEntries(count, 172)
		for i := range entries {
			s.Send(peer, &entries[i])
		}
		s.Flush()
		for deadline := time.Now().Add(30 * time.Second); len(entries) > 0; time.Sleep(time.Millisecond) {
			got, _ := r.Receive()
			if time.Now().After(deadline) || len(got) > len(entries) || len(got) > 0 && !reflect.DeepEqual(got, entries[:len(got)]) {
				t.Fatalf("of %d entries, %d are left and came as %v", count, len(entries), got)
			}
			entries = entries[len(got):]
		}
	}
}

func TestRefusals(t *testing.T) {
	secret := keys.NewSecret()
	from, entries := open(t, 1, secret), someEntries(8, 172)
	lanes := open(t, 2, secret).Receivers(func(sender ident.Incarnation) bool { return sender == 3 })
	r := lanes[0]
	good := bundles(t, from, 2, entries)
	refused := map[string][]byte{
		"another cluster's":         bundles(t, open(t, 1, keys.NewSecret()), 2, entries)[0],
		"a fenced sender's":         bundles(t, open(t, 3, secret), 2, entries)[0],
		"an earlier incarnation's":  bundles(t, from, 4, entries)[0],
		"one with its end cut off":  good[0][:len(good[0])-1],
		"one shorter than a header": good[0][:5],
	}
	for name, b := range refused {
		if r.unseal(slices.Clone(b)) != nil {
			t.Errorf("accepted %s bundle", name)
		}
	}
	for i := range good[1] {
		changed := slices.Clone(good[1])
		if changed[i] ^= 1; r.unseal(changed) != nil {
			t.Fatalf("accepted a bundle with byte %d changed", i)
		}
	}
	for _, b := range slices.Backward(good) {
		if r.unseal(slices.Clone(b)) == nil || lanes[1].unseal(b) != nil {
			t.Error("a reordered bundle must be accepted exactly once")
		}
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(someEntries(1, 20)[0].appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again []byte
		for _, e := range appendEntries(nil, data) {
			again = e.appendTo(again)
		}
		if !bytes.HasPrefix(data, again) {
			t.Errorf("%x was read as %x", data, again)
		}
	})
}
