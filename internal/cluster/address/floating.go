package address

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/ident"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/vishvananda/netlink"
)

const (
	// gatePoll is how soon an address is claimed again after the gate reopens.
	gatePoll = 10 * time.Millisecond
	// linger keeps a released address on its interface, so that audio still on its way can be passed on.
	linger     = 300 * time.Millisecond
	firstRetry = 50 * time.Millisecond
	lastRetry  = 5 * time.Second
	// idleAfter is longer than the time between the answers to a server's probes.
	idleAfter = 2 * time.Second
)

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_address_failures_total", Help: "Failed attempts to add, announce, move or remove a service address.",
})

// floating gives each held address a goroutine, so that a slow one delays no other.
type floating struct {
	gate      Gate
	log       *slog.Logger
	restored  func(ip netip.Addr)
	giving    func(ip netip.Addr) bool
	onArrived func(ip netip.Addr)
	move      config.Move
	blind     atomic.Bool // Arrivals cannot be watched.
	device    *device     // Nil if the addresses are not put on an interface.
	// attract draws the address's traffic to this machine. It runs until the draw's ctx ends.
	attract func(d *draw)
	// answer, if set, answers the neighbours for an address that is on no interface, until it is held or the draw ends.
	answer func(d *draw)
	// unfit says why nothing can be drawn here, whatever was drawn before.
	unfit func() error
	// unrouted says the same of one address's family.
	unrouted func(ip netip.Addr) error
	// expected, released and closed may be nil.
	expected func(ip netip.Addr, epoch ident.Epoch)
	released func(t *tenure)
	closed   func()

	watching     context.Context // The parent of each Watch.
	stopWatching context.CancelFunc

	running sync.WaitGroup
	mu      sync.Mutex
	tenures map[netip.Addr]*tenure   // The latest of each address.
	ahead   map[netip.Addr]*draw     // Of addresses that are not held yet.
	strayed map[netip.Addr]time.Time // When Watch last saw a packet for each.
	stopped bool
	done    chan struct{} // Closed by Close.
}

// tenure is one stretch of holding an address.
type tenure struct {
	// ctx ends with the holding, and stay when the address may linger no longer; that ends ctx too.
	ctx, stay  context.Context
	end, leave context.CancelFunc
	// unwanted ends when the address is asked for again.
	unwanted context.Context
	wantBack context.CancelFunc
	done     chan struct{}
	ip       netip.Addr
	epoch    ident.Epoch
	adding   outcome       // Of the last attempt to have the address on the interface.
	removed  chan struct{} // Says that the address may have left the interface.
	presence presence

	// These two are under floating.mu. draw is nil until the address is on the interface, and endYield unless it is yielded.
	draw     *draw
	endYield context.CancelFunc
	heardAt  atomic.Pointer[time.Time] // When a packet last came while it was yielded.
}

type outcome struct{ last atomic.Pointer[error] }

func (o *outcome) set(err error) { o.last.Store(&err) }

func (o *outcome) failure() error { return *cmp.Or(o.last.Load(), new(error)) }

func newFloating(c Config) (*floating, error) {
	f := &floating{
		gate: c.Gate, log: c.Log, restored: c.OnRestored, giving: c.Giving, onArrived: c.OnArrived, move: c.Move(), unfit: c.Link.Fault,
		tenures: map[netip.Addr]*tenure{}, ahead: map[netip.Addr]*draw{}, strayed: map[netip.Addr]time.Time{},
		done: make(chan struct{}), unrouted: func(netip.Addr) error { return nil },
	}
	f.watching, f.stopWatching = context.WithCancel(context.Background())
	if c.Interface == "" {
		return f, nil
	}
	var err error
	if f.device, err = openDevice(c.Interface, c.Gate); err != nil {
		return nil, err
	}
	updates := make(chan netlink.AddrUpdate)
	if err := netlink.AddrSubscribe(updates, f.done); err != nil {
		return nil, fmt.Errorf("watch the addresses of %s: %w", c.Interface, err)
	}
	go f.noteRemovals(updates)
	return f, nil
}

