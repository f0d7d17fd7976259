// Package connection is one TCP, TLS or WebSocket connection that outlives its server, as a machine without a socket, a clock or
// a goroutine. Package transport tells it what the kernel and the backups do, and does what it says.
//
//	New ────┐
//	        ├─> Opening ─> Open ─> Leaving ─> Left ─> Closed
//	Adopt ──┘      └────────┴─────────┴─────────────────┘
//
// One rule makes a move safe: the peer is sent nothing, and no ACK covers anything, that a confirmed Mark lacks. So an
// heir needs no word from the peer to go on, and no TLS record number protects two texts. There is one way to move.
// A crash leaves whatever mark was the last, and a drain first empties the queue into one.
//
// A message goes out by Enqueue, Take, Stage, Mark, Confirmed, Release and Wrote, and is forgotten at Acknowledged.
package connection

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/tcprepair"
	"stayline/internal/sip/tlsrecord"
)

// Phase is how far a connection has come. It only rises.
type Phase uint8

// The phases.
const (
	// Opening queues messages, while the connection is dialled, shakes hands, or waits for its mark or its socket.
	Opening Phase = iota
	Open
	// Leaving takes no more messages, and writes those that it has.
	Leaving
	// Left has made its last mark, and stages nothing more.
	Left
	Closed
)

// Standing is what is known of the peer. It only rises.
type Standing uint8

// The standings.
const (
	// Stranger has neither registered nor made a call. It gets a short queue, and no mark but a last one.
	Stranger Standing = iota
	// Kept is a phone or a carrier.
	Kept
	// Bound has its sequence numbers in a binding too, so an heir can reset it.
	Bound
)

// proof is what shows that a connection has worked. It only rises.
type proof uint8

const (
	unproven proof = iota
	heardFrom
	inherited
)

// Machine is one connection. Its zero value is a new one. It is not safe for concurrent use.
type Machine struct {
	phase    Phase
	standing Standing
	proof    proof
	opened   clock.Boot
	// tcp is as if all that is staged had been sent. Each byte before its Next.Receive has been handled, or is in tls or in.
	tcp tcprepair.State
	tls *tlsrecord.State

	in    input
	out   output
	marks marking
	watch watch
	held  backOff
}

// Phase returns the connection's.
func (m *Machine) Phase() Phase { return m.phase }

// Standing returns the peer's.
func (m *Machine) Standing() Standing { return m.standing }

// Raise gives the peer a standing, unless it has a higher one.
func (m *Machine) Raise(to Standing) { m.standing = max(m.standing, to) }

// Proven reports whether a message has come on the connection, or it came from another holder.
func (m *Machine) Proven() bool { return m.proof != unproven }

// Open takes a new socket as its handshake has left it, and reports whether it is still wanted. Without CAP_NET_ADMIN
// tcp has only counts of bytes, and the connection cannot move.
func (m *Machine) Open(now clock.Boot, tcp tcprepair.State, tls *tlsrecord.State, dialled bool) bool {
	if m.phase != Opening {
		return false
	}
	m.phase, m.opened, m.tcp, m.tls = Open, now, tcp, tls
	m.in.heard, m.out.released, m.marks.covered, m.watch.dialable = now, tcp.Next.Send, tcp.Next, dialled
	return true
}

// Movable reports whether another server could go on with the connection.
func (m *Machine) Movable() bool {
	return (m.phase == Open || m.phase == Leaving) && m.tcp.Remote.IsValid()
}

// Leave begins a planned move, once nothing more can be read.
func (m *Machine) Leave() {
	if m.phase == Open {
		m.phase = Leaving
	}
}

// Cause is why a connection closes.
type Cause uint8

// The causes.
const (
	Broken Cause = iota
	// Abandoned says that what it holds must not go by another connection either.
	Abandoned
	// Bequeathed says that its address has an heir, which adopts it or resets it at its own pace.
	Bequeathed
)

// Ending is what follows a close.
type Ending struct {
	// Silent says that the socket must go without a reset, and Forget that the mark must go.
	Silent, Forget bool
	// Redial go by a new connection, and Failed back to their senders.
	Redial, Failed []sip.Packet
}

// Close ends the connection. It does nothing the second time.
//
// If the connection had worked, the fault is likely its own and not the host's, so packets that say whom to dial go by
// a new one. An INFO that was written does not, since the peer may have played its digit and forgotten the transaction
// (RFC 3261 §17.2.2). One that ended at once has not worked, so that a packet which ends each is not sent for ever.
func (m *Machine) Close(now clock.Boot, cause Cause) (end Ending) {
	if m.phase == Closed {
		return end
	}
	out, goesOn := m.out, m.phase == Left || cause == Bequeathed
	m.phase, m.out = Closed, output{}
	if goesOn {
		return Ending{Silent: m.marks.made || m.proof == inherited || m.standing == Bound && !m.in.registering && len(out.queue) == 0}
	}
	worked := cause == Broken && (m.proof == inherited || m.proof == heardFrom && now.Sub(m.opened) > WatchEvery)
	written := out.unacknowledged()
	for i, message := range append(written, out.unstaged()...) {
		switch {
		case message.Label == sip.Label{} && message.Call == "": // The answer to a keep-alive.
		case message.Dial == "" || !worked:
			end.Failed = append(end.Failed, message.Packet)
		case i >= len(written) || !message.Label.Requests(sipgo.INFO):
			end.Redial = append(end.Redial, message.Packet)
		}
	}
	end.Forget = m.marks.made
	return end
}
