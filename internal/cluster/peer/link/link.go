// Package link carries messages between servers, in order, over mutual TLS. Each incarnation dials every
// other ahead of need, so that a takeover waits for no handshake.
package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/base/priority"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster"
	"stayline/internal/cluster/gate"
	"stayline/internal/cluster/peer"
)

const (
	// maxQueued bounds what waits for one peer, as peer.Message.Room says. The last server's share of a whole provider's
	// calls fits.
	maxQueued = 1 << 16
	// maxFrame has room for the largest call, which a message may carry whole.
	maxFrame   = 4 << 20
	usualFrame = 4 << 10
	// recordSize is TLS's. A buffer of more than maxSpare is not kept for the next write.
	recordSize = 16 << 10
	maxSpare   = 1 << 18
	dialTime   = time.Second
	redial     = 50 * time.Millisecond
	gatePoll   = 5 * time.Millisecond
	// handshakeTime is for a server whose machine answers. To begin again would only add to what makes it slow.
	handshakeTime = 10 * time.Second
	// stuckTime gives up on a connection that delivers nothing: after a partition, a new one is
	// quicker than TCP's backed-off retransmission.
	stuckTime = time.Second
	// unconnectedAfter is longer than one dial, which a single lost packet can spoil.
	unconnectedAfter = dialTime + 300*time.Millisecond
)

var dropped = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_peer_messages_dropped_total", Help: "Messages to other servers dropped at the gate, a full queue or a broken connection.",
})

// Config is a link's settings.
type Config struct {
	Self cluster.Server
	TLS  *tls.Config
	Gate gate.Gate
	// Turns, if set, gathers the messages of each turn of a busy loop.
	Turns *loop.Turns
	// OnMessage is called from one goroutine for each sender, and must not block.
	OnMessage func(from ident.Incarnation, message peer.Message)
	// OnGap says that messages to a server may have been lost, and that the way to it is open again.
	OnGap func(to ident.Incarnation)
	Log   *slog.Logger
}

// hello opens a connection. It names both incarnations, so that nothing meant for one reaches its successor.
type hello struct {
	From ident.Incarnation `cbor:"1,keyasint"`
	To   ident.Incarnation `cbor:"2,keyasint"`
}

// Link is one incarnation's connections.
type Link struct {
	cfg     Config
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	polling sync.Mutex // Held by the one outbox that watches a shut gate for all.
	view    atomic.Pointer[cluster.View]

	mu      sync.Mutex
	peers   map[ident.Incarnation]*outbox
	greeted map[ident.Incarnation]net.Conn // The last connection of each that has made one to this server.
}

// Start listens on the server's PeerLink port.
func Start(ctx context.Context, cfg Config) (*Link, error) {
	l := &Link{cfg: cfg, peers: map[ident.Incarnation]*outbox{}, greeted: map[ident.Incarnation]net.Conn{}}
	listener, err := (&net.ListenConfig{Control: rawconn.BetweenNodes}).Listen(ctx, "tcp4", cfg.Self.Endpoint.For(ident.PeerLink).String())
	if err != nil {
		return nil, err
	}
	l.ctx, l.cancel = context.WithCancel(ctx)
	l.workers.Go(func() {
		accept(l.ctx, listener, func(conn net.Conn) {
			cfg.Log.Debug("a server's connection ended", "from", conn.RemoteAddr(), "error", l.receive(tls.Server(conn, cfg.TLS)))
		})
	})
	return l, nil
}

// Close drops whatever has not been delivered.
func (l *Link) Close() {
	l.cancel()
	l.workers.Wait()
}

// SetView dials the live servers and hangs up on the fenced.
func (l *Link) SetView(view *cluster.View) {
	l.view.Store(view)
	l.mu.Lock()
	defer l.mu.Unlock()
	for inc, out := range l.peers {
		if view.Fenced(inc) {
			out.stop()
			delete(l.peers, inc)
			delete(l.greeted, inc)
		}
	}
	for inc, server := range view.Servers {
		if !server.Fenced && inc != l.cfg.Self.Incarnation && l.peers[inc] == nil && l.ctx.Err() == nil {
			ctx, stop := context.WithCancel(l.ctx)
			out := &outbox{link: l, to: server, made: time.Now(), stop: stop, wake: make(chan struct{}, 1)}
			out.flush = l.cfg.Turns.Output(out.ring)
			l.peers[inc] = out
			l.workers.Go(func() { out.run(ctx) })
		}
	}
}

