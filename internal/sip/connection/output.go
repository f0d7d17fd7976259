package connection

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/tlsrecord"
)

const (
	// maxQueued is how far a peer may fall behind before its connection is closed.
	maxQueued, maxQueuedStranger = 4 << 20, 64 << 10
	// writeSize is how much of the queue goes under one mark, unless one message is larger.
	writeSize = 16 << 10
)

// Message is a packet on its way out.
type Message struct {
	sip.Packet
	Label sip.Label
	// Framed says that Data is one of WebSocket's control frames.
	Framed bool
}

// ServesCall tells a message that only a phone or a carrier is ever sent.
func (m Message) ServesCall() bool {
	return m.Call != "" || m.Label.Method != "" && m.Label.Status < 200
}

// output has each message that the peer may lack, in one of flights, taken and queue, in that order.
type output struct {
	flights      []flight
	taken, queue []Message
	queued       int
	// released is the offset up to which bytes have been given out to be sent.
	released uint32
}

// flight is what was staged together, and the offset of its end.
type flight struct {
	messages []Message
	end      uint32
}

func (o *output) unacknowledged() (messages []Message) {
	for _, f := range o.flights {
		messages = append(messages, f.messages...)
	}
	return messages
}

func (o *output) unstaged() []Message { return slices.Concat(o.taken, o.queue) }

// inherit puts the last holder's queue ahead of this one's.
func (o *output) inherit(queue []Waiting) {
	var messages []Message
	for _, waiting := range queue {
		message := Message{Packet: waiting.Packet, Framed: waiting.Framed}
		if !message.Framed {
			message.Label = waiting.Packet.Label()
		}
		messages, o.queued = append(messages, message), o.queued+len(message.Data)
	}
	o.queue = append(messages, o.queue...)
}

// Backlog returns the size of the messages that have yet to be taken.
func (m *Machine) Backlog() int { return m.out.queued }

// Admission is what becomes of a message that is offered.
type Admission uint8

// The admissions.
const (
	Queued Admission = iota
	// Refused says that the connection is leaving or gone.
	Refused
	// Overflowed says that the connection must be Abandoned.
	Overflowed
)

// Enqueue offers a message.
func (m *Machine) Enqueue(message Message) Admission {
	limit := maxQueuedStranger
	if m.standing != Stranger || message.Dial != "" {
		limit = maxQueued
	}
	switch {
	case m.phase > Open:
		return Refused
	case m.out.queued+len(message.Data) > limit:
		return Overflowed
	case message.Label.Answers(sipgo.REGISTER):
		m.in.registering = false
	}
	m.out.queue, m.out.queued = append(m.out.queue, message), m.out.queued+len(message.Data)
	return Queued
}

// Writable reports whether Take has something.
func (m *Machine) Writable() bool {
	return (m.phase == Open || m.phase == Leaving) && len(m.out.queue) > 0
}

// Take returns the front of the queue, to be framed and sealed for Stage.
func (m *Machine) Take() []Message {
	if !m.Writable() {
		return nil
	}
	o := &m.out
	count, size := 1, len(o.queue[0].Data)
	for ; count < len(o.queue) && size+len(o.queue[count].Data) <= writeSize; count++ {
		size += len(o.queue[count].Data)
	}
	if o.taken, o.queue, o.queued = o.queue[:count:count], o.queue[count:], o.queued-size; len(o.queue) == 0 {
		o.queue = nil
	}
	return o.taken
}

// Stage adds the taken messages to the stream as data, which under TLS has left the given keys. A request counts as
// answered only in the same mark as its response. Stage reports false if the stream has ended here.
func (m *Machine) Stage(now time.Time, data []byte, keys tlsrecord.Keys) bool {
	if m.phase > Leaving {
		return false
	}
	for _, message := range m.out.taken {
		m.in.answer(message.Label)
		m.marks.urge = m.marks.urge.after(message, now)
		m.watch.dialable = m.watch.dialable || message.Dial != ""
	}
	if m.tls != nil {
		m.tls.Out = keys
	}
	m.tcp.Next.Send, m.tcp.Unacknowledged = m.tcp.Next.Send+uint32(len(data)), append(m.tcp.Unacknowledged, data...)
	m.out.flights, m.out.taken = append(m.out.flights, flight{m.out.taken, m.tcp.Next.Send}), nil
	return true
}

// Release returns, once, the bytes that may now be sent.
func (m *Machine) Release() []byte {
	from, to, tail := m.out.released, m.tcp.Next.Send, m.tcp.Unacknowledged
	if m.marks.made {
		to = m.marks.covered.Send
	}
	if m.phase == Closed || !before(from, to) {
		return nil
	}
	m.out.released = to
	return tail[from-m.oldest() : to-m.oldest()]
}

// oldest is the offset of the first byte that the peer may lack.
func (m *Machine) oldest() uint32 { return m.tcp.Next.Send - uint32(len(m.tcp.Unacknowledged)) }

// before compares two of TCP's offsets, which wrap.
func before(a, b uint32) bool { return int32(a-b) < 0 }

// Owed reports whether the peer may lack anything that has been staged.
func (m *Machine) Owed() bool {
	return (m.phase == Open || m.phase == Leaving) && len(m.tcp.Unacknowledged) > 0
}

// Acknowledged says that the peer has all bytes before an offset.
func (m *Machine) Acknowledged(offset uint32) {
	if !before(m.oldest(), offset) {
		return
	}
	if m.tcp.Unacknowledged = m.tcp.Unacknowledged[offset-m.oldest():]; len(m.tcp.Unacknowledged) == 0 {
		m.tcp.Unacknowledged = nil
	}
	m.out.flights = slices.DeleteFunc(m.out.flights, func(f flight) bool { return !before(offset, f.end) })
}

// Undelivered returns the calls of which the peer may lack a message.
func (m *Machine) Undelivered() []ident.CallID {
	return callsOf(append(m.out.unacknowledged(), m.out.unstaged()...))
}

func callsOf(messages []Message) (calls []ident.CallID) {
	for _, message := range messages {
		if message.Call != "" {
			calls = append(calls, message.Call)
		}
	}
	slices.Sort(calls)
	return slices.Compact(calls)
}
