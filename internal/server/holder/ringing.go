package holder

import (
	"cmp"
	"maps"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	// ForgetEvery is how often ForgetInvites must be called.
	ForgetEvery = 6 * time.Second
	// longestWait keeps a drain within its 30 s.
	longestWait = 20 * time.Second
	longestRing = 3 * time.Minute
	// moveOffTime is how long a call that has just been answered may take to send the re-INVITE that moves its end.
	moveOffTime = time.Second
	// answerTime is how long an address stays for the answer to the last re-INVITE that moves an end off it.
	answerTime = 4 * time.Second
)

type connectedCall struct {
	id   ident.CallID
	flow sip.Flow
}

// openInvite is an INVITE that has no final response yet. A fragile one would not outlast even a move to an heir that draws the address.
type openInvite struct {
	since   time.Time
	fragile bool
}

// NoteInvite says that a call's INVITE on the flow is open, or no longer is.
func (m *Mover) NoteInvite(id ident.CallID, flow sip.Flow, open bool) {
	if key := (connectedCall{id, flow}); !open {
		delete(m.invites, key)
	} else {
		m.invites[key] = openInvite{m.Now(), m.invites[key].fragile || m.cutByMove(flow)}
	}
}

// NoteReceived is called for each message of a call from an end.
func (m *Mover) NoteReceived(id ident.CallID, flow sip.Flow, message sipgo.Message) {
	if request, ok := message.(*sipgo.Request); ok {
		m.noteRequest(id, flow, request)
	}
	if response, ok := message.(*sipgo.Response); ok && !response.IsProvisional() && response.CSeq().MethodName == sipgo.INVITE {
		open := response.StatusCode == sipgo.StatusRequestPending // Then the end's own is.
		if m.NoteInvite(id, flow, open); open && m.mayHaveBackedOff(flow.Local.Addr()) {
			m.invites[connectedCall{id, flow}] = openInvite{m.Now(), true}
		}
	}
}

// mayHaveBackedOff reports whether an end's INVITE may be so old that it cannot spare the copy which a move can lose.
func (m *Mover) mayHaveBackedOff(ip netip.Addr) bool {
	return m.Now().Sub(txn.Latest(m.addresses.MissedUntil(ip), m.addresses.AbsentUntil())) < txn.Timeout
}

// Lull reports whether a held address should move now. A busy address is never free of INVITEs, so it
// goes after longestWait in any case. A server that is drained for being cut off waits for none: no answer could
// reach it, and its saved calls are silent meanwhile.
func (m *Mover) Lull(ip netip.Addr) bool {
	if m.View.Servers[m.Self].Standing == cluster.Unanswered {
		return true
	}
	held := m.addresses.held[ip]
	held.wantedSince = cmp.Or(held.wantedSince, m.Now())
	cuts := m.wouldCut(ip)
	if cuts && m.View.Leaving(ip) {
		held.busyUntil = m.Now().Add(moveOffTime)
	}
	m.addresses.held[ip] = held
	return (m.Now().Sub(held.wantedSince) > longestWait || !cuts && !m.awaitsAnswer(ip) && !m.Now().Before(held.busyUntil)) && !m.Now().Before(held.neededUntil)
}

// wouldCut reports whether a move of the address would cost an open INVITE.
func (m *Mover) wouldCut(ip netip.Addr) bool {
	leaving := m.View.Leaving(ip)
	for call, invite := range m.invites {
		if call.flow.Local.Addr() == ip && (invite.fragile || leaving) {
			return true
		}
	}
	return false
}

// stay keeps a held address for an end that has that long to wait for its carrier's turn.
func (m *Mover) stay(ip netip.Addr, wait time.Duration) {
	held := m.addresses.held[ip]
	held.neededUntil = txn.Latest(held.neededUntil, m.Now().Add(wait+answerTime))
	m.addresses.held[ip] = held
}

// Needed returns for how long a held address has still to stay for ends that wait for their turns.
func (m *Mover) Needed() (longest time.Duration) {
	for _, held := range m.addresses.held {
		longest = max(longest, held.neededUntil.Sub(m.Now()))
	}
	return longest
}

// ForgetInvites forgets the INVITEs whose answer is no longer expected here.
func (m *Mover) ForgetInvites() {
	maps.DeleteFunc(m.invites, func(call connectedCall, invite openInvite) bool {
		return !m.addresses.Holds(call.flow.Local.Addr()) || m.Now().Sub(invite.since) > longestRing
	})
	maps.DeleteFunc(m.lateOffers, func(call callAt, offer lateOffer) bool {
		return !m.addresses.Holds(call.ip) || m.Now().Sub(offer.askedAt) > longestRing
	})
}
