package transport

import (
	"net"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/sip/connection"
)

const (
	// retryEvery is the longest between two tries, so that a peer which comes back within a limit is heard in time.
	retryEvery = 2 * time.Second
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

// watch shows a stream's machine what the kernel knows of its peer, whenever that asks. It is under the stream's lock.
type watch struct {
	stream *stream
	timer  *time.Timer // Nil unless the stream has opened and not yet closed.
	// heldBack says that all that the peer lacks has yet to leave the kernel.
	heldBack bool
}

// soon is called with the lock held.
func (w *watch) soon(due bool) {
	if due && w.timer != nil {
		w.timer.Reset(connection.WatchEvery)
	}
}

// probe has the peer show at once that it is there, which also renews a NAT's mapping. It is called with the lock held.
func (w *watch) probe(replaced bool) {
	if c := w.stream; w.timer != nil {
		w.soon(c.state.Probe(clock.BootNow(), c.wire.info().Segs_in, replaced))
		_ = c.wire.SetKeepAliveConfig(tcpProbing)
	}
}

func (w *watch) check() {
	c, t := w.stream, w.stream.site.t
	listens := t.cfg.Listens != nil && c.wire.waiting() > 0 && c.isCarriers() && t.cfg.Listens(c.flow.Remote.Addr())
	if w.dead(connection.Signs{Barred: !c.site.drawn(), CutOff: t.cuts.excuses(), Excused: t.excusesPeers(), Listens: listens}) {
		t.cfg.Log.Info("resetting a connection whose peer acknowledges nothing", "remote", c.flow.Remote)
		c.close()
	}
}

// dead sets the time of the next check, unless it reports true.
func (w *watch) dead(signs connection.Signs) bool {
	c := w.stream
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.timer == nil || c.wire.frozen.Load() {
		return false
	}
	info, probing := c.wire.info(), c.state.Probing()
	c.noteAcknowledged()
	if w.spaceTries(c.wire.waiting() > 0 && info.Unacked == 0); w.heldBack {
		if info.Probes >= mostTries {
			c.wire.countAsSent()
		}
		c.marker.barWhileShut()
	}
	signs.Segments, signs.Silence = info.Segs_in, time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond
	next := c.state.Check(clock.BootNow(), signs)
	if probing && !c.state.Probing() {
		_ = c.wire.SetKeepAliveConfig(c.pulse.keepAlive())
	}
	if next != 0 {
		w.timer.Reset(next)
	}
	return next == 0
}

// spaceTries lets the kernel back off fully while it cannot send. It gives such a connection up after 15 tries,
// whatever kernelLimit says, and a confirmed mark has the bytes sent at once anyway.
func (w *watch) spaceTries(heldBack bool) {
	switch {
	case heldBack == w.heldBack:
	case heldBack:
		w.stream.wire.retryWithin(longestBackOff)
	default:
		w.stream.wire.retryWithin(retryEvery)
	}
	w.heldBack = heldBack
}
