package transport

import (
	"net"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

const (
	// An adopted connection on which nothing has come is checked gapChecks times. The first check only provokes
	// an ACK, so the peer has as long to send again what is missing as it has for the rest of any message.
	gapCheckEvery = messageTimeout / 2
	gapChecks     = 4
	// backlogProbe is when a peer is made to say how much it has of bytes that count as sent, once the network has
	// followed the address. The kernel would wait 3 s, repeat bytes that the peer has, and take all that time for a round trip.
	backlogProbe = 250 * time.Millisecond
)

// arrival is a connection of the address's last holder, on its way to being served here.
type arrival struct {
	parcel
	since time.Time // When the parcel was made.
	// adopted says that the parcel is a mark, and not the last word of a holder that was alive.
	adopted bool
	conn    *net.TCPConn // Nil until it is restored.
}

// restore makes the socket. Its resets are held back from the start, since an heir may die in turn.
func (a *arrival) restore(t *Transport) (err error) {
	if old, lingers := t.lingering.LoadAndDelete(portsOf(a.TCP)); lingers { // The address has come straight back.
		old.(*wire).abort(true)
	}
	dialer := t.dialer()
	if a.Kept && t.cfg.Backups != nil {
		dialer.Control = func(network, address string, raw syscall.RawConn) error {
			_ = rawconn.Control(raw, func(fd int) error { return setPriority(fd, gate.AcknowledgeOnly(a.TCP.Next.Receive)) })
			return t.control(network, address, raw)
		}
	}
	a.TCP = a.TCP.After(time.Since(a.since))
	a.conn, err = tcprepair.Restore(t.ctx, dialer, a.TCP)
	return err
}

func (a *arrival) discard() {
	if a.conn == nil {
		return
	}
	if raw, err := a.conn.SyscallConn(); err == nil {
		_ = rawconn.Control(raw, tcprepair.Silence)
	}
	_ = a.conn.Close()
}

// resume has a stream go on from the parcel, or says why it cannot.
func (a *arrival) resume(c *stream) obstacle {
	t := c.site.t
	if a.conn == nil {
		if err := a.restore(t); err != nil {
			t.cfg.Log.Debug("cannot restore a connection", "remote", c.flow.Remote, "error", err)
			return noSocket
		}
	}
	unread, arrivals := a.input(time.Since(a.since))
	c.dialled, c.reader.unread = a.TCP.Local != a.Flow.Local, unread
	if !c.attachAt(a.conn, a.TCP.After(tcprepair.ClockLead)) {
		return noSocket
	}
	now, quiet := clock.BootNow(), a.Quiet+time.Since(a.since)
	c.wire.heard.Store(int64(now.Add(-quiet)))
	if c.wire.backOff.inherited = arrivals; a.HoldsBack {
		c.wire.backOff.unserved = now.Add(-longestHeld)
	} else if a.adopted {
		c.wire.backOff.unserved = t.unservedSince(now, now.Add(-quiet))
	}
	if !t.quota.admit(c) {
		return overLimit
	}
	var conn net.Conn = c.wire
	if c.wire.hush.end(); a.TLS != nil {
		secure, err := tlsrecord.Resume(c.wire, *a.TLS)
		if err != nil {
			return oldCipher
		}
		conn = secure
	}
	c.begin(conn)
	c.watch.probe(a.Replaced) // It cannot know how long the connection had been quiet.
	c.marker.resume(a.Urge)
	c.proven.Store(true)
	if a.Urge&inCall != 0 {
		t.quota.called(c)
	}
	if a.adopted {
		// The peer may have been backing off since it was last heard, as it does through an outage.
		time.AfterFunc(min(quiet, longestBackOff), func() { watchForGap(c, 1) })
	}
	unsent := a.TCP.Unsent()
	if c.wire.backOff.unserved != 0 {
		c.writer.pong()
		watchForBackOff(c, uint32(len(unsent)))
	}
	if len(unsent) < len(a.TCP.Unacknowledged) {
		time.AfterFunc(backlogProbe, func() { c.wire.missesBytes() })
	}
	t.group.Go(func() {
		if _, err := c.wire.send(unsent); err != nil {
			c.close()
		}
		c.run()
	})
	return ""
}

// watchForGap resets a connection whose last holder acknowledged bytes that no mark has, as one can
// that lacks the kernel's gate or has much to send. Nobody has them any more.
func watchForGap(c *stream, check int) {
	time.AfterFunc(gapCheckEvery, func() {
		switch misses := c.wire.missesBytes(); {
		case c.watch.running() && c.site.t.excusesPeers():
			watchForGap(c, check)
		case misses && check > 1:
			c.resetForGap()
		case check < gapChecks && c.wire.read.Load() == 0 && c.site.ctx.Err() == nil:
			watchForGap(c, check+1)
		}
	})
}

func (c *stream) resetForGap() {
	notAdopted.WithLabelValues(string(missedBytes)).Inc()
	c.site.t.cfg.Log.Warn("resetting an adopted connection", "remote", c.flow.Remote, "reason", missedBytes)
	c.close()
}
