package transport

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
)

const (
	// flushTime is how long Pack waits for connections to be read dry, and for their queues to reach the kernel.
	flushTime = 500 * time.Millisecond
	// parcelLife is how long an unpacked connection waits for its address.
	parcelLife = 10 * time.Second
	// deafTime is how long after its release a packed address still draws no reset, while the network follows it.
	deafTime = 400 * time.Millisecond
)

// Movable reports whether Pack would take the flow's connection along, if it has one.
func (t *Transport) Movable(flow sip.Flow) bool {
	c := t.streamOf(flow)
	return c == nil || c.movable()
}

// Pack ends the use of an address's connections, and calls done with those that another transport can go on
// with. The rest are left to their marks, or given up. The address takes no new connection, and must be released.
func (t *Transport) Pack(ip netip.Addr, done func(parcels [][]byte)) {
	s := t.site(ip)
	t.group.Go(func() {
		if s == nil {
			done(nil)
			return
		}
		done(packSite(s))
	})
}

func packSite(s *site) (parcels [][]byte) {
	finished(s.ctx, s.arrivals.settled) // The address may only just have come.
	streams := slices.DeleteFunc(s.stopAccepting(), func(c *stream) bool { return !c.movable() })
	for _, c := range streams {
		c.wire.freeze()
	}
	ctx, cancel := context.WithTimeout(s.ctx, flushTime)
	defer cancel()
	for _, c := range streams {
		var data []byte
		if settle(ctx, c) {
			data = pack(c)
		}
		switch {
		case data != nil:
			parcels = append(parcels, data)
			c.hasLeft.Store(true)
			s.anyLeft.Store(true)
		case c.marker.marked(): // The heir adopts it, as after a crash.
			s.anyLeft.Store(true)
		default:
			c.close()
		}
	}
	moved.WithLabelValues("packed").Add(float64(len(parcels)))
	return parcels
}

// settle waits until a frozen stream is still. From then on nothing is written under its keys.
func settle(ctx context.Context, c *stream) bool {
	if !finished(ctx, c.reader.done) {
		return false
	}
	if written := c.writer.finish(); written != nil && !finished(ctx, written) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.closed
}

// finished waits for done, and prefers it to the end of ctx.
func finished(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	}
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// pack returns nil for a connection that cannot move after all.
func pack(c *stream) []byte {
	p := c.marker.pack()
	var err error
	p.TCP, err = tcprepair.Save(c.wire.TCPConn)
	data, whole := p.encode()
	if err != nil || !whole {
		return nil
	}
	if !c.dialled { // The deaf listener stands in for the socket, whose place the heir needs on loopback.
		c.wire.abort(true)
	} else {
		c.site.t.lingering.Store(portsOf(p.TCP), c.wire)
	}
	return data
}

func portsOf(state tcprepair.State) sip.Flow {
	return sip.Flow{Local: state.Local, Remote: state.Remote}
}

// Unpack makes sockets for another transport's connections, and then calls done. They are served once their
// address is held under the next epoch.
func (t *Transport) Unpack(parcels [][]byte, done func()) {
	t.group.Go(func() {
		defer done()
		var failed error
		for _, data := range parcels {
			if err := t.unpack(data); err != nil {
				failed = err
			} else {
				moved.WithLabelValues("unpacked").Inc()
			}
		}
		if failed != nil {
			t.cfg.Log.Warn("some connections could not move with their address, and are left to their marks", "error", failed)
		}
	})
}

// unpack makes the socket at once, so that the phone's first segment finds it.
func (t *Transport) unpack(data []byte) error {
	p, err := codec.Decode[parcel](data)
	if err != nil {
		return err
	}
	a, ip := &arrival{parcel: p, since: time.Now()}, p.Flow.Local.Addr()
	if err := a.restore(t); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := t.sites[ip]; {
	case t.ctx.Err() != nil:
		a.discard()
	case s != nil:
		s.arrivals.add(a)
	default:
		t.unpacked[ip] = append(t.unpacked[ip], a)
	}
	return nil
}

// discardUnpacked gives up the connections that came before a time.
func (t *Transport) discardUnpacked(before time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ip, waiting := range t.unpacked {
		if waiting[0].since.Before(before) {
			delete(t.unpacked, ip)
			for _, a := range waiting {
				a.discard()
			}
		}
	}
}
