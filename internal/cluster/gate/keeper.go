package gate

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
)

// rehookEvery is how soon an interface that gets an address is covered.
const rehookEvery = time.Second

var (
	refreshTime = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_gate_refresh_seconds", Help: "Time taken to move the kernel's deadline.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 4, 7),
	})
	refreshFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_gate_refresh_failures_total", Help: "Times that the kernel's deadline could not be moved.",
	})
)

// Config configures one incarnation's gate.
type Config struct {
	// Interface, if set, is covered even while it has no address. Every interface with an IPv4 address is.
	Interface string
	// OnFailure, if set, is called from any goroutine whenever the kernel's deadline could not be moved.
	// The gate then shuts although the lease holds, so the server should ask to be replaced.
	OnFailure func()
	// OnRefresh, if set, is told how long each new deadline took to reach the kernel. It must not block.
	// The gate shuts if that takes most of a lease, so the server should then ask for a longer one.
	OnRefresh func(took time.Duration)
	// OnReopen, if set, is told since when the gate had been shut by a slow refresh, of which the lease knows
	// nothing: it may have held throughout, or have resumed before the gate did. It must not block.
	OnReopen func(shutAt clock.Boot)
	Log      *slog.Logger
}

// Keeper is one incarnation's Gate, with the means to move its deadline. It starts shut.
// Its methods may be called from any goroutine.
type Keeper struct {
	config      Config
	mark        uint32
	unavailable error

	wanted atomic.Int64 // The lease's deadline, as a clock.Boot.
	until  atomic.Int64 // The deadline that the kernel has too; Open goes by it.
	dueAt  atomic.Int64 // When the first deadline came that the kernel has yet to be given; 0 if none has.
	closed atomic.Bool
	bell   *priority.Bell // Rings for keep.
	stop   chan struct{}
	done   sync.WaitGroup
	close  func() error

	// jobs takes all other work on the kernel to keep's thread, one at a time. On an ordinary thread it could
	// lose its core while it held mu, and every refresh would wait for it and for those that queued behind it.
	jobs chan func()
	kept chan struct{} // Closed when keep has returned.

	mu      sync.Mutex
	kernel  *kernel // Nil if unavailable.
	failing bool
}

// New returns a gate, which the kernel enforces too unless Unavailable says otherwise. Close frees it.
func New(config Config) *Keeper {
	k := &Keeper{config: config, mark: markTag | max(1, rand.Uint32()&^markMask), stop: make(chan struct{})}
	k.jobs, k.kept = make(chan func(), 1), make(chan struct{})
	k.close = sync.OnceValue(k.shut)
	if k.bell, k.unavailable = priority.NewBell(); k.unavailable != nil {
		return k
	}
	if k.kernel, k.unavailable = openKernel(k.mark, config.Interface); k.unavailable != nil {
		k.bell.Close()
		k.unavailable = explain(k.unavailable)
		return k
	}
	k.done.Go(k.keep)
	k.done.Go(k.rehook)
	return k
}

func explain(err error) error {
	if errors.Is(err, unix.EPERM) {
		return fmt.Errorf("the kernel's gate needs CAP_NET_ADMIN: %w", err)
	}
	return fmt.Errorf("the kernel's gate needs nftables with the netdev egress hook (Linux 5.16): %w", err)
}

// Unavailable says why the kernel does not enforce the deadline, or is nil if it does.
func (k *Keeper) Unavailable() error { return k.unavailable }

// Open implements Gate.
func (k *Keeper) Open() bool { return int64(clock.BootNow()) < k.until.Load() && !k.closed.Load() }

// Mark implements Gate.
func (k *Keeper) Mark(fd uintptr) error {
	if k.kernel == nil {
		return nil
	}
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, int(k.mark))
}

// Extend moves the deadline, which must rise from call to call. A shut gate is opened here if the kernel is free;
// otherwise it is done in the background, so that a slow kernel cannot hold up renewals.
func (k *Keeper) Extend(until clock.Boot) {
	last := clock.Boot(k.wanted.Swap(int64(until)))
	k.dueAt.CompareAndSwap(0, int64(clock.BootNow()))
	switch {
	case k.kernel == nil:
		k.until.Store(int64(until))
	case !k.Open() && k.mu.TryLock():
		// If the kernel had the last deadline and that has passed, the lease has lapsed and resumes with the gate.
		k.refresh(last <= clock.BootNow() && k.until.Load() >= int64(last.Add(-slot)))
		k.mu.Unlock()
	default:
		k.bell.Ring()
	}
}

