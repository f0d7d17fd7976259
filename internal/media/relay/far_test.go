package relay

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/packet"
)

const (
	packetTime = 20 * time.Millisecond
	// crossing is the way from one site to the other.
	crossing = 2 * packetTime
)

// farSites has two servers in each of two sites. A call's anchors are at the first two, and about to move to the others.
type farSites struct {
	*site
	old, heirs [2]*server
	a, b       *end
	// entrance is where the network delivers a's packets, since that can lag behind the holder.
	entrance *server
	lane     lane
	// transits has the time that each packet of a took to reach b.
	transits []time.Duration
	heard    []uint16
	spoken   map[uint16]time.Duration

	mu   sync.Mutex
	wire []inFlight
	cut  bool
}

type inFlight struct {
	due     time.Duration
	deliver func()
}

func newFarSites(t *testing.T) *farSites {
	f := &farSites{site: newSteppedSite(t), spoken: map[uint16]time.Duration{}}
	f.old, f.heirs = [2]*server{f.server(), f.server()}, [2]*server{f.server(), f.server()}
	for i, srv := range f.all {
		srv.prober.longest.Store(int64(2 * crossing))
		f.addLine(srv, ident.Endpoint{AddrPort: netip.AddrPortFrom(f.ip(60+i), 7000)})
	}
	f.a, f.b = f.call(f.old[0], f.old[1])
	f.entrance = f.old[0]
	return f
}

// addLine has the other servers send to one by way of a socket that holds back what comes from the other site.
func (f *farSites) addLine(to *server, at ident.Endpoint) {
	line := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(at.For(ident.MediaLink))))
	f.t.Cleanup(func() { line.Close() })
	f.change(func(v *cluster.View) {
		v.Servers[to.config.Incarnation] = cluster.Server{Incarnation: to.config.Incarnation, Endpoint: at}
	})
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			n, err := line.Read(buffer)
			if err != nil {
				return
			}
			bundle := slices.Clone(buffer[:n])
			deliver := func() { _, _ = line.WriteToUDPAddrPort(bundle, to.config.Endpoint.For(ident.MediaLink)) }
			f.mu.Lock()
			if sender := ident.Incarnation(binary.BigEndian.Uint64(bundle[1:])); (sender-1)/2 == (to.config.Incarnation-1)/2 {
				deliver()
			} else if !f.cut {
				f.wire = append(f.wire, inFlight{f.clock.now() + crossing, deliver})
			}
			f.mu.Unlock()
		}
	}()
}

// talk has a send for a time, and notes what b hears.
func (f *farSites) talk(length time.Duration) { f.pass(length, f.speak) }

// wait is the same with a silent.
func (f *farSites) wait(length time.Duration) { f.pass(length, func() {}) }

func (f *farSites) speak() {
	f.enter(link.Entry{Kind: link.Arrival, From: f.a.at(), To: f.a.spec.Anchor, Data: f.a.next()})
	f.spoken[f.a.sequence] = f.clock.now()
}

func (f *farSites) pass(length time.Duration, each func()) {
	for range length / packetTime {
		f.mu.Lock()
		for ; len(f.wire) > 0 && f.wire[0].due <= f.clock.now()+tick; f.wire = f.wire[1:] {
			f.wire[0].deliver()
		}
		f.mu.Unlock()
		f.clock.pass(0)
		each()
		f.clock.pass(tick) // A reopened anchor gathers.
		f.enter()
		f.clock.pass(0)
		for data, _ := f.b.receive(tick); data != nil; data, _ = f.b.receive(tick) {
			f.heard = append(f.heard, packet.RTP(data).Sequence())
			f.transits = append(f.transits, (f.clock.now() - f.spoken[packet.RTP(data).Sequence()]).Round(packetTime))
		}
		f.clock.elapsed.Add(int64(packetTime - tick))
	}
}

func (f *farSites) enter(arrivals ...link.Entry) {
	f.lane.receive = func(*worker, bool) ([]link.Entry, bool) { return arrivals, true }
	w := newWorker(f.entrance.Relay)
	w.begin()
	w.serve(&f.lane)
	w.finish(false)
}

// moveAddresses takes both addresses as far as the heirs' Hold.
func (f *farSites) moveAddresses() {
	f.talk(packetTime)
	for i, old := range f.old {
		old.Release(old.ip, f.heirs[i].config.Incarnation)
	}
	f.talk(2 * crossing)
	for i, old := range f.old {
		f.change(move(old.ip, f.heirs[i], true))
		check(f.t, f.heirs[i].Hold(old.ip))
	}
}

