package transport

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

const (
	// writeTimeout and maxQueued are how far a peer may fall behind before its connection is closed.
	writeTimeout = 10 * time.Second
	maxQueued    = 4 << 20
	// maxQueuedStranger is for a connection that has neither registered nor made a call.
	maxQueuedStranger = 64 << 10
	// writeSize is how much of the queue goes under one mark, unless one message is larger.
	writeSize = 16 << 10
)

var statusLine = []byte("SIP/2.0 ")

// writer queues a stream's messages, and has a goroutine that writes them while there are any.
type writer struct {
	stream *stream
	// registering says that a REGISTER has had no answer.
	registering, owesPong atomic.Bool

	mu     sync.Mutex
	phase  writerPhase
	queue  []sip.Packet
	queued int
	taken  []sip.Packet  // Those that are being written.
	done   chan struct{} // Nil unless the goroutine runs.
}

type writerPhase uint8

const (
	waitingForSocket writerPhase = iota
	writing
	finishing // It takes nothing more, since the stream is being packed.
	writerClosed
)

// pong waits for the answer to a hushed connection's REGISTER, which it would otherwise acknowledge.
func (w *writer) pong() {
	if w.owesPong.Store(true); w.stream.wire.hush.over.Load() || !w.registering.Load() {
		w.sendOwedPong()
	}
}

func (w *writer) sendOwedPong() {
	if w.owesPong.Swap(false) {
		w.enqueue(sip.Packet{Flow: w.stream.flow, Data: pong})
	}
}

// enqueue reports whether the connection took the packet.
func (w *writer) enqueue(packet sip.Packet) bool {
	c := w.stream
	if packet.Call != "" || servesCall(packet.Data) {
		c.site.t.quota.called(c)
	}
	limit := maxQueuedStranger
	if c.kept.Load() || packet.Dial != "" {
		limit = maxQueued
	}
	w.mu.Lock()
	phase := w.phase
	taken := phase < finishing && w.queued+len(packet.Data) <= limit
	if taken {
		if answersRegister(packet.Data) {
			w.registering.Store(false)
		}
		w.queue, w.queued = append(w.queue, packet), w.queued+len(packet.Data)
		w.start()
	}
	w.mu.Unlock()
	switch {
	case !taken && phase != finishing:
		c.flooded.Store(phase != writerClosed)
		c.close()
	case phase == waitingForSocket:
		c.site.arrivals.hurry(c)
	case !w.registering.Load():
		w.sendOwedPong()
	}
	return taken
}

func isPong(data []byte) bool { return bytes.Equal(data, pong) }

// servesCall tells a request or a provisional response, which only a phone or a carrier is ever sent.
func servesCall(data []byte) bool {
	status, isResponse := bytes.CutPrefix(data, statusLine)
	return !isResponse && !isPong(data) || bytes.HasPrefix(status, []byte("1"))
}

func answersRegister(data []byte) bool {
	return bytes.HasPrefix(data, statusLine) && bytes.Contains(data, []byte(" REGISTER\r\n"))
}

// begin lets the queue go to the socket.
func (w *writer) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.phase == waitingForSocket {
		w.phase = writing
		w.start()
	}
}

// start is called with the lock held.
func (w *writer) start() {
	if w.phase == writing && w.done == nil && len(w.queue) > 0 {
		w.done = make(chan struct{})
		w.stream.site.t.group.Go(w.run)
	}
}

func (w *writer) run() {
	for packets := w.take(); len(packets) > 0; packets = w.take() {
		if err := w.write(packets); err != nil || !w.stream.watch.wrote(packets) {
			w.stream.close()
			w.stream.fail(packets, true)
		}
	}
}

// take returns the front of the queue. If that is empty, the goroutine must end.
func (w *writer) take() []sip.Packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		close(w.done)
		w.queue, w.taken, w.done = nil, nil, nil
		return nil
	}
	count, size := 1, len(w.queue[0].Data)
	for ; count < len(w.queue) && size+len(w.queue[count].Data) <= writeSize; count++ {
		size += len(w.queue[count].Data)
	}
	w.taken, w.queue, w.queued = w.queue[:count:count], w.queue[count:], w.queued-size
	return w.taken
}

// calls returns the calls whose packets have yet to reach the kernel.
func (w *writer) calls() []ident.CallID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return callsOf(slices.Concat(w.taken, w.queue))
}

// write sends nothing before a mark has it.
func (w *writer) write(packets []sip.Packet) (err error) {
	c := w.stream
	var data []byte
	registered := false
	for _, packet := range packets {
		registered = registered || bytes.HasPrefix(packet.Data, []byte("SIP/2.0 2")) && answersRegister(packet.Data)
		// A record for each message, since some peers take no more than one from a record.
		piece := packet.Data
		if secure := c.secure(); secure != nil {
			if piece, err = secure.Seal(piece); err != nil {
				return err
			}
		}
		data = append(data, piece...)
	}
	if err := c.wire.awaitRoom(len(data)); err != nil {
		return err
	}
	if err := c.marker.sending(packets, data); err != nil {
		return err
	}
	_ = c.wire.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err = c.wire.send(data)
	// A mark holds back the ACKs of a phone or a carrier from here on.
	if err == nil && (registered || c.marker.marked() && !w.registering.Load()) {
		c.wire.hush.end()
	}
	return err
}

// finish refuses further packets. Its result is closed, or nil, once the queue is with the kernel.
func (w *writer) finish() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.phase = max(w.phase, finishing)
	return w.done
}

// close returns the packets that will not be sent.
func (w *writer) close() []sip.Packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	unsent := w.queue
	w.phase, w.queue = writerClosed, nil
	return unsent
}
