package link

import (
	"crypto/cipher"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

func TestABundlePassesAMemberAndArrivesOnce(t *testing.T) {
	secret, ip := keys.NewSecret(), nettest.Loopback24(t).Addr().Next()
	member, server := ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}, ident.Endpoint{AddrPort: netip.AddrPortFrom(ip.Next(), 7400)}
	view := &cluster.View{Last: 2, Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, 2: {Incarnation: 2, Endpoint: server}}}
	go func() { _ = PassOn(t.Context(), member, secret, func() *cluster.View { return view }) }()
	to, err := Open(Peer{2, server.For(ident.MediaLink)}, 1, secret, func(uintptr) error { return nil })
	nettest.Must(t, err)
	defer to.Close()
	s, r := open(t, 1, secret).NewSender(func() bool { return true }), to.Receivers(nobodyFenced)[0]
	via, entry, seen := s.Through([]ident.Endpoint{member, member}, 2), someEntries(1, 172)[0], map[uint32]bool{}
	for deadline := time.Now().Add(time.Minute); len(seen) < 10; time.Sleep(time.Millisecond) {
		if entry.Call++; time.Now().After(deadline) {
			t.Fatalf("%d packets have arrived", len(seen))
		}
		s.SendVia(Peer{Incarnation: 2}, via, &entry)
		s.Flush()
		got, _ := r.Receive()
		for _, e := range got {
			if seen[e.Call] {
				t.Fatalf("packet %d came twice", e.Call)
			}
			seen[e.Call] = true
		}
	}
}

func TestAMemberPassesOnOnlyWhatALiveServerHasSealed(t *testing.T) {
	secret := keys.NewSecret()
	view := &cluster.View{Last: 3, Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, 2: {Incarnation: 2}}}
	member := senders{secret: secret, ciphers: map[ident.Incarnation]cipher.AEAD{}}
	for name, from := range map[string]*Link{"another cluster": open(t, 1, keys.NewSecret()), "a fenced server": open(t, 3, secret)} {
		if _, sound := member.receiverOf(bundles(t, from, 2, someEntries(1, 172))[0], view); sound {
			t.Errorf("it passes on a bundle from %s", name)
		}
	}
}