// noteRemovals has an address put back before the server finds itself cut off from its phones.
func (f *floating) noteRemovals(updates <-chan netlink.AddrUpdate) {
	for update := range updates {
		ip, _ := netip.AddrFromSlice(update.LinkAddress.IP)
		f.mu.Lock()
		if t := f.tenures[ip.Unmap()]; t != nil && !update.NewAddr {
			if t.presence.removed(clock.Now()); len(t.removed) == 0 {
				t.removed <- struct{}{}
			}
		}
		f.mu.Unlock()
	}
}

func (f *floating) Expect(ip netip.Addr, epoch ident.Epoch) {
	if f.expected != nil && f.gate.Open() {
		f.expected(ip, epoch)
	}
}

func (f *floating) Hold(ip netip.Addr, epoch ident.Epoch) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return errors.New("the incarnation has given up its addresses")
	}
	before := f.tenures[ip]
	if before != nil && before.ctx.Err() == nil {
		return nil
	}
	t := &tenure{ip: ip, epoch: epoch, done: make(chan struct{}), removed: make(chan struct{}, 1), draw: f.takeAhead(ip, epoch)}
	if t.draw != nil {
		close(t.draw.held)
	}
	t.stay, t.leave = context.WithCancel(context.Background())
	t.ctx, t.end = context.WithCancel(t.stay)
	t.unwanted, t.wantBack = context.WithCancel(context.Background())
	if f.tenures[ip] = t; before != nil {
		before.wantBack()
	}
	f.running.Go(func() {
		defer close(t.done)
		if before != nil {
			before.leave()
			<-before.done
		}
		f.serve(t, ip)
	})
	return nil
}

func (f *floating) Drawn(ip netip.Addr) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tenures[ip] != nil && f.tenures[ip].draw.drawn()
}

func (f *floating) Missing(ip netip.Addr) (from, to time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch t := f.tenures[ip]; {
	case t == nil:
		return from, to
	case t.draw != nil && t.draw.routed.missedAfter(&t.presence):
		return t.draw.routed.missing()
	default:
		return t.presence.missing()
	}
}

func (f *floating) Fault(ip netip.Addr) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tenures[ip]
	switch {
	case t == nil:
		return nil
	case t.draw.drawn():
		return cmp.Or(f.unfit(), f.unrouted(ip), t.adding.failure())
	}
	return cmp.Or(f.unfit(), f.unrouted(ip), t.adding.failure(), t.draw.failure())
}

// Unfit counts a repeat of the hook that fails: its address stays here, but another would not come.
func (f *floating) Unfit() error {
	fault := f.unfit()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, t := range f.tenures {
		if t.ctx.Err() == nil {
			fault = cmp.Or(fault, t.draw.failure())
		}
	}
	for _, d := range f.ahead {
		fault = cmp.Or(fault, d.failure())
	}
	return fault
}

func (f *floating) Release(ip netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := f.tenures[ip]; t != nil {
		t.end()
	}
}

func (f *floating) Close() {
	f.mu.Lock()
	first := !f.stopped
	f.stopped = true
	f.stopWatching()
	for _, t := range f.tenures {
		t.leave()
	}
	for _, d := range f.ahead {
		d.stop()
	}
	f.mu.Unlock()
	f.running.Wait()
	if first {
		close(f.done)
	}
	if first && f.closed != nil {
		f.closed()
	}
}

func (f *floating) serve(t *tenure, ip netip.Addr) {
	var keeping sync.WaitGroup
	var ours bool
	if f.device != nil {
		f.retry(t.ctx, "add", ip, &t.adding, func() (err error) { ours, err = f.device.add(ip); return err })
		keeping.Go(func() { ours = f.keep(t, ip, ours) })
	}
	f.guardInPlace(t.ctx, ip, &t.adding)
	f.attend(t)
	keeping.Wait()
	if t.stay.Err() == nil && f.gate.Mute(ip) == nil {
		f.linger(t, ours)
	}
	if f.device != nil {
		// The address stays guarded if this fails, and the next incarnation clears it.
		limit, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		f.retry(limit, "remove", ip, &t.adding, func() error { return f.device.remove(ip) })
	}
	if f.released != nil {
		f.released(t)
	}
}

