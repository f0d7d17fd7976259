package transport

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"stayline/internal/sip"
)

const (
	// messageTimeout bounds the wait for a new connection's first byte, and for the rest of any message.
	messageTimeout = 10 * time.Second
	// The buffer grows by readAhead whenever it has less room than leastRead.
	leastRead, readAhead = 256, 1024
)

// reader cuts a stream's bytes into messages, and passes them on. It is one goroutine.
type reader struct {
	stream *stream
	done   chan struct{}
	// unread is the start of the next message. Bytes are only ever added, so messages and marks may share them.
	unread []byte
	lines  int  // Line ends since the last message.
	timed  bool // The deadline for the rest of a message or a TLS record runs.
}

// run returns why the stream cannot be read any more.
func (r *reader) run() error {
	for {
		if err := r.deliver(); err != nil {
			return err
		}
		r.stream.marker.received(r.unread)
		if err := r.fill(); err != nil {
			return err
		}
	}
}

// fill reads from the socket at most once.
func (r *reader) fill() (err error) {
	c := r.stream
	switch halfway := len(r.unread) > 0 || c.secure().Buffered(); {
	case halfway && !r.timed:
		r.timed = true
		_ = c.wire.SetReadDeadline(time.Now().Add(messageTimeout))
	case !halfway && r.timed: // It was a TLS record without text.
		r.clearDeadline()
	}
	if secure := c.secure(); secure != nil {
		r.unread, err = secure.Receive(r.unread)
		return err
	}
	if cap(r.unread)-len(r.unread) < leastRead {
		r.unread = slices.Grow(r.unread, readAhead)
	}
	n, err := c.conn.Read(r.unread[len(r.unread):cap(r.unread)])
	r.unread = r.unread[:len(r.unread)+n]
	return err
}

// deliver passes on every whole message.
func (r *reader) deliver() error {
	c := r.stream
	for {
		r.skipLineEnds()
		size, err := messageSize(r.unread)
		if fault, bad := errors.AsType[*sip.Malformed](err); bad {
			// The next message's start is unknown, so the connection ends, once the refusal has had time to leave.
			c.wire.ending.Store(true)
			c.site.t.refuse(fault, c.flow)
			_ = c.wire.SetReadDeadline(time.Now().Add(time.Second))
			_, _ = io.CopyN(io.Discard, c.wire, 1<<20)
		}
		if size == 0 {
			return err
		}
		data := r.unread[:size:size]
		r.unread, r.lines = r.unread[size:], 0
		r.clearDeadline()
		r.receive(data)
	}
}

func (r *reader) receive(data []byte) {
	c := r.stream
	if bytes.HasPrefix(data, registerLine) {
		c.writer.registering.Store(true)
		c.wire.unanswered.Store(false) // It is our turn, however soon the answer is queued.
	}
	if !c.site.open() {
		// No ACK leaves either, so the peer backs off and holds back what follows. This one leaves as the gate opens.
		c.writer.pong()
	}
	if message := c.site.t.parse(data, c.flow); message != nil {
		c.proven.Store(true)
		at := c.wire.receipt.arrival(len(r.unread) > 0 || c.secure().Buffered())
		sent := c.wire.backOff.date(message, at)
		c.marker.delivering(message, data, r.unread, at.Sub(sent))
		c.site.t.cfg.OnMessage(message, c.flow, sent)
	}
}

// skipLineEnds answers each pair of them between messages (RFC 5626 §4.4.1).
func (r *reader) skipLineEnds() {
	rest := bytes.TrimLeft(r.unread, "\r\n")
	lines := bytes.Count(r.unread[:len(r.unread)-len(rest)], []byte("\n"))
	if r.unread = r.unread[len(r.unread)-len(rest):]; lines == 0 {
		return
	}
	r.clearDeadline()
	r.stream.marker.received(r.unread) // So that the answer's mark covers them.
	for range lines {
		if r.lines++; r.lines%2 == 0 {
			r.stream.writer.pong()
		}
	}
}

func (r *reader) clearDeadline() {
	r.timed = false
	_ = r.stream.wire.SetReadDeadline(time.Time{})
}

// messageSize frames the first message by its Content-Length (RFC 3261 §18.3). It returns 0 if that is not whole.
func messageSize(data []byte) (int, error) {
	end := bytes.Index(data[:min(len(data), sip.MaxMessage)], ping)
	if end < 0 {
		if len(data) <= sip.MaxMessage {
			return 0, nil
		}
		_, err := sip.Parse(data)
		return 0, err
	}
	head := end + len(ping)
	length, err := sip.BodyLength(data[:head])
	if err != nil || len(data) < head+length {
		return 0, err
	}
	return head + length, nil
}
