package node

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestTheHeapsRoomLeavesOutTheDirectory(t *testing.T) {
	const busy, calm = 1000, 10
	for _, c := range []struct {
		liveMiB, directoryMiB, allocatedMiB int
		member                              bool
		wantMiB                             int
	}{
		{200, 0, busy, false, 200},
		{200, 0, 100, false, 100},
		{200, 0, calm, false, 48},
		{140, 70, busy, false, 70},
		{80, 70, busy, false, 48},
		{20, 70, busy, false, 48}, // It was loaded since the last collection.
		{150, 7, calm, true, 384},
		{2000, 70, calm, true, 1930},
	} {
		h, collector := heap{live: c.liveMiB << 20, directory: c.directoryMiB << 20, allocated: c.allocatedMiB << 20}, collector{member: c.member}
		collector.adjust(h, true)
		if room, limit := collector.room(h), collector.percent*h.live/100; room != c.wantMiB<<20 || limit < room+reserve || limit > (room+reserve)*3/2 {
			t.Errorf("%+v gave a room of %d MiB and a limit of %d", c, room>>20, limit>>20)
		}
	}
}

func TestNoCollectionStartsSoonAfterAFenceOrAMove(t *testing.T) {
	ip, now := netip.MustParseAddr("192.0.2.1"), time.Now()
	view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{1: {}}, Addresses: map[netip.Addr]cluster.Address{ip: {Epoch: 1}}}
	var c collector
	collects := func(at time.Time) bool { return c.isDue(heap{garbage: serverHeadroom + 1}, c.isCalm(view, at)) }
	for _, change := range []func(){
		func() { view.Servers[1] = cluster.Server{Fenced: true} },
		func() { view.Addresses[ip] = cluster.Address{Epoch: 2} },
	} {
		if now = now.Add(2 * putOff); !collects(now) {
			t.Error("it is put off without a change")
		}
		if change(); collects(now) || collects(now.Add(putOff-1)) {
			t.Error("it is not put off")
		}
	}
}

// In a rolling restart, a node that has just started may see no calm for minutes.
func TestAHeapThatGrowsWithoutCalmStaysBounded(t *testing.T) {
	var c collector
	c.adjust(heap{live: 10 << 20}, true)
	grown := heap{live: 200 << 20}
	if c.adjust(grown, false); c.percent*grown.live/100 > (serverHeadroom+reserve)*3/2 {
		t.Errorf("it may grow by %d%%", c.percent)
	}
}

// A site's drain, and its addresses' way home, move one in every second for half a minute.
func TestPlannedMovesPutNoCollectionOff(t *testing.T) {
	ip := netip.MustParseAddr("192.0.2.1")
	view := &cluster.View{Addresses: map[netip.Addr]cluster.Address{ip: {Epoch: 2}}}
	var c collector
	c.isCalm(view, time.Now().Add(-2*putOff))
	for epoch := range ident.Epoch(3) {
		if view.Addresses[ip] = (cluster.Address{Epoch: 3 + epoch, Planned: true}); !c.isCalm(view, time.Now()) {
			t.Errorf("move %d puts it off", epoch+1)
		}
	}
}

func TestACollectionThatIsPutOffComesBeforeTheRuntimesOwn(t *testing.T) {
	const runtimesTrigger = 0.7 // The least share of its limit at which the runtime begins.
	var c collector
	h := heap{live: 120 << 20}
	c.adjust(h, true)
	if h.garbage = int(runtimesTrigger * float64(c.percent*h.live/100)); !c.isDue(h, false) {
		t.Errorf("none is due with %d MiB of garbage", h.garbage>>20)
	}
}
