package connection

import (
	"cmp"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
	"stayline/internal/sip/tlsrecord"
	"stayline/internal/sip/txn"
	"stayline/internal/sip/websocket"
)

const (
	// handleTime is how long a message that gets no answer is taken to be on its way to its call.
	handleTime = 100 * time.Millisecond
	// repeatTime is the age up to which an heir passes such a message on again.
	repeatTime = 5 * time.Second
	// TryingAfter is when a request without a response is due a provisional one (RFC 4320 §4.1).
	TryingAfter = 3500 * time.Millisecond
	// maxUnhandled is in bytes. Past it the oldest messages go.
	maxUnhandled = 48 << 10
)

type input struct {
	// unread is the start of the next message.
	unread []byte
	// frames follows unread on a WebSocket, and is otherwise nil.
	frames *websocket.State
	// unhandled are the messages that a crash might lose, oldest first: requests that have had no response, and
	// anything else that has only just come. Nobody repeats a message on a connection, so the next holder passes these
	// on again. They may have been handled, and then look like retransmissions.
	unhandled []delivery
	// heard is when bytes last came, to any holder.
	heard clock.Boot
	// registering says that a REGISTER has had no answer.
	registering bool
}

type delivery struct {
	sip.Label
	data []byte
	at   clock.Boot
	// overdue says that Overdue has returned it.
	overdue bool
}

// lives returns how long it is kept here, and up to what age an heir passes it on.
func (d delivery) lives() (here, atHeir time.Duration) {
	switch {
	case d.Status == 0 && d.Method != sipgo.ACK:
		return txn.Timeout, txn.Timeout
	case d.Method == sipgo.INFO: // An heir that sees no response sends the digit again.
		return repeatTime, repeatTime
	}
	return handleTime, repeatTime
}

// Reading is where the reader stands. Each byte before Offset has been passed on, or is in one of the other fields.
type Reading struct {
	Offset    uint32
	TLS       tlsrecord.State // It lacks Out.
	WebSocket *websocket.State
	Unread    []byte
}

// Read takes the reader's new position.
func (m *Machine) Read(at Reading) {
	m.marks.stale = m.marks.stale || at.Offset != m.tcp.Next.Receive
	if m.tcp.Next.Receive, m.in.unread, m.in.frames = at.Offset, at.Unread, at.WebSocket; m.tls != nil {
		at.TLS.Out = m.tls.Out
		*m.tls = at.TLS
	}
}

// Deliver is Read, just before a message is passed on. It moves from unread to unhandled in one step.
func (m *Machine) Deliver(now clock.Boot, label sip.Label, data []byte, age time.Duration, after Reading) {
	m.Read(after)
	in := &m.in
	m.proof, m.marks.stale, in.registering = max(m.proof, heardFrom), true, in.registering || label.Requests(sipgo.REGISTER)
	in.expire(now)
	in.unhandled = append(in.unhandled, delivery{Label: label, data: data, at: now.Add(-age)})
	size := 0
	for i, d := range slices.Backward(in.unhandled) {
		if size += len(d.data); size > maxUnhandled {
			in.unhandled = slices.Delete(in.unhandled, 0, i+1)
			break
		}
	}
}

// Registering reports whether a REGISTER has had no answer.
func (m *Machine) Registering() bool { return m.in.registering }

// Overdue returns, once each, the requests of a marked peer that have had no response for TryingAfter, and how soon to ask
// again, or 0. A peer that is owed other bytes will hear something anyway.
func (m *Machine) Overdue(now clock.Boot) (requests [][]byte, next time.Duration) {
	if m.phase != Open || !m.marks.made {
		return nil, 0
	}
	for i := range m.in.unhandled {
		d := &m.in.unhandled[i]
		switch left := TryingAfter - now.Sub(d.at); {
		case d.Status != 0 || d.Method == sipgo.ACK || d.overdue:
		case left > 0:
			next = min(cmp.Or(next, left), left)
		default:
			if d.overdue = true; !m.Owed() && len(m.out.unstaged()) == 0 {
				requests = append(requests, d.data)
			}
		}
	}
	return requests, next
}

func (in *input) answer(by sip.Label) {
	in.unhandled = slices.DeleteFunc(in.unhandled, func(d delivery) bool { return d.Status == 0 && by.Status != 0 && d.Transaction == by.Transaction })
}

func (in *input) expire(now clock.Boot) {
	in.unhandled = slices.DeleteFunc(in.unhandled, func(d delivery) bool {
		here, _ := d.lives()
		return now.Sub(d.at) > here
	})
}