// The orders come late and one by one, and the network follows later still.
func TestAMoveToAFarSiteDelaysNoPacketByMoreThanOneCrossing(t *testing.T) {
	t.Parallel()
	f := newFarSites(t)
	f.moveAddresses()
	f.talk(2 * crossing)
	f.a.reopenAt(f.heirs[0])
	f.talk(2 * crossing)
	f.b.reopenAt(f.heirs[1])
	f.talk(crossing)
	f.entrance = f.heirs[0]
	f.talk(4 * crossing)
	if slices.Max(f.transits) > crossing || len(f.transits) != len(f.spoken) {
		t.Errorf("%d packets were sent, and these are their times on the way: %v", len(f.spoken), f.transits)
	}
}

func TestAFarHeirsOrderEndsTheOldAnchorWithinThePermitsTime(t *testing.T) {
	for name, order := range map[string]func(*farSites){
		"hold":                      func(f *farSites) { f.a.spec.Holds = true; f.a.reopenAt(f.heirs[0]) },
		"hang-up":                   func(f *farSites) { f.heirs[0].Remove(f.a.spec.Anchor, f.a.spec.Call, f.a.spec.Epoch) },
		"a cut that could hide one": func(f *farSites) { f.mu.Lock(); f.cut = true; f.mu.Unlock() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarSites(t)
			f.moveAddresses()
			order(f)
			f.talk(media.PermitTime(2*crossing) + packetTime)
			heard := len(f.transits)
			if f.talk(3 * crossing); len(f.transits) > heard {
				t.Errorf("%d more packets came", len(f.transits)-heard)
			}
		})
	}
}

func TestACallAnsweredWhileItsAddressIsBetweenFarHoldersIsHeardAtOnce(t *testing.T) {
	t.Parallel()
	f := newFarSites(t)
	old := f.old[0]
	f.a, f.b = f.end(old, 103), f.end(old, 104)
	f.a.spec.Peer, f.b.spec.Peer = f.b.spec.Anchor, f.a.spec.Anchor
	old.Release(old.ip, f.heirs[0].config.Incarnation)
	old.Amend(f.a.spec)
	old.Amend(f.b.spec)
	f.talk(4 * crossing)
	if len(f.transits) != len(f.spoken) || slices.Max(f.transits) > 0 {
		t.Errorf("%d packets were sent, and these are their times on the way: %v", len(f.spoken), f.transits)
	}
}

// The end is behind a NAT, and falls silent once one of the two holders has had a packet of its.
func TestAnEndThatOnlyOneFarHolderHasFoundHears(t *testing.T) {
	for name, foundByHeir := range map[string]bool{"the heir": true, "the last holder": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFarSites(t)
			f.a, f.b = connect(f.end(f.old[0], 103), f.end(f.old[0], 104), func(_, b *media.Spec) { b.Remote = netip.MustParseAddrPort("192.168.0.2:4000") })
			f.moveAddresses()
			f.a.reopenAt(f.heirs[0])
			f.b.reopenAt(f.heirs[0])
			finder, other := f.old[0], f.heirs[0]
			if foundByHeir {
				finder, other = other, finder
			}
			f.entrance = finder
			f.enter(link.Entry{Kind: link.Arrival, From: f.b.at(), To: f.b.spec.Anchor, Data: f.b.next()})
			f.wait(2 * crossing)
			f.entrance, f.transits = other, nil
			f.talk(3 * crossing)
			if f.wait(2 * crossing); len(f.transits) != int(3*crossing/packetTime) {
				t.Errorf("it heard %d packets of %d", len(f.transits), 3*crossing/packetTime)
			}
		})
	}
}

func TestAnEndWhoseNATRebindsInAFarMoveHearsOnceThePermitIsOver(t *testing.T) {
	t.Parallel()
	f := newFarSites(t)
	f.a, f.b = connect(f.end(f.old[0], 103), f.end(f.old[0], 104))
	speakAt := func(srv *server) {
		f.entrance = srv
		f.enter(link.Entry{Kind: link.Arrival, From: f.b.at(), To: f.b.spec.Anchor, Data: f.b.next()})
		f.entrance = f.old[0]
	}
	speakAt(f.old[0])
	f.moveAddresses()
	f.b.spec.Learnt = media.Learnt{Source: f.b.at(), SSRC: f.b.ssrc}
	f.b.reopenAt(f.heirs[0])
	f.b.port = listen(t, f.b.at().Addr())
	for range 2 { // The first gathers.
		speakAt(f.heirs[0])
		f.clock.pass(2 * gatherTime)
	}
	f.b.spec.Learnt.Source = f.b.at()
	f.b.install()
	f.transits = nil
	if f.talk(media.PermitTime(2*crossing) + 2*crossing); len(f.transits) == 0 {
		t.Error("it hears nothing at its new port")
	}
}

