package link

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
)

// The kernel begins to stamp datagrams a moment after it is first asked to, and may deliver one late, so this may take several tries.
func TestALateReaderTellsFreshBundlesFromOld(t *testing.T) {
	secret := keys.NewSecret()
	to, s := open(t, 2, secret), open(t, 1, secret).NewSender(func() bool { return true })
	bound, err := unix.Getsockname(to.in[0])
	nettest.Must(t, err)
	peer, r := Peer{2, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(bound.(*unix.SockaddrInet4).Port))}, to.Receivers(nobodyFenced)[0]
	send := func(count int) {
		for _, entry := range someEntries(count, 172) {
			s.Send(peer, &entry)
		}
		s.Flush()
		time.Sleep(5 * time.Millisecond)
	}
	for deadline := time.Now().Add(30 * time.Second); ; {
		send(20)
		between := time.Now()
		send(3)
		entries, _ := r.Receive()
		now := time.Now()
		old := r.Older(now.Sub(between), now)
		if len(entries) == 23 && old == 20 {
			return
		}
		if now.After(deadline) {
			t.Fatalf("%d of %d entries are old", old, len(entries))
		}
	}
}