// guardInPlace keeps the kernel from resetting the connections of an address that the operator or the hook puts on the
// machine. Nothing says when that one is gone, so it stays guarded.
func (f *floating) guardInPlace(ctx context.Context, ip netip.Addr, last *outcome) {
	if f.device == nil {
		f.retry(ctx, "guard", ip, last, func() error { return f.gate.Guard(ip) })
	}
}

// attend draws the address for as long as it is held.
func (f *floating) attend(t *tenure) {
	f.mu.Lock()
	if t.draw == nil && t.ctx.Err() == nil {
		t.draw = f.fetch(t.ip, t.epoch, true)
	}
	f.mu.Unlock()
	<-t.ctx.Done()
	f.mu.Lock()
	last := t.draw
	f.mu.Unlock()
	if last != nil {
		last.stop()
		<-last.done
	}
}

// linger returns a moment after the heir has drawn the address.
func (f *floating) linger(t *tenure, renew bool) {
	for f.giving != nil && f.giving(t.ip) && clock.Pause(t.stay, lookEvery) {
		if renew && f.gate.Open() {
			_ = f.device.renew(t.ip) // The next turn tries again.
		}
	}
	clock.Pause(t.stay, linger)
}

// keep renews the address, unless it is the operator's own, and puts it back when something else has removed it.
// It returns whether the address is this package's.
func (f *floating) keep(t *tenure, ip netip.Addr, ours bool) bool {
	t.presence.found(clock.Now(), clock.Now())
	defer func() { t.presence.end(clock.Now()) }()
	for {
		select {
		case <-t.ctx.Done():
			return ours
		case <-t.removed:
			if !f.gate.Open() { // The warden removes the addresses of an incarnation that has ended.
				continue
			}
		case <-time.After(renewEvery):
		}
		began := clock.Now()
		added, err := f.device.restore(ip)
		expired := ours && t.presence.mayHaveExpired(clock.Now())
		if added {
			t.presence.foundGone()
		}
		if err == nil {
			t.presence.found(began, clock.Now())
		}
		switch {
		case added && (expired || !f.gate.Open()): // No other program is to blame.
			ours = true
		case added:
			ours = true
			f.log.Warn("a service address was missing from its interface, and has been put back", "address", ip)
			if f.restored != nil {
				f.restored(ip)
			}
		case err == nil && ours:
			err = f.device.renew(ip)
		}
		if t.adding.set(describe("renew", ip, err)); err != nil {
			f.failed("renew", ip, err)
		}
	}
}

// retry runs step until it succeeds or ctx ends.
func (f *floating) retry(ctx context.Context, what string, ip netip.Addr, last *outcome, step func() error) {
	for pause := firstRetry; ctx.Err() == nil; pause = min(2*pause, lastRetry) {
		err := step()
		if !errors.Is(err, errLeaseLost) {
			last.set(describe(what, ip, err))
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		f.failed(what, ip, err)
		clock.Pause(ctx, pause)
	}
}

// describe keeps nil.
func describe(what string, ip netip.Addr, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot %s %s: %w", what, ip, err)
}

func (f *floating) failed(what string, ip netip.Addr, err error) {
	failures.Inc()
	f.log.Error("cannot "+what+" a service address", "address", ip, "error", err)
}

// awaitGate returns true once the gate is open, or false when ctx ends.
func (f *floating) awaitGate(ctx context.Context) bool {
	for ctx.Err() == nil && !f.gate.Open() {
		clock.Pause(ctx, gatePoll)
	}
	return ctx.Err() == nil
}
