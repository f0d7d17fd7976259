package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/rawconn"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

const (
	// flushTime is how long Pack waits for connections to be read dry, and for their queues to reach the kernel.
	flushTime = 500 * time.Millisecond
	// maxParcel bounds a connection's state. One that is further behind is reset instead.
	maxParcel = 96 << 10
	// parcelLife is how long an unpacked connection waits for its address.
	parcelLife = 10 * time.Second
	// deafTime is how long after its release a packed address still draws no reset, while the network follows it.
	deafTime = 400 * time.Millisecond
)

// parcel is a connection on its way to the next holder of its address.
type parcel struct {
	Flow sip.Flow         `cbor:"1,keyasint"`
	TCP  tcprepair.State  `cbor:"2,keyasint"`
	TLS  *tlsrecord.State `cbor:"3,keyasint,omitempty"`
	// Unread is a REGISTER that has had no answer, and the start of the next message.
	Unread []byte `cbor:"4,keyasint,omitempty"`
	Stored bool   `cbor:"5,keyasint,omitempty"`
	Kept   bool   `cbor:"6,keyasint,omitempty"`
}

// unpacked is a parcel whose socket exists, so that the phone's first segment finds it.
type unpacked struct {
	parcel
	conn *net.TCPConn
	at   time.Time
}

// Movable reports whether Pack would take the flow's connection along, if it has one.
func (t *Transport) Movable(flow sip.Flow) bool {
	c := t.streamOf(flow)
	return c == nil || c.movable()
}

// Pack ends the use of an address's connections, and calls done with those that another transport can go on
// with. The rest are given up. The address takes no new connection, and must be released.
func (t *Transport) Pack(ip netip.Addr, done func(parcels [][]byte)) {
	s := t.site(ip)
	t.group.Go(func() {
		if s == nil {
			done(nil)
			return
		}
		done(s.pack())
	})
}

func (s *site) pack() (parcels [][]byte) {
	streams := slices.DeleteFunc(s.stopAccepting(), func(c *stream) bool { return !c.movable() })
	for _, c := range streams {
		c.wire.freeze()
	}
	ctx, cancel := context.WithTimeout(s.ctx, flushTime)
	defer cancel()
	for _, c := range streams {
		var data []byte
		if c.settle(ctx) {
			data = c.pack()
		}
		if data == nil {
			c.close()
		} else {
			parcels = append(parcels, data)
			c.hasLeft.Store(true)
			s.anyLeft.Store(true)
		}
	}
	moved.WithLabelValues("packed").Add(float64(len(parcels)))
	return parcels
}

func (c *stream) movable() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, resumable := c.conn.(*tlsrecord.Conn)
	return c.conn != nil && c.wire.repairable() && (resumable || c.flow.Transport == sip.TCP)
}

// settle waits until a frozen stream is still. From then on nothing is written under its keys.
func (c *stream) settle(ctx context.Context) bool {
	if !finished(ctx, c.readerDone) {
		return false
	}
	c.mu.Lock()
	c.packed = true
	written := c.writerDone
	c.mu.Unlock()
	if written != nil && !finished(ctx, written) {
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
func (c *stream) pack() []byte {
	p := parcel{Flow: c.flow, Unread: c.unread, Stored: c.stored.Load(), Kept: c.kept.Load()}
	if register := c.register.Load(); register != nil {
		p.Unread = slices.Concat(*register, p.Unread)
	}
	if secure, is := c.conn.(*tlsrecord.Conn); is {
		p.TLS = new(secure.State())
	}
	var err error
	p.TCP, err = tcprepair.Save(c.wire.TCPConn)
	data := codec.Encode(p)
	if err != nil || len(data) > maxParcel {
		return nil
	}
	if !c.dialled { // The deaf listener stands in for the socket, whose place the heir needs on loopback.
		c.wire.abort(true)
	}
	return data
}

// Unpack makes sockets for another transport's connections, and then calls done. They are served once their
// address is held. No parcel may be unpacked twice.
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
			t.cfg.Log.Warn("some connections could not move with their address, and will be reset", "error", failed)
		}
	})
}

func (t *Transport) unpack(data []byte) error {
	p, err := codec.Decode[parcel](data)
	if err != nil {
		return err
	}
	conn, err := tcprepair.Restore(t.ctx, t.dialer(), p.TCP)
	if err != nil {
		return err
	}
	u, ip := unpacked{p, conn, time.Now()}, p.Flow.Local.Addr()
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := t.sites[ip]; {
	case t.ctx.Err() != nil:
		u.discard()
	case s != nil:
		s.resume(u)
	default:
		t.unpacked[ip] = append(t.unpacked[ip], u)
	}
	return nil
}

func (u unpacked) discard() {
	if raw, err := u.conn.SyscallConn(); err == nil {
		_ = rawconn.Control(raw, tcprepair.Silence)
	}
	_ = u.conn.Close()
}

// discardUnpacked gives up the connections that came before a time.
func (t *Transport) discardUnpacked(before time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ip, waiting := range t.unpacked {
		if waiting[0].at.Before(before) {
			delete(t.unpacked, ip)
			for _, u := range waiting {
				u.discard()
			}
		}
	}
}

// resume takes on connections. Messages for them queue from now on, while their sockets are made ready one after
// another behind it: a thousand at once would hold up the address's audio.
func (s *site) resume(waiting ...unpacked) {
	streams := make([]*stream, len(waiting))
	for i, u := range waiting {
		c := newStream(s, u.Flow)
		c.unread, c.dialled = u.Unread, u.TCP.Local != u.Flow.Local
		c.stored.Store(u.Stored)
		c.kept.Store(u.Kept)
		streams[i] = c
		s.add(c)
	}
	s.t.group.Go(func() {
		for i, c := range streams {
			if conn := c.reopen(waiting[i]); conn == nil {
				c.close()
			} else {
				s.t.group.Go(func() { c.serve(conn) })
			}
		}
	})
}

// reopen returns nil if the stream cannot go on.
func (c *stream) reopen(u unpacked) net.Conn {
	if !c.attach(u.conn) || !c.site.t.quota.admit(c) {
		return nil
	}
	if c.wire.hush.end(); u.TLS == nil {
		return c.wire
	}
	secure, err := tlsrecord.Resume(c.wire, *u.TLS)
	if err != nil {
		c.site.t.cfg.Log.Warn("cannot go on with a connection", "remote", c.flow.Remote, "error", err)
		return nil
	}
	return secure
}
