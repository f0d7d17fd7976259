package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/sip"
)

const (
	// A phone's TCP waits this long before its first retransmission, and twice as long before each further one.
	firstRetransmission = 200 * time.Millisecond
	// answerTimeout is how long a phone that gives its connections up leaves a request unanswered.
	answerTimeout = 10 * time.Second
	connectEvery  = 2 * time.Second
)

// stream is a phone's ua.Flow over TCP, through all its connections.
type stream struct {
	party *party
	// patient says that only a reset makes it connect again.
	patient      bool
	port         uint16
	current      *connection   // Nil while it connects.
	gaps         []span        // From the last fault before a connection was lost until it had registered on another.
	registeredAt time.Duration // On the current connection; zero until then.
	waiting      [][]byte
	stalled      bool // The network loses all that the phone sends.
}

// connection is between a phone and one incarnation, and dies with it unless it has moved.
type connection struct {
	*stream
	holder *incarnation
	// packedBy has sent it ahead of its address, and ignores its segments.
	packedBy *incarnation
	flow     sip.Flow
	// unacknowledged are the phone's messages, of which the holder has read the first few.
	unacknowledged [][]byte
	read           int
	// unanswered are the requests that a holder has read and sent no response to. They move with the connection.
	unanswered [][]byte
	heardAt    time.Duration
	arrivesAt  time.Duration // Of the holder's last message, which no later one overtakes.
}

func (*stream) Transport() scenario.Transport { return scenario.TCP }
func (s *stream) SentBy() netip.AddrPort      { return netip.AddrPortFrom(s.party.address.Addr(), s.port) }
func (s *stream) Server() netip.AddrPort      { return s.party.server }
func (s *stream) Up() bool                    { return s.current != nil }

// disconnected reports whether the party uses TCP, and has no connection on which the cluster could reach it.
func (p *party) disconnected() bool {
	s := p.stream
	return s != nil && (s.current == nil || s.registeredAt == 0 || s.current.holder != s.answering())
}

// answering returns the incarnation whose kernel would answer a segment now, or nil.
func (s *stream) answering() *incarnation {
	ip := s.party.server.Addr()
	if in := s.party.stage.world.routes[ip]; in != nil && !in.renewer.ended && in.open() && in.held[ip] {
		return in
	}
	return nil
}

func (s *stream) connect() {
	w, holder := s.party.stage.world, s.answering()
	if holder == nil {
		w.after(connectEvery, s.connect)
		return
	}
	s.port, s.registeredAt = s.port+1, 0
	s.current = &connection{stream: s, holder: holder, flow: sip.Flow{Transport: sip.TCP, Local: s.party.server, Remote: s.SentBy()}}
	holder.connections[s.current.flow] = s.current
	s.party.registration.Register(trace.Reconnect)
	for _, data := range s.waiting {
		s.Send(data, s.party.server)
	}
	s.waiting = nil
}

func (s *stream) Send(data []byte, _ netip.AddrPort) {
	w, c := s.party.stage.world, s.current
	if s.party.noteBye(data); c == nil {
		s.waiting = append(s.waiting, data)
		return
	}
	w.street.trace(s.party, data, "=>", c.flow.Local, false)
	if c.unacknowledged = append(c.unacknowledged, data); len(c.unacknowledged) == 1 {
		w.after(s.party.rtt/2, func() { c.transmit(firstRetransmission) })
	}
	if sentAt := w.now; !s.patient && !bytes.HasPrefix(data, []byte("SIP/")) && !bytes.HasPrefix(data, []byte("ACK ")) {
		w.after(answerTimeout, func() {
			if c.heardAt <= sentAt {
				c.reset()
			}
		})
	}
}

// transmit backs off while nothing is acknowledged.
func (c *connection) transmit(wait time.Duration) {
	if c.flush(); c.current == c && len(c.unacknowledged) > 0 {
		c.party.stage.world.after(wait, func() { c.transmit(2 * wait) })
	}
}

// flush sends what is unacknowledged. A holder behind a shut gate still reads the first segment.
func (c *connection) flush() {
	if c.stalled {
		return
	}
	in, answering, arriving := c.holder, c.answering(), 0
	switch known := in.connections[c.flow] == c; {
	case c.current != c || len(c.unacknowledged) == 0 || answering != nil && answering == c.packedBy:
	case known && answering == in:
		arriving = len(c.unacknowledged)
	case answering != nil:
		c.reset()
	case known && in.world.routes[c.flow.Local.Addr()] == in:
		arriving = 1
	}
	for ; c.read < arriving; c.read++ {
		data := c.unacknowledged[c.read]
		if !bytes.HasPrefix(data, []byte("SIP/")) && !bytes.HasPrefix(data, []byte("ACK ")) {
			c.unanswered = append(c.unanswered, data)
		}
		in.receive(data, c.flow)
	}
	if answering == in && in != c.packedBy {
		c.unacknowledged, c.read = nil, 0
	}
}

func (c *connection) deliver(data []byte) {
	w := c.party.stage.world
	w.street.trace(c.party, data, "<=", c.flow.Local, c.current != c)
	if bytes.HasPrefix(data, []byte("SIP/")) {
		c.unanswered = slices.DeleteFunc(c.unanswered, func(request []byte) bool { return sameTransaction(request, data) })
	}
	c.arrivesAt = max(c.arrivesAt, w.now+c.party.rtt/2)
	w.after(c.arrivesAt-w.now, func() {
		if c.current != c {
			delete(c.holder.connections, c.flow) // The phone's reset.
			return
		}
		if c.heardAt = w.now; c.registeredAt == 0 && bytes.HasPrefix(data, []byte("SIP/2.0 200")) && bytes.Contains(data, []byte(" REGISTER\r\n")) {
			if c.registeredAt = w.now; len(c.gaps) > 0 {
				c.gaps[len(c.gaps)-1].to = w.now + recoveryTime
			}
		}
		c.flush() // The segment acknowledges what the holder has read, which ends the back-off.
		c.party.take(data, c.flow.Local, c.stream)
	})
}

// reset has the phone learn that its connection is gone.
func (c *connection) reset() {
	if w := c.party.stage.world; c.current == c {
		w.note("%s@%s loses its connection", c.party.User, c.party.Domain)
		c.current = nil
		if c.registeredAt != 0 {
			c.gaps = append(c.gaps, span{c.brokeAt(), runLimit})
		}
		c.party.registration.Stop()
		c.party.FlowFailed(c.stream)
		w.after(w.between(100*time.Millisecond, 500*time.Millisecond), c.connect)
	}
}

// brokeAt returns the start of the first fault since the connection last brought a message, or else that time.
func (c *connection) brokeAt() time.Duration {
	for _, fault := range c.party.stage.world.faults.blows {
		if fault.to > c.heardAt {
			return fault.from
		}
	}
	return c.heardAt
}

// resetInherited stands for the resets that an address's new holder provokes.
func (in *incarnation) resetInherited(ip netip.Addr) {
	w := in.world
	for _, s := range w.street.streams {
		if c := s.current; c != nil && c.flow.Local.Addr() == ip && in.connections[c.flow] != c {
			w.after(w.between(10*time.Millisecond, 2*time.Second), c.reset)
		}
	}
}
