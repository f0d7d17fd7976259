package lease

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/priority"
	"stayline/internal/cluster"
)

// relogEvery repeats the log of a lease that stays lengthened.
const relogEvery = 4 * time.Second

// HolderConfig configures an incarnation's holder. Its functions run on the holder's thread and must not block.
type HolderConfig struct {
	Incarnation ident.Incarnation
	Endpoint    ident.Endpoint // Renewals leave from its IP address.
	Secret      keys.Secret
	Lease       time.Duration // Default, if zero.
	// Extend moves the gate's deadline. It is called before the verdict that follows from it.
	Extend    func(clock.Boot)
	OnVerdict func(Verdict)
	// CloseGate, if set, closes the gate for good when the holder stops. If it succeeds the holder surrenders
	// the lease, and a takeover need not wait for it to run out.
	CloseGate func() error
	// Warden may be nil.
	Warden Warden
	Log    *slog.Logger
}

// Warden is another process, which speaks for the holder when that cannot. Its methods must not block.
type Warden interface {
	// Bequeath is called whenever the will changes.
	Bequeath(Will)
	// Pulse is called with each round of renewals.
	Pulse()
}

// Will holds the sealed messages of HolderCore's Surrender and Excuse.
type Will struct {
	Surrender Datagrams `cbor:"1,keyasint"`
	Excuse    Datagrams `cbor:"2,keyasint"`
}

// Datagrams has one for each grantor.
type Datagrams map[netip.AddrPort][]byte

// Holder keeps one incarnation's lease. Its methods may be called from any goroutine.
type Holder struct {
	config     HolderConfig
	socket     *socket[Status, Renewal]
	view       atomic.Pointer[cluster.View] // The newest that the core has not seen.
	asked      atomic.Bool
	gateTook   atomic.Int64 // The longest that the core has not seen.
	extendedAt clock.Boot
	bequeathed []Addressed[Renewal]
	notedAt    clock.Boot
	noted      time.Duration
	// lengthened takes leases to the log, which may block. It drops them when full.
	lengthened chan time.Duration
	done       sync.WaitGroup
}

// StartHolder renews the lease from the first SetView until ctx ends.
func StartHolder(ctx context.Context, config HolderConfig) (*Holder, error) {
	config.Lease = cmp.Or(config.Lease, Default)
	if config.Lease < Min || config.Lease > Max {
		return nil, fmt.Errorf("a lease of %v is outside %v to %v", config.Lease, Min, Max)
	}
	socket, err := listen[Status, Renewal](netip.AddrPortFrom(config.Endpoint.Addr(), 0), config.Secret)
	if err != nil {
		return nil, err
	}
	h := &Holder{config: config, socket: socket, lengthened: make(chan time.Duration, 16)}
	h.done.Go(func() { h.serve(ctx) })
	h.done.Go(func() {
		for lease := range h.lengthened {
			config.Log.Info("lease lengthened", "lease_ms", (lease + time.Millisecond - 1).Milliseconds())
		}
	})
	return h, nil
}

// SetView gives the member list and the fences. Views must come in order.
func (h *Holder) SetView(view *cluster.View) {
	h.view.Store(view)
	h.socket.wake()
}

// AskReplacement asks that a healthy server fence this one. The request stands for AskFor, so call it again
// for as long as the trouble lasts. When every server asks, none is reported.
func (h *Holder) AskReplacement() { h.asked.Store(true) }

// GateTook says how long a deadline took to reach the gate. A slow gate needs a longer lease, as slow renewals do.
func (h *Holder) GateTook(d time.Duration) { h.gateTook.Store(max(h.gateTook.Load(), int64(d))) }

// Wait returns once the holder has stopped.
func (h *Holder) Wait() { h.done.Wait() }

func (h *Holder) serve(ctx context.Context) {
	defer close(h.lengthened)
	defer h.socket.close()
	defer context.AfterFunc(ctx, h.socket.wake)()
	if !priority.Raise() {
		h.config.Log.Info("lease renewals run at normal priority; CAP_SYS_NICE would raise it")
	}
	core := NewHolderCore(h.config.Incarnation, newRun(), h.config.Lease)
	for ctx.Err() == nil {
		if h.asked.Swap(false) {
			core.AskReplacement(clock.BootNow())
		}
		if took := h.gateTook.Swap(0); took != 0 {
			core.stretch(clock.BootNow(), time.Duration(took))
		}
		if view := h.view.Swap(nil); view != nil {
			h.carryOut(core.SetView(clock.BootNow(), view))
		}
		h.socket.receive(func(_ netip.AddrPort, s Status) { h.carryOut(core.Receive(clock.BootNow(), s)) })
		now := clock.BootNow()
		h.carryOut(core.Tick(now))
		h.noteLength(now, core.Lease(now))
		h.bequeath(core)
		h.socket.wait(core.Deadline())
	}
	if h.config.CloseGate != nil && h.config.CloseGate() == nil {
		h.socket.send(core.Surrender())
	}
}

func (h *Holder) noteLength(now clock.Boot, lease time.Duration) {
	leaseLength.Set(lease.Seconds())
	if lease > h.config.Lease && (lease > h.noted || now.Sub(h.notedAt) >= relogEvery) {
		h.notedAt = now
		select {
		case h.lengthened <- lease:
		default:
		}
	}
	h.noted = lease
}

func (h *Holder) bequeath(core *HolderCore) {
	surrender := core.Surrender()
	if h.config.Warden != nil && !slices.Equal(surrender, h.bequeathed) {
		h.bequeathed = surrender
		h.config.Warden.Bequeath(Will{Surrender: h.seal(surrender), Excuse: h.seal(core.Excuse())})
	}
}

func (h *Holder) seal(messages []Addressed[Renewal]) Datagrams {
	sealed := Datagrams{}
	for _, m := range messages {
		sealed[m.To] = h.socket.seal(m.Message)
	}
	return sealed
}

func (h *Holder) carryOut(effects HolderEffects) {
	if effects.Extend != 0 {
		h.config.Extend(effects.Extend)
		now := clock.BootNow()
		if h.extendedAt != 0 {
			renewalGap.Observe(now.Sub(h.extendedAt).Seconds())
		}
		h.extendedAt = now
	}
	h.socket.send(effects.Send)
	if len(effects.Send) > 0 && h.config.Warden != nil {
		h.config.Warden.Pulse()
	}
	for _, verdict := range effects.Verdicts {
		verdicts.WithLabelValues(verdict.Kind.String()).Inc()
		h.config.OnVerdict(verdict)
	}
}
