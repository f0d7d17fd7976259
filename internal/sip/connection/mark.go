package connection

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
	"stayline/internal/sip/txn"
	"stayline/internal/sip/websocket"
)

// maxMark holds all that may be on its way to a peer, maxUnhandled and half a message.
const maxMark = 208 << 10

// Mark is all that the next holder of an address needs to go on with a connection.
type Mark struct {
	// Flow, Epoch and Name are the transport's. The epoch is the address's, and the name that for which the peer's
	// certificate was checked.
	Flow  sip.Flow    `cbor:"1,keyasint"`
	Epoch ident.Epoch `cbor:"2,keyasint"`
	Name  string      `cbor:"11,keyasint,omitempty"`

	TCP       tcprepair.State  `cbor:"3,keyasint"`
	TLS       *tlsrecord.State `cbor:"4,keyasint,omitempty"`
	Unhandled []Repeated       `cbor:"5,keyasint,omitempty"`
	// Unread follows Unhandled, and may end in the middle of a message.
	Unread []byte `cbor:"6,keyasint,omitempty"`
	// WebSocket follows Unread, whose messages have left their frames.
	WebSocket *websocket.State `cbor:"160,keyasint,omitzero" level:"2"`
	// Stored and Kept give the peer's Standing.
	Stored bool    `cbor:"7,keyasint,omitempty"`
	Kept   bool    `cbor:"8,keyasint,omitempty"`
	Urge   Urgency `cbor:"9,keyasint,omitempty"`
	// Obstacle says why the connection cannot go on. The mark then has only Flow and Epoch.
	Obstacle Obstacle `cbor:"10,keyasint,omitempty"`
	// Calls may have messages among the unacknowledged bytes, and are told if those never arrive.
	Calls []ident.CallID `cbor:"12,keyasint,omitempty"`
	// Replaced says that its phone has another flow.
	Replaced bool `cbor:"13,keyasint,omitempty"`
	// Quiet is for how long nothing had been read, and HoldsBack that the peer may still have bytes from an outage.
	Quiet     time.Duration `cbor:"14,keyasint,omitempty"`
	HoldsBack bool          `cbor:"15,keyasint,omitempty"`
	// Earlier has how far the last few marks had read. An ACK follows its mark, so the peer's last may be for one of these.
	Earlier []uint32 `cbor:"161,keyasint,omitempty" level:"3"`
	// Queue is in a last mark alone. It follows the unacknowledged bytes, and nothing of it has left.
	Queue []Waiting `cbor:"162,keyasint,omitempty" level:"3"`
	// Key 163 is taken: builds of level 3 send it.
}

// HoldsCalls reports whether the peer may lack a message of a call.
func (mark Mark) HoldsCalls() bool {
	return len(mark.Calls) > 0 || slices.ContainsFunc(mark.Queue, func(w Waiting) bool { return w.Packet.Call != "" })
}

// Waiting is a Message that the next holder seals and sends.
type Waiting struct {
	Packet sip.Packet `cbor:"1,keyasint"`
	Framed bool       `cbor:"2,keyasint,omitempty"`
}

// Repeated is a message that the next holder passes on again.
type Repeated struct {
	Data []byte `cbor:"1,keyasint"`
	// Life is for how long that is still worth it.
	Life time.Duration `cbor:"2,keyasint"`
}

// Obstacle is why a connection is reset rather than adopted. Its values label a metric.
type Obstacle string

const farBehind Obstacle = "behind"

// Encode is called before the machine next changes, since the mark shares its memory. Its caller bounds Queue.
func (mark Mark) Encode() []byte {
	bare := mark
	bare.Queue = nil
	switch data := codec.Encode(bare); {
	case len(data) > maxMark:
		return codec.Encode(Mark{Flow: mark.Flow, Epoch: mark.Epoch, Obstacle: farBehind})
	case len(mark.Queue) == 0:
		return data
	}
	return codec.Encode(mark)
}

// Urgency orders connections for adoption: those in a call first, and then by the time of their last call.
type Urgency int64

const inCall Urgency = 1 << 62

// InCall goes by the last message alone, so a phone that ends one of two calls falls back to the front of the idle ones.
func (u Urgency) InCall() bool { return u&inCall != 0 }

func (u Urgency) after(message Message, now time.Time) Urgency {
	switch {
	case message.Call == "":
		return u
	case message.Label.Method == sipgo.BYE || message.Label.Method == sipgo.CANCEL:
		return Urgency(now.UnixMilli())
	}
	return Urgency(now.UnixMilli()) | inCall
}

type marking struct {
	// made says that an heir may find a mark. From then on nothing passes covered, which a confirmed one has.
	made    bool
	covered sip.Sequence
	// stale says that the last mark lacks something other than a write.
	stale bool
	urge  Urgency
	// read has the last offsets that marks had read to, each once.
	read []uint32
}

