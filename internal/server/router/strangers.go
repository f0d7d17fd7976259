package router

import (
	"net/netip"

	"stayline/internal/base/inet"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

const (
	// strangersRoom is how many strangers' messages may wait in one place, and sourceShare how many of them from one source.
	strangersRoom, sourceShare = 1 << 12, 1 << 10
	// leastShare is left to a source on a connection when the room is full. It cannot be forged, and repeats nothing.
	leastShare = 16
)

// Stranger reports whether anybody could have written the message: it has neither a tag that proves itself nor credentials, and
// names no call that this server has heard of. It may still be real, as a CANCEL is, so it is served while its source has room.
func (r *Router) Stranger(message peer.ToOwner) bool {
	received := message.SIP
	if received == nil || message.Hops > 0 || received.Rerouted || authenticated(received) {
		return false
	}
	return !r.Routes.knows(message.Call) && !call.Proved(r.CallKey, received.Message)
}

// authenticated reports whether the message is a first INVITE whose sender has been recognised.
func authenticated(received *peer.SIP) bool {
	return received.Caller != nil || received.Challenge != nil && !auth.StaleRefusal(received.Challenge)
}

// shares counts the strangers' messages that wait in one place. The zero value has none.
type shares struct {
	bySource map[netip.Addr]int
	total    int
}

// enter reports whether the flow's source has room. If so, the message counts until leave.
func (s *shares) enter(flow sip.Flow) bool {
	source := inet.Source(flow.Remote.Addr())
	held := s.bySource[source]
	if held >= sourceShare || s.total >= strangersRoom && (!flow.Transport.Reliable() || held >= leastShare) {
		return false
	}
	if s.bySource == nil {
		s.bySource = map[netip.Addr]int{}
	}
	s.bySource[source], s.total = held+1, s.total+1
	return true
}

func (s *shares) leave(flow sip.Flow) {
	source := inet.Source(flow.Remote.Addr())
	if s.bySource[source], s.total = s.bySource[source]-1, s.total-1; s.bySource[source] == 0 {
		delete(s.bySource, source)
	}
}