// A sender catches up after a stall just as the network moves its anchor's address, so all but its oldest packet reach the heir.
// The last holder is a moment slower.
func TestNeitherHolderDeliversAPacketThatTheOtherMayHaveOvertaken(t *testing.T) {
	t.Parallel()
	t.Run("the last holder", func(t *testing.T) { overtake(t, false) })
	t.Run("the heir", func(t *testing.T) { overtake(t, true) })
}

// overtake has a sender catch up after a stall, and its oldest packet take another way than the rest.
func overtake(t *testing.T, oldestToHeir bool) {
	const stall = 12
	f := newFarSites(t)
	f.a, f.b = connect(f.end(f.old[0], 103), f.end(f.old[0], 104))
	f.moveAddresses()
	f.a.reopenAt(f.heirs[0])
	f.b.reopenAt(f.heirs[0])
	slow, quick := f.old[0], f.heirs[0]
	if oldestToHeir {
		slow, quick = quick, slow
		f.entrance = slow
		f.talk(4 * crossing) // The heir must have had the stream.
	}
	f.wait(stall * packetTime)
	oldest := link.Entry{Kind: link.Arrival, From: f.a.at(), To: f.a.spec.Anchor, Data: f.a.next()}
	f.entrance = quick
	for range stall - 2 {
		f.speak()
	}
	f.talk(packetTime)
	f.entrance = slow
	f.enter(oldest)
	f.entrance = quick
	f.talk(4 * crossing)
	for i, sequence := range f.heard {
		if newest := slices.Max(f.heard[:i+1]); newest-sequence >= overtakenBy {
			t.Fatalf("packet %d followed %d: %v", sequence, newest, f.heard)
		}
	}
	if f.heard[len(f.heard)-1] != f.a.sequence {
		t.Errorf("the audio has stopped: %v", f.heard)
	}
}

// No heir hears an end that hangs up as its address leaves, and its BYE may wait out the move.
func TestALastHolderReportsItsEndsLastPacketButNoStopAfterItsRelease(t *testing.T) {
	t.Parallel()
	f := newFarSites(t)
	old := f.old[0]
	f.change(func(v *cluster.View) { v.Level = level.Four })
	f.talk(packetTime)
	old.reported(t, f.a.spec.Anchor, func(r media.Report) bool { return r.Heard })
	old.Release(old.ip, f.heirs[0].config.Incarnation)
	f.talk(media.StoppedAfter)
	f.clock.elapsed.Add(int64(2 * media.StoppedAfter))
	old.Ask(f.a.spec.Anchor)
	old.reported(t, f.a.spec.Anchor, func(r media.Report) bool {
		if r.Heard && !r.Flowing() {
			t.Errorf("it reports a stop: %+v", r)
		}
		return r.Began >= media.StoppedAfter && r.Quiet == 0 && r.Parting
	})
}

// One holder has never had the stream, and then gets what has waited on another way for longer than any burst.
func TestAHolderDeliversNothingThatTheOtherSaysItHasOvertaken(t *testing.T) {
	for name, lateAtHeir := range map[string]bool{"the heir": true, "the last holder": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const held, late = 5, 11
			f := newFarSites(t)
			f.a, f.b = connect(f.end(f.old[0], 103), f.end(f.old[0], 104))
			f.old[0].Release(f.old[0].ip, f.heirs[0].config.Incarnation)
			f.change(move(f.old[0].ip, f.heirs[0], true))
			check(t, f.heirs[0].Hold(f.old[0].ip))
			f.a.reopenAt(f.heirs[0])
			f.b.reopenAt(f.heirs[0])
			slow, quick := f.old[0], f.heirs[0]
			if lateAtHeir {
				slow, quick = quick, slow
			}
			var waiting []link.Entry
			for range held {
				waiting = append(waiting, link.Entry{Kind: link.Arrival, From: f.a.at(), To: f.a.spec.Anchor, Data: f.a.next()})
			}
			f.entrance = quick
			f.talk(late * packetTime)
			for _, old := range waiting {
				f.entrance = slow
				f.enter(old)
				f.entrance = quick
				f.talk(packetTime)
			}
			if len(f.heard) != late+held || !slices.IsSorted(f.heard) {
				t.Errorf("the end got %v", f.heard)
			}
		})
	}
}