// before notes a mark's offset, and returns the few that came before it.
func (m *marking) before(offset uint32) []uint32 {
	const few = 3
	if n := len(m.read); n == 0 || m.read[n-1] != offset {
		m.read = append(m.read[max(0, n-few):], offset)
	}
	return m.read[:len(m.read)-1]
}

// Mark returns the connection's state, unless it is a stranger's or cannot move. Confirmed takes its TCP.Next.
func (m *Machine) Mark(now clock.Boot) (mark Mark, made bool) {
	if !m.Movable() || m.standing == Stranger && !m.marks.made {
		return mark, false
	}
	m.marks.made, m.marks.stale = true, false
	mark = Mark{
		TCP: m.tcp.At(m.tcp.Next, m.tcp.Unacknowledged).After(now.Sub(m.opened)), TLS: m.tls, Unread: m.in.unread, WebSocket: m.in.frames,
		Stored: m.standing == Bound, Kept: m.standing != Stranger, Urge: m.marks.urge,
		Calls: callsOf(m.out.unacknowledged()), Replaced: m.watch.replaced || m.spared(),
		Quiet: now.Sub(m.in.heard), HoldsBack: m.held.peer == doubtful || m.held.peer == stalled, Earlier: m.marks.before(m.tcp.Next.Receive),
	}
	m.in.expire(now)
	for _, d := range m.in.unhandled {
		_, life := d.lives()
		mark.Unhandled = append(mark.Unhandled, Repeated{d.data, life - now.Sub(d.at)})
	}
	return mark, true
}

// LastMark ends a planned move. A stranger gets one too.
func (m *Machine) LastMark(now clock.Boot) (mark Mark, made bool) {
	if m.Movable() {
		m.marks.made = true
		mark, made = m.Mark(now)
		for _, message := range m.out.unstaged() {
			mark.Queue = append(mark.Queue, Waiting{message.Packet, message.Framed})
		}
		m.phase = Left
	}
	return mark, made
}

// Confirmed says that any heir will get the mark with these offsets, or a later one. It returns the offset that the
// socket may acknowledge.
func (m *Machine) Confirmed(next sip.Sequence) uint32 {
	if covered := &m.marks.covered; before(covered.Send, next.Send) || before(covered.Receive, next.Receive) {
		*covered = next
	}
	return m.marks.covered.Receive
}

// Marked reports whether an heir may find a mark of the connection.
func (m *Machine) Marked() bool { return m.marks.made }

// Renew says that the mark lacks a change that is neither a read nor a write.
func (m *Machine) Renew() { m.marks.stale = true }

// Stale reports whether a mark is due though nothing is being written.
func (m *Machine) Stale() bool { return m.marks.made && m.marks.stale && m.Movable() }

// Adopt has a connection that is Opening go on from a mark of the given age. It is Resumed once it has a socket.
func (m *Machine) Adopt(now clock.Boot, mark Mark, age time.Duration) {
	if mark.Stored {
		m.Raise(Bound)
	} else if mark.Kept {
		m.Raise(Kept)
	}
	m.proof, m.tcp, m.tls, m.marks.urge = inherited, mark.TCP, mark.TLS, mark.Urge
	m.in.heard, m.watch.replaced = now.Add(-mark.Quiet-age), mark.Replaced
	for _, message := range mark.Unhandled {
		if message.Life > age {
			m.in.unread, m.held.inherited = append(m.in.unread, message.Data...), append(m.held.inherited, now.Add(message.Life-txn.Timeout-age))
		}
	}
	m.in.unread, m.in.frames = append(m.in.unread, mark.Unread...), mark.WebSocket
	if len(mark.TCP.Unacknowledged) > 0 {
		owed := flight{end: mark.TCP.Next.Send}
		for _, call := range mark.Calls {
			owed.messages = append(owed.messages, Message{Packet: sip.Packet{Flow: mark.Flow, Call: call}})
		}
		m.out.flights = []flight{owed}
	}
	if m.out.inherit(mark.Queue); mark.HoldsBack {
		m.Suspect(now.Add(-LongestHeld))
	}
}

// Resume is Open for an adopted connection, whose socket was restored from tcp. It returns what the reader begins with.
// What the peer may lack can be Released at once: any other heir would send the same bytes.
func (m *Machine) Resume(now clock.Boot, tcp tcprepair.State, dialled bool) (unread []byte, wanted bool) {
	heard := m.in.heard
	wanted = m.Open(now, tcp, m.tls, dialled)
	m.in.heard, m.out.released = heard, tcp.Next.Send-uint32(len(tcp.Unsent()))
	return slices.Clip(m.in.unread), wanted
}
