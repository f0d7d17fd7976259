package transport

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/ident"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
)

const (
	watchEvery = time.Second
	// A peer may leave bytes or a probe unacknowledged for stallLimit if there is another way to it. Otherwise a reset
	// gains nothing and some phones take minutes to return, so it has lastWayLimit, which is within a transaction's time.
	stallLimit, lastWayLimit = 10 * time.Second, 30 * time.Second
	// inviteLimit is for an INVITE that could go by another flow, and must ring there before its phone counts as unreachable.
	inviteLimit = 3 * time.Second
	// retryEvery is the longest between two tries, so that a peer which comes back within a limit is heard in time.
	retryEvery = 2 * time.Second
	// silenceLimit is for an idle connection, whose peer has by then missed 30 s of keep-alives.
	silenceLimit = 55 * time.Second
	// kernelLimit keeps the kernel from giving a connection up after some unanswered keep-alives, since it knows neither
	// of an outage nor whether the peer has another flow.
	kernelLimit = 24 * time.Hour
	// mostTries is half of those after which the kernel gives up bytes that it could not send. It has no such limit for lost ones.
	mostTries = 7
)

var (
	// tcpKeepAlive keeps a NAT's mapping open.
	tcpKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 25 * time.Second, Interval: retryEvery}
	tcpProbing   = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}
)

// watch closes a stream whose peer has stopped acknowledging, as when a firewall has forgotten the connection.
// It knows which packets the peer may lack.
type watch struct {
	stream *stream

	mu    sync.Mutex
	wire  *wire // Nil before begin and after end.
	timer *time.Timer
	// owedSince is since when the peer has owed an ACK and made no progress; zero if it owes none.
	owedSince    time.Time
	acknowledged uint32
	flights      []flight
	next         []sip.Packet // Those that are being written.
	// While probing, the kernel asks the peer every second, until it has received more than so many segments.
	probing  bool
	segments uint32
	// replaced says that its phone has registered on another flow, and dialable that we may connect to its peer.
	replaced, dialable bool
	// heldBack says that all that the peer lacks has yet to leave the kernel.
	heldBack bool
}

// flight is a write that the peer may not have, and the count of bytes written at its end.
type flight struct {
	packets []sip.Packet
	end     uint32
}

func (w *watch) begin(socket *wire) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wire, w.dialable, w.timer = socket, w.stream.dialled, time.AfterFunc(silenceLimit, w.check)
}

func (w *watch) running() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.wire != nil
}

// state returns the socket's, unless the stream has closed.
func (w *watch) state() (info unix.TCPInfo, running bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wire == nil {
		return info, false
	}
	return w.info(), true
}

// owe takes on what the peer may lack from another holder, before the stream has its socket.
func (w *watch) owe(p parcel) {
	if len(p.TCP.Unacknowledged) == 0 {
		return
	}
	owed := flight{end: uint32(len(p.TCP.Unsent()))}
	for _, call := range p.Calls {
		owed.packets = append(owed.packets, sip.Packet{Flow: p.Flow, Call: call})
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flights = append(w.flights, owed)
}

// doubts returns what the next holder's watch needs.
func (w *watch) doubts() (calls []ident.CallID, replaced bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wire != nil && len(w.flights) > 0 {
		w.trim()
	}
	return callsOf(append(w.unacknowledged(), w.next...)), w.replaced || w.spared()
}

func callsOf(packets []sip.Packet) (calls []ident.CallID) {
	for _, packet := range packets {
		if packet.Call != "" {
			calls = append(calls, packet.Call)
		}
	}
	slices.Sort(calls)
	return slices.Compact(calls)
}

func (w *watch) unacknowledged() (packets []sip.Packet) {
	for _, f := range w.flights {
		packets = append(packets, f.packets...)
	}
	return packets
}

func (w *watch) writing(packets []sip.Packet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next = packets
}

// wrote reports false if the stream has closed meanwhile, so that the packets are still the caller's.
func (w *watch) wrote(packets []sip.Packet) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next = nil; w.wire == nil {
		return false
	}
	w.flights, w.dialable = append(w.flights, flight{packets, w.wire.written.Load()}), w.dialable || packets[0].Dial != ""
	w.expect()
	return true
}

