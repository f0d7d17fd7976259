// Package transport carries one incarnation's SIP over UDP, TCP and TLS on the service addresses that it holds.
// Every byte that it sends passes the gate. It parses on its own goroutines, in order for each flow.
package transport

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	sipgo "github.com/emiago/sipgo/sip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/tcprepair"
)

var (
	received = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_sip_received_total", Help: "Well-formed SIP messages received.",
	})
	malformed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_sip_malformed_total", Help: "SIP messages refused or dropped as malformed or too large.",
	})
	unsent = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_sip_unsent_total", Help: "SIP messages not sent, by reason: gate, address, socket or connection.",
	}, []string{"reason"})
	connections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_sip_connections", Help: "Open TCP, TLS and WebSocket connections.",
	})
	shed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_sip_connections_shed_total", Help: "Connections refused or closed at a limit.",
	})
	provoked = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_sip_resets_provoked_total", Help: "Attempts to make a phone notice that its connection is gone.",
	})
	moved = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_sip_connections_moved_total", Help: "Connections that moved with their address, by step: packed or unpacked.",
	}, []string{"step"})
	adoptionTime = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "stayline_sip_adoption_seconds", Help: "Time from inheriting an address until each of its connections was adopted, by state: call or idle.",
		Buckets: []float64{0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5},
	}, []string{"state"})
	notAdopted = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_sip_connections_not_adopted_total",
		Help: "Connections of an inherited address that were reset, by reason: no_backup, cipher, behind, socket, limit or gap.",
	}, []string{"reason"})
)

// Backup keeps the marks of one address's connections on another server. A *marks.Tenure is one.
type Backup interface {
	Put(mark marks.Mark) (confirmed <-chan struct{})
	// PutUnhurried is Put for a mark that may wait a little for others, until Hurry.
	PutUnhurried(mark marks.Mark) (confirmed <-chan struct{})
	Hurry()
	Forget(connection uint64)
	Inherit(ctx context.Context, each func(marks.Mark)) error
	Adopted()
	// Allowance is what the distance to the backups adds to a time limit.
	Allowance() time.Duration
}

// Config is what a Transport needs. The callbacks come from any goroutine, also from inside Send, and must not block.
type Config struct {
	SIP config.SIP
	// Floating says that an heir takes over the addresses, and will prompt their phones to reconnect at its own
	// pace. Phones' connections are then given up in silence rather than all reset at once.
	Floating bool
	// Backups begins an address's Backup, which ends with ctx. Without it, no connection outlives a crash.
	Backups func(ctx context.Context, address cluster.Address) Backup
	// LetReset, if set, is called for an inherited address once it is known that some connections will not go on.
	// It may block.
	LetReset func(ip netip.Addr) error
	// Drawn, if set, reports whether the network delivers a held address here yet.
	Drawn func(ip netip.Addr) bool
	// Unserved, if set, reports whether a fault keeps the network from being told of a held address.
	Unserved func(ip netip.Addr) bool
	// Returned, if set, reports whether calls may have changed owners without a question to Undelivered about an address.
	Returned func(address cluster.Address) bool
	// CutOff, if set, reports whether the server reaches no end at all, so that no peer is to blame for its silence.
	CutOff func() bool
	// IsCarrier, if set, reports whether a connection comes from a trunk's host.
	IsCarrier func(flow sip.Flow) bool
	// Listens, if set, reports whether a carrier's host is known to take connections from us.
	Listens func(host netip.Addr) bool
	// MaxConnections bounds connections. 0 takes three fifths of the limit on open files.
	MaxConnections int
	Gate           gate.Gate
	// Turns, if set, has datagrams read and sent in the turns of a busy loop.
	Turns *loop.Turns
	// OnMessage gets each message with the time of its arrival at the machine. It alone may block, for a message on a
	// connection, which is then read no further.
	OnMessage func(message sipgo.Message, flow sip.Flow, at time.Time)
	// OnFlowFailed gets each packet for which there was no connection, or whose connection broke before it was acknowledged.
	// It also gets some that were sent, but to which no response can come yet.
	OnFlowFailed func(sip.Packet)
	// OnDialledLost, if set, is told when a connection ends that we opened and that has worked. It must not block.
	OnDialledLost func(sip.Flow)
	Log           *slog.Logger
}

// Transport is safe for concurrent use.
type Transport struct {
	cfg    Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	tls    *certificates
	quota  *quota
	resets *resets
	inbox  *inbox
	outbox *outbox

	registering, connecting *crowd
	pauses, outages         pauses
	cuts                    cuts
	holdUps                 holdUps
	started                 clock.Boot
	// closing has the *site of each address that has been released, until its connections are closed.
	closing sync.Map

	mu    sync.RWMutex
	sites map[netip.Addr]*site
}

// Start returns a transport that holds no address yet. It closes when ctx ends.
func Start(ctx context.Context, cfg Config) (*Transport, error) {
	certificates, err := loadCertificates(cfg.SIP, cfg.Log)
	if err != nil {
		return nil, err
	}
	t := &Transport{cfg: cfg, tls: certificates, outbox: newOutbox(cfg.Turns), registering: newCrowd(), connecting: newCrowd(), sites: map[netip.Addr]*site{}}
	t.started, t.holdUps.of = clock.BootNow(), recent.New[holdUpKey, *holdUp](keptHoldUps)
	if t.quota, err = newQuota(cfg.MaxConnections); err != nil {
		return nil, err
	}
	if t.inbox, err = newInbox(); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(ctx)
	t.group.Go(func() { t.inbox.run(t.ctx, cfg.Turns) })
	if t.resets, err = newResets(t); err != nil {
		t.Close()
		return nil, err
	}
	t.group.Go(func() { t.resets.run(t.ctx) })
	t.group.Go(func() { t.registering.Run(t.ctx) })
	t.group.Go(func() { t.connecting.Run(t.ctx) })
	t.group.Go(func() { t.outbox.run(t.ctx) })
	t.group.Go(t.watchClock)
	t.group.Go(func() {
		defer tcprepair.Prepare()()
		<-t.ctx.Done()
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, s := range t.sites {
			s.close()
		}
		clear(t.sites)
	})
	return t, nil
}

