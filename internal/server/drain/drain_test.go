package drain

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/server/holder"
	"stayline/internal/server/part/parttest"
)

// load is a server's calls and addresses. Calls leave as soon as they are offered, but for those that wait for an end.
type load struct {
	calls, waiting, moves int
	left                  holder.Left
}

func (l *load) LastLeft() holder.Left { return l.left }

func (l *load) HandOver(n int)     { l.calls = max(l.waiting, l.calls-n) }
func (l *load) AwaitsEnds() bool   { return l.calls > 0 && l.calls == l.waiting }
func (l *load) Empty() bool        { return l.calls == 0 }
func (*load) Lull(netip.Addr) bool { return true }

func (l *load) MoveOne(_ func(cluster.Address) ident.Incarnation, ready func(netip.Addr) bool) bool {
	if !ready(netip.Addr{}) {
		return false
	}
	l.moves++
	return true
}

func draining(servers ident.Incarnation, l *load) *Drain {
	view := parttest.View(servers)
	view.Servers[1] = cluster.Server{Incarnation: 1, Draining: true}
	return New(parttest.Env(looptest.New(), view, 1, parttest.Dead), l, l)
}

func TestCallsLeaveInBatchesAndBeforeAnyAddress(t *testing.T) {
	l := &load{calls: 2*batch + 1}
	d := draining(2, l)
	for range 3 {
		if d.Begin() {
			t.Fatalf("it is done with %d calls left", l.calls)
		}
		d.Step()
	}
	if l.calls > 0 || l.moves > 0 {
		t.Fatalf("%d calls are left, and %d addresses have moved", l.calls, l.moves)
	}
	if d.Step(); l.moves != 1 {
		t.Errorf("%d addresses have moved", l.moves)
	}
}

func TestTheLastServerKeepsItsCalls(t *testing.T) {
	l := &load{calls: 1}
	d := draining(1, l)
	if d.Step(); !d.Begin() || l.calls != 1 {
		t.Errorf("it has %d calls, or waits for an heir", l.calls)
	}
}

func TestTheAddressesOfAServerThatIsCutOffWaitForNoCall(t *testing.T) {
	l := &load{calls: 100 * batch}
	d := draining(2, l)
	d.View.Servers[1] = cluster.Server{Incarnation: 1, Draining: true, Standing: cluster.Unanswered}
	if d.Step(); l.moves != 1 {
		t.Errorf("%d addresses have moved", l.moves)
	}
}

func TestADrainGivesAnUnfitServerTimeToEndItsRest(t *testing.T) {
	d := draining(2, &load{calls: 1})
	d.View.Servers[2] = cluster.Server{Incarnation: 2, Standing: cluster.Unfit}
	if d.Begin() {
		t.Error("it did not wait")
	}
	if d.Loop.(*looptest.Loop).Advance(wakeTime); !d.Begin() {
		t.Error("it goes on waiting")
	}
}

func TestAddressesDoNotWaitForACallThatWaitsForItsEnd(t *testing.T) {
	l := &load{calls: batch + 2, waiting: 1}
	d := draining(2, l)
	if d.Step(); l.moves > 0 {
		t.Fatal("an address has moved ahead of a call that can leave")
	}
	if d.Step(); l.moves != 1 || d.Begin() {
		t.Errorf("%d addresses have moved, or the drain is done with a call left", l.moves)
	}
}

// siteInDrain has so many of its first servers draining, each with four addresses.
func siteInDrain(givers, heirs ident.Incarnation, l *load) *Drain {
	d := draining(givers+heirs, l)
	d.View.Addresses = map[netip.Addr]cluster.Address{}
	for inc := ident.Incarnation(1); inc <= givers; inc++ {
		d.View.Servers[inc] = cluster.Server{Incarnation: inc, Draining: true}
		for i := range byte(4) {
			ip := netip.AddrFrom4([4]byte{10, 0, byte(inc), i})
			d.View.Addresses[ip] = cluster.Address{IP: ip, Holder: inc}
		}
	}
	return d
}

func TestAnAddressWaitsUntilTheHeirsHaveAdoptedTheLast(t *testing.T) {
	for _, c := range []struct {
		givers, heirs  ident.Incarnation
		connections    int
		standing       cluster.Standing
		drained, rests time.Duration
	}{
		{givers: 5, heirs: 4, connections: 1000, rests: 1250 * time.Millisecond},
		{givers: 1, heirs: 10, connections: 1000, rests: 100 * time.Millisecond},
		{givers: 5, heirs: 4},
		{givers: 5, heirs: 1, connections: 5000, drained: pacedTime - 2*time.Second, rests: 500 * time.Millisecond},
		{givers: 5, heirs: 4, connections: 1000, drained: pacedTime},
		{givers: 5, heirs: 4, connections: 1000, standing: cluster.Unanswered},
	} {
		l := &load{}
		d := siteInDrain(c.givers, c.heirs, l)
		d.View.Servers[1] = cluster.Server{Incarnation: 1, Draining: true, Standing: c.standing}
		clock := d.Loop.(*looptest.Loop)
		d.Step()
		clock.Advance(c.drained)
		l.left, l.moves = holder.Left{At: d.Now(), Connections: c.connections}, 0
		for d.Step(); l.moves == 0 && d.Now().Sub(l.left.At) < time.Minute; d.Step() {
			clock.Advance(StepEvery)
		}
		if rested := d.Now().Sub(l.left.At); rested != c.rests {
			t.Errorf("%+v rested for %v", c, rested)
		}
	}
}
