package transport

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/marks"
	"stayline/internal/sip/tlsrecord"
)

// answerTime is how long what has been read waits for a write's mark to cover it, before it gets one of its own.
// It is well below the 40 ms for which the kernel delays an ACK.
const answerTime = 5 * time.Millisecond

// maxAsked is more requests than wait for their final responses on one connection.
const maxAsked = 256

// marker keeps a stream's state as one consistent parcel, and has the backup confirm it. The peer is sent nothing,
// and no ACK covers anything, that a confirmed mark lacks. So an heir needs no word from the peer to go on,
// and no record number can protect two texts.
type marker struct {
	stream *stream

	mu sync.Mutex
	// Where the reader stands. Each byte before offset has been handled, or is in one of the next three.
	offset    uint32
	secure    *tlsrecord.State // Its Out is the writer's.
	unread    []byte
	unhandled unhandled

	// asked has the last requests on a stream that has a name, without their text.
	asked []delivery

	urge urgency
	// id is 0 until the first mark, which a stranger never gets.
	id uint64
	// stale says that the reader has gone on since the last mark.
	stale bool
	// serial is the last mark's number, and confirmed that of the last to be confirmed.
	serial, confirmed uint64
	covered           uint32 // The offset that the socket may acknowledge.
	scheduled         bool   // A mark for what has been read is due or awaited.
	closed            bool
	barred            bool // The socket may have an offset that no segment has.
}

// begin is called before the reader and the writer run.
func (m *marker) begin() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if secure := m.stream.secure(); secure != nil {
		m.secure = &tlsrecord.State{Out: secure.Output()}
	}
	m.note(m.stream.reader.unread)
}

// received is for the reader, when all that it has not delivered is unread.
func (m *marker) received(unread []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.note(unread)
}

// delivering is received, just before a message is passed on. It moves from unread to unhandled in one step.
func (m *marker) delivering(message sipgo.Message, data, unread []byte, age time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.unhandled.add(message, data, age); m.stream.name != "" && d.cseq != nil {
		m.asked = append(m.asked[max(0, len(m.asked)+1-maxAsked):], delivery{callID: d.callID, cseq: d.cseq})
	}
	m.stale = true
	m.note(unread)
}

func (m *marker) note(unread []byte) {
	offset := m.stream.wire.sequence().Receive
	m.offset, m.unread, m.stale = offset, unread, m.stale || offset != m.offset
	if secure := m.stream.secure(); secure != nil {
		out := m.secure.Out
		*m.secure = secure.Input()
		m.secure.Out = out
	}
	m.schedule()
}

// renew has a mark made soon, for a change that is neither a read nor a write.
func (m *marker) renew() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stale = true
	m.schedule()
}

// barWhileShut has the rule for ACKs drop what the kernel holds back, while the gate is shut. The gate's own drops
// make the kernel try twice a second, and give the connection up after 15 tries.
func (m *marker) barWhileShut() {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case m.id == 0 || m.closed:
	case !m.stream.site.open():
		m.barred = true
		m.stream.wire.acknowledgeOnly(m.offset - 1)
	case m.barred:
		m.barred, m.stale = false, true
		m.schedule()
	}
}

func (m *marker) schedule() {
	if m.id != 0 && m.stale && !m.scheduled {
		m.scheduled = true
		delay := answerTime
		if m.stream.wire.waiting() > 0 { // The gate may be holding that back until this mark.
			delay = 0
		}
		time.AfterFunc(delay, m.markInput)
	}
}

func (m *marker) markInput() {
	m.mu.Lock()
	wait := func() error { return nil }
	if m.stale {
		wait = m.mark()
	}
	m.mu.Unlock()
	if wait() != nil {
		return
	}
	m.stream.wire.acknowledge()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scheduled = false
	m.schedule()
}

// sending is for the writer, and returns once it may send data, which is the packets as they go on the wire.
// A request counts as answered only in the same mark as its response.
func (m *marker) sending(packets []sip.Packet, data []byte) error {
	m.mu.Lock()
	c := m.stream
	for _, packet := range packets {
		m.unhandled.answer(packet.Data)
		m.urge = m.urge.after(packet)
	}
	if secure := c.secure(); secure != nil {
		m.secure.Out = secure.Output()
	}
	c.watch.writing(packets)
	c.wire.stage(data)
	wait := m.mark()
	m.mu.Unlock()
	return wait()
}

// brought reports whether data responds to a recent request that came on the stream.
func (m *marker) brought(data []byte) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.asked, func(d delivery) bool { return d.answeredBy(data) })
}

// resume makes the first mark of a connection that has come from another holder. Nothing need wait for it,
// since the backup has no older one.
func (m *marker) resume(urge urgency) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.urge, m.covered = urge, m.offset
	m.mark()
}

// mark is called with the lock held, so that marks leave in order. Its result is called without.
func (m *marker) mark() (wait func() error) {
	c := m.stream
	switch {
	case m.closed:
		return func() error { return net.ErrClosed }
	case c.site.backup == nil || !c.kept.Load() || !c.wire.repairable():
		return func() error { return nil }
	case m.id == 0:
		m.id = rand.Uint64() | 1
		c.wire.pace()
	}
	p := m.parcel()
	p.TCP = c.wire.state(m.offset)
	data, _ := p.encode()
	confirmed := c.site.backup.Put(marks.Mark{Connection: m.id, Rank: int64(m.urge), Data: data})
	m.serial, m.stale = m.serial+1, false
	serial, offset := m.serial, m.offset
	return func() error {
		select {
		case <-confirmed:
			m.confirm(serial, offset)
			return nil
		case <-c.site.ctx.Done():
			return net.ErrClosed
		}
	}
}

func (m *marker) confirm(serial uint64, offset uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if serial > m.confirmed && !m.closed {
		m.confirmed, m.covered = serial, offset
		m.stream.wire.acknowledgeOnly(offset)
	}
}

// parcel lacks TCP. It is called with the lock held.
func (m *marker) parcel() parcel {
	c := m.stream
	calls, replaced := c.watch.doubts()
	return parcel{
		Calls: calls, Replaced: replaced, Quiet: clock.BootNow().Sub(clock.Boot(c.wire.heard.Load())), HoldsBack: c.wire.mayHoldBack(),
		Flow: c.flow, Epoch: c.site.epoch, TLS: m.secure, Unhandled: m.unhandled.list(), Unread: m.unread,
		Stored: c.stored.Load(), Kept: c.kept.Load(), Urge: m.urge, Name: c.name,
	}
}

// pack returns the parcel, but for TCP, of a stream that is still.
func (m *marker) pack() parcel {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.parcel()
}

// behind reports whether the gate drops all that the socket sends, until a mark of what it has read is confirmed.
func (m *marker) behind() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.id != 0 && m.covered != m.offset
}

// marked reports whether a mark of the stream could be adopted.
func (m *marker) marked() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.id != 0
}

// close removes the mark unless it is for an heir, and returns marked.
func (m *marker) close(inherited bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed = true; m.id != 0 && !inherited {
		m.stream.site.backup.Forget(m.id)
	}
	return m.id != 0
}
