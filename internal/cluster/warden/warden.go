// Package warden runs the lease in small processes of its own, with real-time priority where that is allowed, so
// that it shares neither Go's scheduler nor its collector with calls and the store.
//
// A server's warden renews the lease and moves the gate's deadline, for as long as the server's audio thread runs.
// When the server is gone or has been stopped, the warden shuts the gate for good and surrenders the lease, so that
// nobody waits for it to run out. When the warden is the one that is late, the server asks the grantors to wait.
// A member's grantor grants leases for as long as the member's process runs.
//
// Either is started again if it ends. Neither knows anything that a restart must keep.
package warden

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/lease"
)

// looksPerLease is how often the server sees whether its warden runs, which is less often than that renews.
const looksPerLease = 3

// Config configures one incarnation's warden. Its functions run on one raised thread, and must not block.
type Config struct {
	Name     ident.NodeName
	Endpoint ident.Endpoint
	Secret   keys.Secret
	Lease    time.Duration // The shortest.
	// Patience is how long the server is waited for when it is silent or has been stopped.
	Patience time.Duration
	Page     *Page
	Gate     gate.Key
	// Interface is the gate's. With Floating, it is cleared of service addresses when the server is gone.
	Interface string
	Floating  bool
	// OnVerdict is also given Fenced when the warden has surrendered the lease.
	OnVerdict func(lease.Verdict)
	// OnReopen is told since when the gate had been shut although the lease held.
	OnReopen func(shutAt clock.Boot)
	// OnRemade says that the gate's table was gone, and has been made again without the guards of the addresses.
	OnRemade func()
	// OnUnanswered is told every second of the grantors that answer no renewal.
	OnUnanswered func([]ident.NodeName)
	Log          *slog.Logger
}

// Warden is the server's handle on the other process.
type Warden struct {
	config Config
	self   atomic.Uint64
	child  *child
	conn   *net.UDPConn // For excuses.
	done   sync.WaitGroup

	// These belong to the child's thread.
	excuses lease.Datagrams
	rounds  int64 // The page's, at the last look.
	holding bool
}

// Start returns once the warden runs, which it does until ctx ends. It then surrenders the lease.
func Start(ctx context.Context, config Config) (*Warden, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: config.Endpoint.Addr().AsSlice()})
	if err != nil {
		return nil, err
	}
	_ = ipv4.NewConn(conn).SetTOS(lease.NetworkControl) // It only helps under load.
	config.Page.asked.Store(false)
	w := &Warden{config: config, conn: conn}
	w.child = &child{
		program: wardenProgram, file: config.Page.file, log: config.Log, lookEvery: config.Lease / looksPerLease,
		setup: setup{
			Name: config.Name, Endpoint: config.Endpoint, Secret: config.Secret.Reveal(), Lease: config.Lease,
			Gate: config.Gate, Interface: config.Interface, Floating: config.Floating, Patience: config.Patience,
		},
		onReport: w.heed, onLook: w.excuse, onEnd: w.ended, ready: make(chan struct{}),
	}
	failed := make(chan error, 1)
	w.done.Go(func() {
		defer conn.Close()
		err := w.child.supervise(ctx)
		if failed <- err; err != nil {
			config.OnVerdict(lease.Verdict{Kind: lease.Fenced})
		}
	})
	select {
	case <-w.child.ready:
		return w, nil
	case err := <-failed:
		return nil, cmp.Or(err, ctx.Err())
	}
}

// SetView gives the member list and the fences, and the incarnation, which never changes. Renewals begin with the
// first view. Views must come in order. It never waits for the warden.
func (w *Warden) SetView(self ident.Incarnation, view *cluster.View) {
	w.self.Store(uint64(self))
	w.child.order(ordersFor(self, view))
}

// Wait returns once the warden has ended.
func (w *Warden) Wait() { w.done.Wait() }

func (w *Warden) heed(r report) {
	switch {
	case r.Verdict != nil:
		w.verdict(*r.Verdict)
	case r.Excuses != nil:
		w.excuses = r.Excuses
	case r.ShutAt != 0:
		w.config.OnReopen(r.ShutAt)
	case r.Unanswering != nil:
		w.config.OnUnanswered(r.Unanswering)
	case r.Remade:
		w.config.OnRemade()
	case r.Slack != nil:
		w.config.Log.Info("the slack for common stalls has changed", "slack_ms", r.Slack.Milliseconds())
	case r.Length != nil:
		leaseLength.Set(r.Length.Lease.Seconds())
		logLength(w.config.Log, "lease asked for", *r.Length)
	case r.Ready && !r.RealTime:
		w.child.lookEvery = ordinaryLease(w.config.Lease) / looksPerLease
	}
}

func (w *Warden) verdict(v lease.Verdict) {
	if self := ident.Incarnation(w.self.Load()); v.Kind <= lease.Fenced {
		v.Incarnation = self
		w.holding = v.Kind == lease.Granted || v.Kind == lease.Resumed
	}
	verdicts.WithLabelValues(v.Kind.String()).Inc()
	w.config.OnVerdict(v)
}

// ended says that nobody renews the lease, until the next warden does.
func (w *Warden) ended() {
	if w.holding {
		w.verdict(lease.Verdict{Kind: lease.Suspended, At: min(clock.BootNow(), clock.Boot(w.config.Page.Until.Load()))})
	}
}

// excuse puts off a report while the warden is being restarted, waits for the kernel, or has lost its virtual processor.
func (w *Warden) excuse() {
	before := w.rounds
	if w.rounds = w.config.Page.rounds.Load(); w.rounds == before {
		for to, datagram := range w.excuses {
			_, _ = w.conn.WriteToUDPAddrPort(datagram, to) // If all are lost, the lease decides.
		}
	}
}

// ordinaryLease is the shortest lease of a warden without real-time priority, which any busy program can delay.
func ordinaryLease(configured time.Duration) time.Duration {
	if configured == lease.Default {
		return lease.Cautious
	}
	return configured
}

func logLength(log *slog.Logger, message string, length lease.Length) {
	log.Info(message, "server", length.Server, "lease_ms", (length.Lease + time.Millisecond - 1).Milliseconds())
}