// Guard puts what the kernel itself sends from a service address (ARP, resets, ICMP) behind this gate.
// The address stays behind it, after Close and after the process ends, until Unguard or another Guard.
func (k *Keeper) Guard(ip netip.Addr) error {
	return k.withKernel(func() error { return k.kernel.guard(ip, k.kernel.mark) })
}

// Mute stops what the kernel itself sends from a service address, whatever the lease.
func (k *Keeper) Mute(ip netip.Addr) error {
	return k.withKernel(func() error { return k.kernel.guard(ip, markBytes(markTag)) })
}

// Unguard forgets an address that is no longer on this machine. It works after Close too.
func (k *Keeper) Unguard(ip netip.Addr) error {
	return k.withKernel(func() error { return k.kernel.unguard(ip) })
}

// Close shuts the gate for good. If it returns nil, nothing of the incarnation leaves the machine any more,
// not even from a sender that has just seen the gate open; otherwise that is so only after the deadline.
func (k *Keeper) Close() error { return k.close() }

// Key names a gate to another process.
type Key uint32

// Key returns what Bar needs.
func (k *Keeper) Key() Key { return Key(k.mark) }

// Bar shuts another process's gate in the kernel, whatever that process does next, for longer than any lease.
// It leaves its netlink socket open, since closing that waits for the kernel; it is for a process about to exit.
func Bar(key Key) error {
	return (&kernel{ruleset: newRuleset(), mark: markBytes(uint32(key))}).bar()
}

func (k *Keeper) shut() error {
	k.closed.Store(true)
	if k.kernel == nil {
		return k.unavailable
	}
	close(k.stop)
	k.bell.Ring()
	k.done.Wait()
	k.bell.Close()
	return k.withKernel(k.kernel.bar)
}

func (k *Keeper) withKernel(f func() error) error {
	if k.kernel == nil {
		return nil
	}
	done := make(chan error, 1)
	job := sync.OnceFunc(func() {
		k.mu.Lock()
		err := f()
		if k.closed.Load() {
			k.kernel.hangUp()
		}
		k.mu.Unlock()
		done <- err
	})
	select {
	case k.jobs <- job:
		k.bell.Ring()
	case <-k.kept:
	}
	select {
	case err := <-done:
		return err
	case <-k.kept:
		job()
		return <-done
	}
}

func (k *Keeper) keep() {
	defer close(k.kept)
	priority.Raise()
	for !k.closed.Load() {
		if k.dueAt.Load() != 0 {
			k.mu.Lock()
			k.refresh(false)
			k.mu.Unlock()
		}
		select {
		case job := <-k.jobs:
			job()
		default:
			k.bell.Wait(nil)
		}
	}
}

// refresh runs under mu. lapsed says that the lease itself has shut the gate.
func (k *Keeper) refresh(lapsed bool) {
	if k.closed.Load() {
		return
	}
	due := clock.Boot(k.dueAt.Swap(0))
	if due == 0 { // Another has just given the kernel this deadline.
		return
	}
	until := clock.Boot(k.wanted.Load())
	err := k.kernel.extend(until)
	now := clock.BootNow()
	refreshTime.Observe(now.Sub(due).Seconds())
	if err != nil {
		k.fail(err)
		return
	}
	if k.failing = false; k.config.OnRefresh != nil {
		k.config.OnRefresh(now.Sub(due))
	}
	if until = until.Add(-slot); until <= now { // It came too late, and the gate is shut since the last one.
		return
	}
	if shutAt := clock.Boot(k.until.Swap(int64(until))); !lapsed && shutAt != 0 && shutAt < now && k.config.OnReopen != nil {
		k.config.OnReopen(shutAt)
	}
}

func (k *Keeper) fail(err error) {
	refreshFailures.Inc()
	if !k.failing {
		k.config.Log.Error("cannot move the kernel's deadline", "error", err)
	}
	k.failing = true
	if k.config.OnFailure != nil {
		k.config.OnFailure()
	}
}

func (k *Keeper) rehook() {
	ticker := time.NewTicker(rehookEvery)
	defer ticker.Stop()
	for {
		select {
		case <-k.stop:
			return
		case <-ticker.C:
		}
		// Listing can wait long for the kernel's routing lock, so it is done outside mu.
		links, err := egressLinks(k.config.Interface)
		if err == nil {
			err = k.withKernel(func() error { return k.kernel.cover(links) })
		}
		if err != nil {
			k.config.Log.Warn("cannot check that the kernel's gate covers every interface", "error", err)
		}
	}
}