// Unconnected lists the servers to which no connection has been possible for some time, and those that have never
// made one to this server: its own port may be the blocked one.
func (l *Link) Unconnected() (servers []ident.Incarnation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for inc, out := range l.peers {
		since := out.downSince.Load()
		if since != nil && time.Since(*since) > unconnectedAfter || l.greeted[inc] == nil && time.Since(out.made) > unconnectedAfter {
			servers = append(servers, inc)
		}
	}
	return servers
}

// Send never blocks. It encodes the message at once, so the caller may go on changing it.
func (l *Link) Send(to ident.Incarnation, message peer.Message) {
	l.mu.Lock()
	out := l.peers[to]
	l.mu.Unlock()
	if out == nil || !l.cfg.Gate.Open() || !out.add(message) {
		dropped.Inc()
	}
}

func (l *Link) awaitGate(ctx context.Context) {
	l.polling.Lock()
	defer l.polling.Unlock()
	for !l.cfg.Gate.Open() && clock.Pause(ctx, gatePoll) {
		continue
	}
}

// accept serves each connection until ctx ends, and then closes the listener.
func accept(ctx context.Context, listener net.Listener, serve func(net.Conn)) {
	var served sync.WaitGroup
	defer served.Wait()
	defer listener.Close()
	context.AfterFunc(ctx, func() { listener.Close() })
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			clock.Pause(ctx, redial)
			continue
		}
		served.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			serve(conn)
		})
	}
}

func (l *Link) receive(conn net.Conn) error {
	reader := bufio.NewReaderSize(conn, recordSize)
	_ = conn.SetDeadline(time.Now().Add(handshakeTime))
	greeting, err := readFrame[hello](reader, nil)
	if err != nil {
		return err
	}
	if view := l.view.Load(); greeting.From == 0 && view != nil {
		return join(l.ctx, l.cfg.Self.Endpoint, conn, reader, view, greeting.To)
	}
	if greeting.To != l.cfg.Self.Incarnation {
		return fmt.Errorf("it is meant for incarnation %d", greeting.To)
	}
	if _, err := conn.Write(appendFrame(nil, greeting)); err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Time{})
	l.mu.Lock()
	if last := l.greeted[greeting.From]; last != nil { // A member may still hold older messages for it.
		socketOf(last).Close()
	}
	l.greeted[greeting.From] = conn
	l.mu.Unlock()
	for room := make([]byte, usualFrame); ; {
		message, err := readFrame[peer.Message](reader, room)
		if err != nil {
			return err
		}
		if message != (peer.Message{}) {
			l.cfg.OnMessage(greeting.From, message)
		}
	}
}

// outbox is the way to one other incarnation.
type outbox struct {
	link  *Link
	to    cluster.Server
	made  time.Time
	stop  context.CancelFunc
	wake  chan struct{}
	flush func() // Has ring called.
	// downSince is nil while there is a connection, and while this server may not make one.
	downSince atomic.Pointer[time.Time]

	mu     sync.Mutex
	frames []byte
	count  int
	// overflowed says that a message which nobody repeats has found no room.
	overflowed atomic.Bool
}

func (o *outbox) add(message peer.Message) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if room := message.Room(maxQueued); o.count >= room {
		if room > maxQueued {
			o.overflowed.Store(true)
		}
		return false
	}
	frames := appendFrame(o.frames, message)
	if size := len(frames) - len(o.frames); size > maxFrame { // The receiver would hang up, and so lose what follows it too.
		o.link.cfg.Log.Error("a message is too large for another server", "to", o.to.Name, "bytes", size, "limit", maxFrame)
		return false
	}
	o.frames, o.count = frames, o.count+1
	o.flush()
	return true
}

