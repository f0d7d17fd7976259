//go:build open

package secure

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
)

// See journal/bug-srtp-replay-of-a-talking-end.md.
func TestNothingOfATalkingEndCanBeReplayedAtAnHeir(t *testing.T) {
	end, r := phone(usual), heirOf(media.Position{})
	var last []byte
	for n := range 1000 {
		last = must(end.EncryptRTP(nil, timed(n), nil))
		r.RTP(nil, last)
	}
	if plain, _ := heirOf(r.Position()).RTP(nil, last); plain != nil {
		t.Error("accepted a replay")
	}
}

// See journal/bug-phones-srtp-music-waits-for-claim.md.
func TestAnHeirPlaysMusicBeforeItsCallIsClaimed(t *testing.T) {
	l := newLeg(t)
	for range 8 {
		l.hears(1, 10)
		l.report()
		l.move()
	}
	l.sender.Inherit(l.sending.Spares(l.holder-1, ident.Epoch(l.holder)))
	for n := range 10 {
		if l.now += 20 * time.Millisecond; l.sender.RTP(nil, audio(1, n), netip.AddrPort{}, l.now) != nil {
			return
		}
	}
	t.Error("no music came in 200 ms")
}
