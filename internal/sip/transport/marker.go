package transport

import (
	"math/rand/v2"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/sip/connection"
	"stayline/internal/sip/marks"
)

// answerTime is how long what has been read waits for a write's mark to cover it, before it gets one of its own.
// It is well below the 40 ms for which the kernel delays an ACK.
const answerTime = 5 * time.Millisecond

// marker brings a stream's marks to the backup, and lets its socket acknowledge what they cover. It is under the stream's lock.
type marker struct {
	stream    *stream
	id        uint64 // 0 until the first mark.
	scheduled bool   // A mark for what has been read is due or awaited.
	barred    bool   // The socket may have an offset that no segment has.
}

// mark is called with the lock held, so that marks leave in order. Its result is called without, and reports false if
// the address was lost first.
func (m *marker) mark(next func(clock.Boot) (connection.Mark, bool)) (wait func() bool) {
	return m.markFor(false, next)
}

func (m *marker) markFor(unhurried bool, next func(clock.Boot) (connection.Mark, bool)) (wait func() bool) {
	c := m.stream
	if c.noteAcknowledged(); c.site.backup == nil {
		return func() bool { return true }
	}
	mark, made := next(clock.BootNow())
	if !made {
		return func() bool { return true }
	}
	if m.id == 0 {
		m.id = rand.Uint64() | 1
		c.wire.pace()
	}
	mark.Flow, mark.Epoch, mark.Name = c.flow, c.site.epoch, c.name
	put := c.site.backup.Put
	if unhurried {
		put = c.site.backup.PutUnhurried
	}
	confirmed, covers := put(marks.Mark{Connection: m.id, Rank: int64(mark.Urge), Data: mark.Encode()}), mark.TCP.Next
	began := clock.BootNow()
	return func() bool {
		if !finished(c.site.ctx, confirmed) {
			return false
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.noteUnacknowledged(began)
		if offset := c.state.Confirmed(covers); c.state.Phase() != connection.Closed {
			c.wire.acknowledgeOnly(offset)
		}
		return true
	}
}

// schedule is called with the lock held, after a change that no write may follow.
func (m *marker) schedule() {
	if m.stream.state.Stale() && !m.scheduled {
		m.scheduled = true
		delay := answerTime
		if m.stream.wire.waiting() > 0 { // The gate may be holding that back until this mark.
			delay = 0
			m.stream.writer.hurry()
		}
		time.AfterFunc(delay, m.markInput)
	}
}

func (m *marker) markInput() {
	c := m.stream
	c.mu.Lock()
	wait := func() bool { return true }
	if c.state.Stale() {
		wait = m.mark(c.state.Mark)
	}
	c.mu.Unlock()
	if !wait() {
		return
	}
	c.wire.acknowledge()
	c.mu.Lock()
	defer c.mu.Unlock()
	m.scheduled = false
	m.schedule()
}

// barWhileShut has the rule for ACKs drop what the kernel holds back, while the gate is shut. The gate's own drops
// make the kernel try twice a second, and give the connection up after 15 tries. It is called with the lock held.
func (m *marker) barWhileShut() {
	switch c := m.stream; {
	case m.id == 0:
	case !c.site.open():
		m.barred = true
		c.wire.acknowledgeOnly(c.wire.offsets().Receive - 1)
	case m.barred:
		m.barred = false
		c.state.Renew()
		m.schedule()
	}
}