func (o *outbox) ring() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// take may use the memory of spare for what is added next.
func (o *outbox) take(spare []byte) ([]byte, int) {
	if cap(spare) > maxSpare {
		spare = nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	frames, count := o.frames, o.count
	o.frames, o.count = spare[:0], 0
	return frames, count
}

func (o *outbox) run(ctx context.Context) {
	cfg, gap := o.link.cfg, false
	for failing := time.Now(); ctx.Err() == nil; {
		if !cfg.Gate.Open() { // The kernel would drop the SYN, and TCP repeats it only after a second.
			o.downSince.Store(nil)
			o.link.awaitGate(ctx)
			continue
		}
		began := time.Now()
		o.downSince.CompareAndSwap(nil, &began)
		conn, err := o.dial(ctx)
		if time.Since(began) > stuckTime || err != nil && time.Since(failing) > stuckTime { // What has waited this long is out of date.
			_, count := o.take(nil)
			dropped.Add(float64(count))
			gap = gap || count > 0
		}
		if err == nil {
			o.downSince.Store(nil)
			if gap {
				cfg.OnGap(o.to.Incarnation)
			}
			err = o.send(ctx, conn)
			failing, gap = time.Now(), true
		}
		cfg.Log.Debug("no connection to a server", "to", o.to.Name, "error", err)
		clock.Pause(ctx, redial)
	}
}

func (o *outbox) connect(ctx context.Context, to ident.Endpoint) (*tls.Conn, error) {
	cfg := o.link.cfg
	socket, err := dialerAt(cfg.Self.Endpoint.Addr(), cfg.Gate.Mark).DialContext(ctx, "tcp4", to.For(ident.PeerLink).String())
	if err != nil {
		return nil, err
	}
	secure := cfg.TLS.Clone()
	secure.ServerName = to.Addr().String()
	conn := tls.Client(socket, secure)
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

func (o *outbox) dial(ctx context.Context) (*tls.Conn, error) {
	cfg := o.link.cfg
	conn, err := o.connect(ctx, o.to.Endpoint)
	if members := o.link.view.Load().SignallingTransits(cfg.Self.Incarnation, o.to.Incarnation); err != nil && len(members) > 0 {
		conn, err = o.dialAround(ctx, members)
	}
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { socketOf(conn).Close() })()
	_ = conn.SetDeadline(time.Now().Add(handshakeTime))
	if _, err = conn.Write(appendFrame(nil, hello{From: cfg.Self.Incarnation, To: o.to.Incarnation})); err == nil {
		_, err = readFrame[hello](conn, nil)
	}
	if err != nil {
		socketOf(conn).Close()
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}

func (o *outbox) send(ctx context.Context, conn *tls.Conn) error {
	socket := socketOf(conn)
	_ = socket.SetLinger(0) // The kernel must not go on sending for a closed incarnation.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { socket.Close() })
	o.link.workers.Go(func() { // Nothing comes back, so a read returns when the connection breaks.
		_, err := conn.Read(make([]byte, 1))
		cancel(err)
	})
	if conn.NetConn() != socket {
		o.link.workers.Go(func() {
			if o.awaitDirect(ctx) {
				cancel(errDirect)
			}
		})
	}
	untilPing := func() time.Duration { return clock.UntilBeat(peer.PingEvery(len(o.link.view.Load().Servers))) }
	pings := time.NewTimer(untilPing())
	defer pings.Stop()
	var (
		pace   priority.Pace
		frames []byte
		count  int
	)
	for {
		select {
		case <-o.wake:
			if !o.link.cfg.Turns.Busy() {
				pace.Wait()
			}
			frames, count = o.take(frames)
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-pings.C:
			pings.Reset(untilPing())
			frames, count = appendFrame(frames[:0], peer.Message{}), 0
		}
		switch {
		case len(frames) == 0:
		case !o.link.cfg.Gate.Open():
			dropped.Add(float64(count))
		default:
			if _, err := conn.Write(frames); err != nil {
				dropped.Add(float64(count))
				return err
			}
		}
		if count < maxQueued && o.overflowed.Swap(false) { // A replay would only have met the full queue.
			o.link.cfg.OnGap(o.to.Incarnation)
		}
	}
}

func appendFrame(frames []byte, value any) []byte {
	start := len(frames)
	frames = codec.Append(binary.BigEndian.AppendUint32(frames, 0), value)
	binary.BigEndian.PutUint32(frames[start:], uint32(len(frames)-start-4))
	return frames
}

// readFrame uses the memory of room if that is enough. The value keeps none of it.
func readFrame[T any](reader io.Reader, room []byte) (value T, err error) {
	room = slices.Grow(room[:0], 4)[:4]
	if _, err := io.ReadFull(reader, room); err != nil {
		return value, err
	}
	size := binary.BigEndian.Uint32(room)
	if size > maxFrame {
		return value, fmt.Errorf("a frame of %d bytes exceeds %d", size, maxFrame)
	}
	body := slices.Grow(room[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, body); err != nil {
		return value, err
	}
	return codec.Decode[T](body)
}
