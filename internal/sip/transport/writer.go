package transport

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/tlsrecord"
	"stayline/internal/sip/websocket"
)

// writeTimeout is how long a peer may take nothing before its connection is closed.
const writeTimeout = 10 * time.Second

// writer has a goroutine that writes a stream's messages while there are any. It is under the stream's lock.
type writer struct {
	stream   *stream
	owesPong bool
	// unhurried says that all it writes is the answer to a keep-alive, for which nobody waits.
	unhurried bool
	done      chan struct{} // Nil unless the goroutine runs.
}

// pong is called with the lock held.
func (w *writer) pong() {
	w.owesPong = true
	w.start()
}

// answerKeepAlive is called with the lock held.
func (w *writer) answerKeepAlive() {
	idle := w.done == nil && !w.stream.state.Writable()
	w.pong()
	w.unhurried = idle && w.done != nil
}

// hurry is called with the lock held, when something comes to wait for the writer.
func (w *writer) hurry() {
	if backup := w.stream.site.backup; w.unhurried && backup != nil {
		backup.Hurry()
	}
	w.unhurried = false
}

// enqueue reports whether the connection took the message.
func (w *writer) enqueue(message connection.Message) bool {
	c := w.stream
	if message.ServesCall() {
		c.raise(connection.Kept)
		c.site.t.quota.called(c)
	}
	c.mu.Lock()
	admission, phase := c.state.Enqueue(message), c.state.Phase()
	if message.Call != "" {
		c.setMayOwe(true)
	}
	w.start()
	c.mu.Unlock()
	if admission == connection.Overflowed {
		c.end(connection.Abandoned)
	} else if phase == connection.Opening {
		c.site.arrivals.hurry(c)
	}
	return admission == connection.Queued
}

// start is called with the lock held. A pong waits for the answer to a hushed connection's REGISTER, which it would
// otherwise acknowledge.
func (w *writer) start() {
	c := w.stream
	if w.owesPong && (c.wire.hush.over.Load() || !c.state.Registering()) {
		w.owesPong = false
		w.own(connection.Message{Packet: sip.Packet{Data: pong}})
	}
	if w.hurry(); w.done == nil && c.state.Writable() {
		w.launch()
	}
}

// own queues a message of the transport's own. It is called with the lock held.
func (w *writer) own(message connection.Message) {
	c := w.stream
	if message.Flow = c.flow; c.state.Enqueue(message) == connection.Overflowed {
		c.site.t.group.Go(c.close)
	}
}

// launch is called with the lock held.
func (w *writer) launch() {
	w.done = make(chan struct{})
	w.stream.site.t.group.Go(func() {
		if !w.flush() { // What the last holder had on its way.
			w.stream.close()
		}
		for messages := w.take(); messages != nil; messages = w.take() {
			if !w.write(messages) {
				w.stream.close()
			}
		}
	})
}

// take returns nil when the goroutine must end.
func (w *writer) take() []connection.Message {
	w.stream.mu.Lock()
	defer w.stream.mu.Unlock()
	messages := w.stream.state.Take()
	if messages == nil {
		close(w.done)
		w.done, w.unhurried = nil, false
	}
	return messages
}

// write reports whether the stream can go on.
func (w *writer) write(messages []connection.Message) bool {
	c := w.stream
	data, keys, err := seal(c.secure, messages)
	if err != nil || c.wire.awaitRoom(len(data)) != nil {
		return false
	}
	c.mu.Lock()
	staged, wait := c.state.Stage(clock.Now(), data, keys), c.marker.markFor(w.unhurried, c.state.Mark)
	c.mu.Unlock()
	if !staged || !wait() || !w.flush() {
		return false
	}
	// A mark holds back the ACKs of a phone or a carrier from here on.
	if slices.ContainsFunc(messages, grantsRegister) || ask(c, func(m *connection.Machine) bool { return m.Marked() && !m.Registering() }) {
		c.wire.hush.end()
	}
	return true
}

func grantsRegister(message connection.Message) bool {
	return message.Label.Answers(sipgo.REGISTER) && message.Label.Status/100 == 2
}

// seal makes a record for each message, since some peers take no more than one from a record. secure is nil for plain TCP.
func seal(secure *tlsrecord.Conn, messages []connection.Message) (data []byte, keys tlsrecord.Keys, err error) {
	for _, message := range messages {
		piece := message.Data
		if message.Flow.Transport == sip.WSS && !message.Framed {
			piece = websocket.Frame(piece)
		}
		if secure != nil {
			if piece, err = secure.Seal(piece); err != nil {
				return nil, keys, err
			}
			keys = secure.Output()
		}
		data = append(data, piece...)
	}
	return data, keys, nil
}

// flush sends what confirmed marks have, and reports whether the stream can go on.
func (w *writer) flush() bool {
	c := w.stream
	<-c.site.travelling.Done()
	data := ask(c, (*connection.Machine).Release)
	if len(data) == 0 {
		return true
	}
	_ = c.wire.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := c.wire.send(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch.soon(c.state.Wrote(clock.BootNow()))
	return err == nil
}