// probe has the peer show at once that it is there, which also renews a NAT's mapping.
func (w *watch) probe(replaced bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wire == nil {
		return
	}
	w.probing, w.segments, w.replaced = true, w.info().Segs_in, w.replaced || replaced
	_ = w.wire.SetKeepAliveConfig(tcpProbing)
	w.expect()
}

func (w *watch) expect() {
	if w.owedSince.IsZero() {
		w.owedSince = time.Now()
		w.timer.Reset(watchEvery)
	}
}

func (w *watch) check() {
	if w.dead(w.stream.marker.behind() || !w.stream.site.drawn()) {
		w.stream.site.t.cfg.Log.Info("resetting a connection whose peer acknowledges nothing", "remote", w.stream.flow.Remote)
		w.stream.close()
	}
	w.mu.Lock()
	heldBack := w.heldBack
	w.mu.Unlock()
	if heldBack {
		w.stream.marker.barWhileShut()
	}
}

// dead sets the time of the next check, unless it reports true. Time in which the peer is barred from getting
// anything is not held against it.
func (w *watch) dead(barred bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wire == nil || w.wire.frozen.Load() {
		return false
	}
	info, before := w.info(), w.acknowledged
	acknowledged, owes := w.trim()
	w.acknowledged = acknowledged
	if w.spaceTries(owes && info.Unacked == 0); w.heldBack && info.Probes >= mostTries {
		w.wire.countAsSent()
	}
	if w.probing && info.Segs_in != w.segments {
		w.probing, w.replaced = false, false
		_ = w.wire.SetKeepAliveConfig(tcpKeepAlive)
	}
	left := silenceLimit - time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond
	next := max(left, watchEvery)
	if owes || w.probing {
		if w.owedSince.IsZero() || w.acknowledged != before || barred {
			w.owedSince = time.Now()
		}
		left, next = w.limit()-time.Since(w.owedSince), watchEvery
	} else {
		w.owedSince = time.Time{}
	}
	if left <= 0 && !w.stream.site.t.excusesPeers() {
		return true
	}
	w.timer.Reset(next)
	return false
}

// spaceTries lets the kernel back off fully while it cannot send. It gives such a connection up after 15 tries,
// whatever kernelLimit says, and a confirmed mark has the bytes sent at once anyway.
func (w *watch) spaceTries(heldBack bool) {
	if heldBack == w.heldBack {
		return
	}
	most := retryEvery
	if w.heldBack = heldBack; heldBack {
		most = longestBackOff
	}
	_ = rawconn.Control(w.wire.raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(most.Milliseconds()))
	})
}

func (w *watch) limit() time.Duration {
	invites := func(packet sip.Packet) bool { return packet.Spare && bytes.HasPrefix(packet.Data, []byte("INVITE ")) }
	if !w.probing && slices.ContainsFunc(w.unacknowledged(), invites) { // An heir's probe may precede its address.
		return inviteLimit
	}
	if w.replaced || w.dialable || w.spared() {
		return stallLimit
	}
	return lastWayLimit
}

// spared reports whether a packet that the peer lacks could go by another flow.
func (w *watch) spared() bool {
	return slices.ContainsFunc(append(w.unacknowledged(), w.next...), func(packet sip.Packet) bool { return packet.Spare })
}

func (w *watch) info() (info unix.TCPInfo) {
	_ = rawconn.Control(w.wire.raw, func(fd int) error {
		read, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *read
		}
		return err
	})
	return info
}

// trim drops the flights that the peer has, and returns how many bytes that is, and whether it lacks any.
func (w *watch) trim() (acknowledged uint32, owes bool) {
	written := w.wire.written.Load()
	waiting := w.wire.waiting()
	acknowledged = written - uint32(waiting)
	for len(w.flights) > 0 && int32(w.flights[0].end-acknowledged) <= 0 {
		w.flights[0], w.flights = flight{}, w.flights[1:]
	}
	return acknowledged, waiting > 0
}

// end is called before the socket closes. It returns the packets that the peer has not acknowledged.
func (w *watch) end() (lost []sip.Packet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wire == nil {
		return nil
	}
	w.timer.Stop()
	w.trim()
	lost = w.unacknowledged()
	w.wire, w.flights = nil, nil
	return lost
}
