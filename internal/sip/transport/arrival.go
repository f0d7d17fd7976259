package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/rawconn"
	"stayline/internal/cluster/gate"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

const (
	// An adopted connection on which nothing has come is checked gapChecks times. The first check only provokes
	// an ACK, so the peer has as long to send again what is missing as it has for the rest of any message.
	gapCheckEvery = messageTimeout / 2
	gapChecks     = 4
	// A killed process keeps its sockets for a moment, which matters to an heir on the same machine. All of an address's
	// connections together wait for that dyingPauses times, since a frozen one keeps them.
	dyingPause, dyingPauses = 5 * time.Millisecond, 50
)

// arrival is a connection of the address's last holder, on its way to being served here.
type arrival struct {
	connection.Mark
	since time.Time // When the mark was made.
	// notBefore keeps its first ACK from overtaking the hints of hastenAhead.
	notBefore time.Time
}

// The obstacles that only an heir meets.
const (
	noBackup    connection.Obstacle = "no_backup"
	oldCipher   connection.Obstacle = "cipher" // Of a server that runs another release.
	noSocket    connection.Obstacle = "socket"
	overLimit   connection.Obstacle = "limit"
	formerOwner connection.Obstacle = "former_owner"
	missedBytes connection.Obstacle = "gap"
)

// adopt is the first step, at once. The peer may be backing off from an outage, unless a live holder has just left it.
func (a *arrival) adopt(c *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, now := c.site, clock.BootNow()
	if c.state.Adopt(now, a.Mark, time.Since(a.since)); !s.wasHanded(a) {
		c.state.Suspect(s.t.unservedSince(now, c.state.Heard(), takeoverTime))
	}
	c.setMayOwe(true)
}

func (s *site) wasHanded(a *arrival) bool { return s.planned && a.Epoch+1 == s.epoch }

// restore makes the socket. Its resets are held back from the start, since an heir may die in turn.
func (a *arrival) restore(t *Transport) (*net.TCPConn, error) {
	dialer := t.dialer()
	if a.Kept {
		dialer.Control = func(network, address string, raw syscall.RawConn) error {
			err := t.control(network, address, raw) // First, since it resets the priority.
			_ = rawconn.Control(raw, func(fd int) error { return setPriority(fd, gate.AcknowledgeOnly(a.TCP.Next.Receive)) })
			return err
		}
	}
	state := a.TCP.After(time.Since(a.since))
	conn, err := tcprepair.Restore(t.ctx, dialer, state)
	if err == nil {
		a.TCP = state
	}
	return conn, err
}

// resume is the second step, in the arrival's turn. It serves the stream, or says why it cannot.
func (a *arrival) resume(c *stream) connection.Obstacle {
	t := c.site.t
	conn, err := a.restore(t)
	for paused := &c.site.arrivals.paused; errors.Is(err, syscall.EADDRNOTAVAIL) && *paused < dyingPauses && clock.Pause(c.site.ctx, dyingPause); *paused++ {
		conn, err = a.restore(t)
	}
	if err != nil {
		t.cfg.Log.Debug("cannot restore a connection", "remote", c.flow.Remote, "error", err)
		return noSocket
	}
	c.dialled, a.TCP = a.TCP.Local != a.Flow.Local, a.TCP.After(tcprepair.ClockLead)
	if !c.attachAt(conn, a.TCP) {
		return noSocket
	}
	if !t.quota.admit(c) {
		return overLimit
	}
	var secure *tlsrecord.Conn
	if c.wire.hush.end(); a.TLS != nil {
		if secure, err = tlsrecord.Resume(c.wire, *a.TLS); err != nil {
			return oldCipher
		}
	}
	if a.Urge.InCall() {
		t.quota.called(c)
	}
	if !a.serve(c, secure) {
		return noSocket
	}
	return ""
}

// serve reports whether the stream is still wanted.
func (a *arrival) serve(c *stream, secure *tlsrecord.Conn) (wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, unsent := clock.BootNow(), len(a.TCP.Unsent())
	if c.reader.unread, wanted = c.state.Resume(now, a.TCP, c.dialled); !wanted {
		return false
	}
	c.secure, c.watch.timer = secure, time.AfterFunc(connection.SilenceLimit, c.watch.check)
	c.watch.probe(false)        // It cannot know how long the connection had been quiet.
	c.marker.mark(c.state.Mark) // Nothing need wait for it, since the backup has no older one.
	if unsent > 0 {
		c.writer.launch()
	}
	if a.WebSocket != nil {
		if c.reader.frames = new(*a.WebSocket); a.WebSocket.Pong != nil {
			c.writer.control(a.WebSocket.Pong)
		}
	}
	if c.writer.start(); c.state.Suspected() {
		c.writer.pong()
		watchForBackOff(c, uint32(unsent))
	} else {
		catchUp(c, now, unsent < len(a.TCP.Unacknowledged))
	}
	awaitBackOff(c, c.state.Heard())
	c.site.t.group.Go(c.reader.run)
	return true
}

// awaitBackOff comes before watchForGap. The peer may have been backing off from when it was last heard until the
// network followed the address, and then waits for up to as long again.
func awaitBackOff(c *stream, heard clock.Boot) {
	if c.site.drawn() {
		time.AfterFunc(min(clock.BootNow().Sub(heard), longestBackOff), func() { watchForGap(c, heard, 1, 0) })
	} else if c.site.ctx.Err() == nil {
		time.AfterFunc(time.Second, func() { awaitBackOff(c, heard) })
	}
}

// watchForGap resets a connection whose last holder acknowledged bytes that no mark has, as one can that lacks the
// kernel's gate. Nobody has them any more. A peer that does not answer a probe is out of reach, and so backing off further.
// before is how many segments had come when the last was sent.
func watchForGap(c *stream, heard clock.Boot, check int, before uint32) {
	time.AfterFunc(gapCheckEvery, func() {
		segments := c.wire.info().Segs_in
		switch misses := c.wire.missesBytes(); {
		case !c.isOpen() || c.site.ctx.Err() != nil:
		case c.site.t.excusesPeers() || c.site.t.cuts.excuses():
			watchForGap(c, heard, check, segments)
		case misses && check > 1:
			c.resetForGap()
		case check > 1 && segments == before:
			awaitBackOff(c, heard)
		case check < gapChecks && c.wire.read.Load() == 0:
			watchForGap(c, heard, check+1, segments)
		}
	})
}

func (c *stream) resetForGap() {
	notAdopted.WithLabelValues(string(missedBytes)).Inc()
	c.site.t.cfg.Log.Warn("resetting an adopted connection", "remote", c.flow.Remote, "reason", missedBytes)
	c.close()
}
