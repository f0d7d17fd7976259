package relay

import (
	"log/slog"
	"testing"

	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/stream"
)

func TestAnAnchorThatPanicsSparesTheOthers(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server(func(c *Config) { c.Log = slog.New(slog.DiscardHandler) })
	key, _ := newKey()
	phone, carrier := s.call(x, x, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: key, LocalKey: key}
	})
	broken := x.anchors.Get(phone.spec.Anchor)
	broken.mu.Lock()
	broken.srtp.out.Stream = stream.Stream{} // Without its Names it panics at each packet.
	broken.mu.Unlock()
	carrier.misses(phone)
	phone.spec.Music.On = true
	phone.install()
	phone.hearsNothing()
	a, b := s.call(x, x)
	a.reaches(b)
}

func TestAPacketAllocatesNothing(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	key, _ := newKey()
	_, carrier := s.call(x, x, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: key, LocalKey: key}
	})
	const count = 1000
	packets := make([][]byte, count+1)
	for i := range packets {
		packets[i] = carrier.next()
	}
	w, e, parked := newWorker(x.Relay), new(link.Entry), new(lot)
	w.begin()
	allocations := testing.AllocsPerRun(count, func() {
		*e, packets = link.Entry{Kind: link.Arrival, From: carrier.at(), To: carrier.spec.Anchor, Data: packets[0]}, packets[1:]
		w.step(e, parked)
	})
	if allocations > 0 || w.sent != count+1 {
		t.Errorf("%d packets were sent, with %v allocations each", w.sent, allocations)
	}
}
