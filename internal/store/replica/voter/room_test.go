package voter

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"stayline/internal/base/nettest"
	"stayline/internal/store/replica/wire"
)

func TestOrdinaryBatchesGetWhatTheBestMajorityOfLinksCanSendSoon(t *testing.T) {
	var (
		near    = wire.Flow{Trip: time.Millisecond, PerSecond: 1e9}
		cold    = wire.Flow{Trip: 50 * time.Millisecond, PerSecond: 700_000}
		warm    = wire.Flow{Trip: 70 * time.Millisecond, PerSecond: 100e6}
		clogged = wire.Flow{Trip: 50 * time.Millisecond, PerSecond: 10e6, Unsent: 150_000}
	)
	for name, c := range map[string]struct {
		links []wire.Flow
		sync  time.Duration
		room  int
		trip  time.Duration
	}{
		"no majority yet":     {[]wire.Flow{near}, 0, 0, 0},
		"a cold link":         {[]wire.Flow{cold, near}, 0, leastRoom, cold.Trip},
		"a clogged link":      {[]wire.Flow{near, clogged}, 0, 0, clogged.Trip},
		"one that is spare":   {[]wire.Flow{clogged, warm, near}, 0, 1_500_000, clogged.Trip},
		"a disk that is slow": {[]wire.Flow{warm, near}, 85 * time.Millisecond, 10_000_000, warm.Trip},
	} {
		if f := (flows{c.links, 2}); f.room(c.sync) != c.room || f.trip() != c.trip {
			t.Errorf("with %s there is room for %d bytes, and a trip of %v", name, f.room(c.sync), f.trip())
		}
	}
}

func TestAFencePassesTheBatchesThatALinkHasNoRoomFor(t *testing.T) {
	const size = 10 << 10
	v, _ := loneLeader(t)
	var p proposals
	for range 100 {
		p.add(request{ctx: t.Context(), data: make([]byte, size)}, false)
	}
	nettest.Must(t, v.whileLeading(v.Status().Term, func(node *raft.RawNode) {
		p.admit(node, func(bool) int { return leastRoom }, 0)
		p.add(request{ctx: t.Context(), data: []byte("fence")}, true)
		p.admit(node, func(bool) int { return 0 }, 0)
	}))
	if n := len(p.admitted); n != 3 || string(p.admitted[n-1].data) != "fence" {
		t.Errorf("%d batches went into the log", n)
	}
}

func TestAFarLinkIsWarmedUntilItShowsItsLimit(t *testing.T) {
	const trip = 50 * time.Millisecond
	for name, c := range map[string]struct {
		after func(round int) wire.Flow
		last  int
	}{
		"wide": {func(int) wire.Flow { return wire.Flow{Trip: trip} }, lastPadding},
		"near": {func(int) wire.Flow { return wire.Flow{Trip: time.Millisecond} }, 0},
		"late": {func(round int) wire.Flow { return wire.Flow{Trip: trip, Unacked: round / (64 << 10)} }, 64 << 10},
		"queued": {func(round int) wire.Flow {
			return wire.Flow{Trip: trip, Queueing: time.Duration(round/(512<<10)) * trip}
		}, 512 << 10},
	} {
		w, last := newWarming(), 0
		for w.timer.Stop() {
			if padding := w.next(c.after(last)); padding != nil {
				if last = len(padding.Context); padding.GetTo() != 0 {
					t.Fatal("the padding is for a member")
				}
			}
		}
		if w.putOff(); last != c.last || w.timer.Stop() {
			t.Errorf("on a link that is %s the last round had %d bytes, or another is to come", name, last)
		}
	}
}
