package gate

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/priority"
)

// inspectEvery is how soon an interface that gets an address is covered, and rules that were taken away are back.
const inspectEvery = time.Second

var errNoKernel = errors.New("the kernel does not enforce the gate")

// Config configures one incarnation's gate.
type Config struct {
	// Interface, if set, is covered even while it has no address. Every interface with an IPv4 or a global IPv6 address is.
	Interface string
	// Until, if set, is where an Extender in another process leaves the deadline, as a clock.Boot.
	Until *atomic.Int64
	// OnMended, if set, is called from any goroutine when something had removed the kernel's rules, and they are back.
	OnMended func()
	Log      *slog.Logger
}

// Keeper is one incarnation's Gate. It starts shut. Its methods may be called from any goroutine.
type Keeper struct {
	config      Config
	mark        uint32
	unavailable error

	until  *atomic.Int64 // The deadline that the kernel has too; Open goes by it.
	closed atomic.Bool
	bell   *priority.Bell // Rings for keep.
	doubts chan struct{}  // Asks for an inspection.
	stop   chan struct{}
	done   sync.WaitGroup
	close  func() error

	// jobs takes all work on the kernel to keep's thread, one at a time. An ordinary thread could lose its core while
	// it held the kernel's lock, and the deadline would wait for it.
	jobs chan func()
	kept chan struct{} // Closed when keep has returned.

	borrowed sync.Map // The addresses that Borrow has limited, as keys.

	mu     sync.Mutex
	kernel *kernel // Nil if unavailable.
}

// New returns a gate, which the kernel enforces too unless Unavailable says otherwise. Close frees it.
func New(config Config) *Keeper {
	k := &Keeper{config: config, mark: newMark(), until: cmp.Or(config.Until, new(atomic.Int64))}
	k.jobs, k.doubts, k.stop, k.kept = make(chan func(), 1), make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	k.close = sync.OnceValue(k.shut)
	k.until.Store(0)
	if k.bell, k.unavailable = priority.NewBell(); k.unavailable != nil {
		return k
	}
	kernel := newKernel(k.mark, config.Interface)
	if err := kernel.open(); err != nil {
		kernel.release()
		k.bell.Close()
		k.unavailable = explain(err)
		return k
	}
	k.kernel = kernel
	k.done.Go(k.keep)
	k.done.Go(k.inspect)
	return k
}

func newMark() uint32 { return markTag | max(1, rand.Uint32()&^markMask) }

func explain(err error) error {
	if errors.Is(err, errNoNotices) {
		return err
	}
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

// Extend moves the deadline from this process, as an Extender does.
func (k *Keeper) Extend(until clock.Boot) {
	extend := func() error {
		_, err := (&Extender{kernel: k.kernel, until: k.until}).Extend(until)
		return err
	}
	if k.kernel == nil {
		_ = extend() // Only the kernel can fail.
	} else if err := k.withKernel(extend); err != nil {
		k.config.Log.Error("cannot move the kernel's deadline", "error", err)
	}
}

// Inspect has the kernel's rules checked now, in the background.
func (k *Keeper) Inspect() {
	select {
	case k.doubts <- struct{}{}:
	default:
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

// Key returns what NewExtender needs.
func (k *Keeper) Key() Key {
	if k.kernel == nil {
		return 0
	}
	return Key(k.mark)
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
			k.kernel.release()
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
		select {
		case job := <-k.jobs:
			job()
		default:
			k.bell.Wait(nil)
		}
	}
}

func (k *Keeper) inspect() {
	ticker := time.NewTicker(inspectEvery)
	defer ticker.Stop()
	for {
		select {
		case <-k.stop:
			return
		case <-k.doubts:
		case <-ticker.C:
		}
		// Listing can wait long for the kernel's routing lock, so it is done outside mu.
		links, err := egressLinks(k.config.Interface)
		var mended bool
		if err == nil {
			err = k.withKernel(func() (err error) { mended, err = k.kernel.cover(links); return err })
		}
		switch {
		case err != nil:
			k.config.Log.Warn("cannot check that the kernel's gate covers every interface", "error", err)
		case mended:
			k.config.Log.Warn("the kernel's gate had lost rules, and they have been put back")
			if k.config.OnMended != nil {
				k.config.OnMended()
			}
		}
	}
}