// Close stops all sending for good, and returns when every socket is closed.
func (t *Transport) Close() {
	t.cancel()
	t.group.Wait()
}

// Hold starts to serve an address, which need not be on an interface yet. Holding it twice changes nothing.
func (t *Transport) Hold(address cluster.Address) error {
	ip := address.IP
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.ctx.Err(); err != nil || t.sites[ip] != nil {
		return err
	}
	s, err := openSite(t, address)
	if err == nil {
		t.sites[ip] = s
	}
	return err
}

// Release stops sending from an address and frees its ports. Datagrams that were sent before leave first.
func (t *Transport) Release(ip netip.Addr) {
	t.outbox.flush()
	t.mu.Lock()
	defer t.mu.Unlock()
	if s := t.sites[ip]; s != nil {
		delete(t.sites, ip)
		s.close()
	}
}

// Retire is Release for an address that no server will serve next. Its connections are reset, so that their peers look elsewhere.
func (t *Transport) Retire(ip netip.Addr) {
	if s := t.site(ip); s != nil {
		s.heirless.Store(true)
	}
	t.Release(ip)
}

func (t *Transport) siteOf(flow sip.Flow) *site { return t.site(flow.Local.Addr()) }

func (t *Transport) site(ip netip.Addr) *site {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.sites[ip]
}

// Send never blocks. A datagram waits only for earlier datagrams. A message for a connection waits behind only
// that connection's earlier messages. The caller does not change the packet's data afterwards.
func (t *Transport) Send(packet sip.Packet) {
	s := t.siteOf(packet.Flow)
	switch {
	case s == nil:
		unsent.WithLabelValues("address").Inc()
	case packet.Flow.Transport == sip.UDP:
		s.sendDatagram(packet.Flow.Remote, packet.Data, packet.Room(maxOutgoing))
	default:
		message := connection.Message{Packet: packet, Label: packet.Label()}
		c := s.streamFor(message)
		if c != nil && c.stalled() {
			c = s.aroundStall(c, message)
		}
		if c != nil {
			c.notePassing(message.Label)
		}
		if c == nil || !c.writer.enqueue(message) {
			if packet.Call != "" && packet.Dial == "" {
				t.quota.expect(packet.Flow.Remote.Addr())
				t.resets.hurry(packet.Flow)
			}
			packet.Untaken = true
			t.failed(packet)
		}
	}
}

func (t *Transport) failed(packet sip.Packet) {
	unsent.WithLabelValues("connection").Inc()
	if t.cfg.OnFlowFailed != nil {
		t.cfg.OnFlowFailed(packet)
	}
}

// receive parses and delivers one message, or refuses it.
func (t *Transport) receive(data []byte, flow sip.Flow, at time.Time) {
	if message := t.parse(data, flow); message != nil {
		t.cfg.OnMessage(message, flow, at)
	}
}

// parse returns nil for a message that needs nothing more.
func (t *Transport) parse(data []byte, flow sip.Flow) sipgo.Message {
	message, err := sip.Parse(data)
	if fault, bad := errors.AsType[*sip.Malformed](err); bad {
		t.refuse(fault, flow)
		return nil
	}
	if received.Inc(); answersKeepAlive(message) {
		return nil
	}
	return message
}

func (t *Transport) refuse(fault *sip.Malformed, flow sip.Flow) {
	malformed.Inc()
	t.cfg.Log.Debug("malformed SIP message", "from", flow.Remote, "fault", fault.Reason)
	if fault.Request != nil {
		t.Send(sip.Reply(fault.Request, flow, fault.Code, fault.Reason))
	}
}

// Sequence returns where a phone's connection stands, to be stored with its binding; zero if the connection is
// gone or the process may not read that. From then on the connection is no stranger.
func (t *Transport) Sequence(flow sip.Flow) sip.Sequence {
	c := t.streamOf(flow)
	if c == nil {
		return sip.Sequence{}
	}
	c.raise(connection.Bound)
	return c.sequence()
}

// Connected reports whether the flow has a connection, or may yet be adopted.
func (t *Transport) Connected(flow sip.Flow) bool {
	s := t.siteOf(flow)
	return s != nil && (s.arrivals.undecided() || s.stream(flow) != nil)
}

// Reset queues the reset of a connection that is gone, though its phone may not know.
func (t *Transport) Reset(flow sip.Flow, at sip.Sequence) {
	if s := t.siteOf(flow); t.resets.add(flow, at) && s != nil {
		s.arrivals.missed(flow)
	}
}

// Registered withdraws Reset, once the phone has registered on the flow.
func (t *Transport) Registered(flow sip.Flow) { t.resets.remove(flow) }

// Forget withdraws Reset, once the flow's binding has ended or moved. If the flow still has a connection, that
// must show that it works, or the phone's calls would go on using it.
func (t *Transport) Forget(flow sip.Flow) {
	t.resets.remove(flow)
	if c := t.streamOf(flow); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.watch.probe(true)
		c.state.Renew()
		c.marker.schedule()
	}
}

// Awaited reports whether a call is waiting for the phone of a connection that is gone.
func (t *Transport) Awaited(flow sip.Flow) bool { return t.resets.hurried(flow) }

func (t *Transport) streamOf(flow sip.Flow) *stream {
	if s := t.siteOf(flow); s != nil {
		return s.stream(flow)
	}
	return nil
}
