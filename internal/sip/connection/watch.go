package connection

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
)

const (
	// WatchEvery is how often a peer that owes an ACK is checked.
	WatchEvery = time.Second
	// StallLimit is how long a peer may leave bytes or a probe unacknowledged if there is another way to it.
	StallLimit = 10 * time.Second
	// LastWayLimit applies otherwise, since a reset gains nothing and some phones take minutes to return. It is within a
	// transaction's time.
	LastWayLimit = 30 * time.Second
	// InviteLimit is for an INVITE that could go by another flow, and must ring there before its phone counts as unreachable.
	InviteLimit = 3 * time.Second
	// SilenceLimit is for an idle connection, whose peer has by then missed 30 s of keep-alives.
	SilenceLimit = 55 * time.Second
)

// watch finds a peer that has stopped acknowledging, as when a firewall has forgotten the connection.
type watch struct {
	// owedSince is since when the peer has owed an ACK and stayed at oldest; 0 if it owes none.
	owedSince clock.Boot
	oldest    uint32
	// While probing, the kernel asks the peer every second, until it has received more than so many segments.
	probing  bool
	segments uint32
	// replaced says that its phone has registered on another flow, and dialable that we may connect to its peer.
	replaced, dialable bool
}

// Wrote says that released bytes are with the kernel. It reports whether the next Check is now due in WatchEvery.
func (m *Machine) Wrote(now clock.Boot) (due bool) {
	if due = m.watch.owedSince == 0; due {
		m.watch.owedSince, m.watch.oldest = now, m.oldest()
	}
	return due
}

// Probe is Wrote for the kernel's keep-alives, when it has received so many segments.
func (m *Machine) Probe(now clock.Boot, segments uint32, replaced bool) (due bool) {
	m.watch.probing, m.watch.segments, m.watch.replaced = true, segments, m.watch.replaced || replaced
	return m.Wrote(now)
}

// Probing reports whether the peer has yet to answer a Probe.
func (m *Machine) Probing() bool { return m.watch.probing }

// Unanswered returns for how long a Probe has waited while the peer could have answered it; 0 if none waits.
func (m *Machine) Unanswered(now clock.Boot, segments uint32) time.Duration {
	if !m.watch.probing || segments != m.watch.segments {
		return 0
	}
	return now.Sub(m.watch.owedSince)
}

// Signs are what a Check goes by, after Acknowledged.
type Signs struct {
	Segments uint32        // How many the kernel has received.
	Silence  time.Duration // Since the last.
	// Barred says that the peer could get nothing, or not answer, since the last check. Excused says that it may be
	// backing off from an outage of ours.
	Barred, Excused bool
	// CutOff says that no other peer answers either, or has only just begun to.
	CutOff bool
	// Listens says that the peer is known to take new connections.
	Listens bool
}

// Check returns when the next is due, or 0 if the connection is Broken.
func (m *Machine) Check(now clock.Boot, signs Signs) (next time.Duration) {
	w := &m.watch
	if w.probing && signs.Segments != w.segments {
		w.probing, w.replaced = false, false
	}
	left := SilenceLimit - signs.Silence
	if next = max(left, WatchEvery); w.probing || before(m.oldest(), m.out.released) {
		if w.owedSince == 0 || w.oldest != m.oldest() || signs.Barred || m.behind() {
			w.owedSince, w.oldest = now, m.oldest()
		}
		left, next = m.limit(signs.Listens)-now.Sub(w.owedSince), WatchEvery
	} else {
		w.owedSince = 0
	}
	// One that we can open again gains nothing by waiting out a cut, and its own silence may be all that looks like one.
	if left <= 0 && !signs.Excused && (!signs.CutOff || w.dialable || signs.Listens) {
		return 0
	}
	return next
}

// behind reports whether the gate drops all that the socket sends, until a mark of what it has read is confirmed.
func (m *Machine) behind() bool { return m.marks.made && m.marks.covered.Receive != m.tcp.Next.Receive }

// AwaitsBackup reports whether only the wait for a mark keeps the peer from having all that is staged.
func (m *Machine) AwaitsBackup() bool {
	return m.behind() || m.oldest() == m.out.released && m.out.released != m.tcp.Next.Send
}

func (m *Machine) limit(listens bool) time.Duration {
	invites := func(message Message) bool { return message.Spare && message.Label.Requests(sipgo.INVITE) }
	switch w := m.watch; {
	case !w.probing && slices.ContainsFunc(m.out.unacknowledged(), invites): // An heir's probe may precede its address.
		return InviteLimit
	case w.replaced || w.dialable || listens || m.spared():
		return StallLimit
	}
	return LastWayLimit
}

// spared reports whether a message that the peer lacks could go by another flow.
func (m *Machine) spared() bool {
	return slices.ContainsFunc(m.out.unacknowledged(), func(message Message) bool { return message.Spare })
}
