package transport

import (
	"errors"
	"io"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tlsrecord"
	"stayline/internal/sip/websocket"
)

// upgrade does WebSocket's handshake, whose bytes need no mark, and reports whether the stream can be served.
func (c *stream) upgrade(secure *tlsrecord.Conn) bool {
	var err error
	if c.reader.frames, err = websocket.Accept(secure); err != nil {
		c.site.t.cfg.Log.Debug("refusing a WebSocket", "from", c.flow.Remote, "error", err)
		c.wire.hush.end()
		_ = c.wire.CloseWrite()
		c.wire.linger()
	}
	return err == nil
}

// linger gives a refusal time to leave before the connection is reset.
func (w *wire) linger() {
	_ = w.SetReadDeadline(time.Now().Add(time.Second))
	_, _ = io.CopyN(io.Discard, w, 1<<20)
}

// unframe moves a WebSocket's next message to unread, in the form that it would have on TLS, so marks and heirs treat
// both alike. It reports whether it has taken any frame.
func (r *reader) unframe() (took bool, _ error) {
	if r.frames == nil {
		return false, nil
	}
	c, in := r.stream, r.frames.Next()
	switch {
	case in.Last:
		if in.Fault != nil {
			c.site.t.refuse(&sip.Malformed{Reason: in.Fault.Error()}, c.flow)
		}
		c.sendLast(in.Reply)
		return false, io.EOF
	case in.Reply != nil:
		c.mu.Lock()
		defer c.mu.Unlock()
		c.state.Read(r.position())
		c.writer.control(in.Reply)
	case in.Message != nil:
		data, err := sip.Delimit(in.Message)
		if fault, bad := errors.AsType[*sip.Malformed](err); bad {
			r.note(0)
			c.site.t.refuse(fault, c.flow)
		}
		r.unread = append(r.unread, data...)
	default:
		return false, nil
	}
	return true, nil
}

// sendLast sends what is queued, a Close frame and then TCP's FIN, without which a browser reports an error.
func (c *stream) sendLast(frame []byte) {
	c.wire.ending.Store(true)
	c.wire.hush.end()
	c.mu.Lock()
	c.state.Read(c.reader.position())
	c.writer.control(frame)
	c.state.Leave()
	written := c.writer.done
	c.mu.Unlock()
	if written == nil || finished(c.site.ctx, written) {
		_ = c.wire.CloseWrite()
		c.wire.linger()
	}
}

// control queues one of WebSocket's control frames. It is called with the lock held.
func (w *writer) control(frame []byte) {
	w.own(connection.Message{Packet: sip.Packet{Data: frame}, Framed: true})
	w.start()
}
