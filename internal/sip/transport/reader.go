package transport

import (
	"bytes"
	"errors"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/websocket"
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
	// frames lies between TLS and unread. It is nil unless the stream is a WebSocket.
	frames *websocket.State
}

// run reads until the connection ends or is frozen.
func (r *reader) run() {
	defer close(r.done)
	var err error
	for err == nil {
		if err = r.deliver(); err == nil {
			r.note(0)
			err = r.fill()
		}
	}
	if !errors.Is(err, errFrozen) {
		r.stream.close()
	}
}

func (r *reader) position() connection.Reading {
	at := connection.Reading{Offset: r.stream.wire.offsets().Receive, Unread: r.unread}
	if r.stream.secure != nil {
		at.TLS = r.stream.secure.Input()
	}
	if r.frames != nil {
		at.WebSocket = new(*r.frames)
	}
	return at
}

// halfway reports whether bytes have been read from the socket that have not been passed on.
func (r *reader) halfway() bool {
	return len(r.unread) > 0 || r.stream.secure.Buffered() || r.frames.Buffered()
}

// note tells the machine where the reader stands, and then answers so many keep-alives. Their mark thus covers them.
func (r *reader) note(pongs int) {
	c := r.stream
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Read(r.position())
	for range pongs {
		c.writer.answerKeepAlive()
	}
	c.marker.schedule()
}

// fill reads from the socket at most once.
func (r *reader) fill() (err error) {
	c := r.stream
	switch halfway := r.halfway(); {
	case halfway && !r.timed:
		r.timed = true
		_ = c.wire.SetReadDeadline(time.Now().Add(messageTimeout))
	case !halfway && r.timed: // It was a TLS record without text.
		r.clearDeadline()
	}
	if c.secure != nil {
		text := &r.unread
		if r.frames != nil {
			text = &r.frames.Partial
		}
		*text, err = c.secure.Receive(*text)
		return err
	}
	if cap(r.unread)-len(r.unread) < leastRead {
		r.unread = slices.Grow(r.unread, readAhead)
	}
	n, err := c.wire.Read(r.unread[len(r.unread):cap(r.unread)])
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
			c.wire.linger()
			return err
		}
		if size == 0 {
			if took, err := r.unframe(); !took {
				return err
			}
			continue
		}
		data := r.unread[:size:size]
		r.unread, r.lines = r.unread[size:], 0
		r.clearDeadline()
		r.receive(data)
	}
}

func (r *reader) receive(data []byte) {
	c := r.stream
	message := c.site.t.parse(data, c.flow)
	if message == nil { // Such as the response to our OPTIONS.
		c.noteFlushed(0)
		return
	}
	label, at, now := sip.LabelOf(message), c.wire.receipt.arrival(r.halfway()), clock.BootNow()
	c.noteFlushed(restTime)
	if c.notePassing(label); label.Requests(sipgo.REGISTER) {
		c.wire.unanswered.Store(false) // It is our turn, however soon the answer is queued.
	}
	c.mu.Lock()
	age := c.state.Age(now, label)
	c.state.Deliver(now, label, data, age, r.position())
	if c.marker.schedule(); c.name != "" && label.Status == 0 {
		c.asked = append(c.asked[max(0, len(c.asked)+1-maxAsked):], label.Transaction)
	}
	if label.Status == 0 {
		c.awaitResponses()
	}
	if !c.site.open() {
		// No ACK leaves either, so the peer backs off and holds back what follows. This one leaves as the gate opens.
		c.writer.pong()
	}
	c.mu.Unlock()
	c.site.t.cfg.OnMessage(message, c.flow, at.Add(-age))
}

// skipLineEnds answers each pair of them between messages (RFC 5626 §4.4.1).
func (r *reader) skipLineEnds() {
	rest := bytes.TrimLeft(r.unread, "\r\n")
	lines := bytes.Count(r.unread[:len(r.unread)-len(rest)], []byte("\n"))
	if r.unread = r.unread[len(r.unread)-len(rest):]; lines == 0 {
		return
	}
	r.clearDeadline()
	r.note((r.lines%2 + lines) / 2)
	r.lines += lines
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
