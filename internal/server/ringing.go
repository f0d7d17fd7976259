package server

import (
	"bytes"
	"maps"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/sip"
)

const (
	// patienceStep is how long a move waits before it accepts cutting one more INVITE.
	patienceStep = 6 * time.Second
	// longestWait keeps a drain within its 30 s.
	longestWait = 20 * time.Second
	longestRing = 3 * time.Minute
)

// ringing follows the INVITEs that are unanswered on flows that a planned move would cut: those of a fixed
// address, and connections that cannot move. Many phones give such an INVITE up, so the move waits for a lull.
type ringing struct {
	invites     map[connectedCall]time.Time
	wantedSince map[netip.Addr]time.Time
}

type connectedCall struct {
	id   ident.CallID
	flow sip.Flow
}

func (s *Server) noteInvite(id ident.CallID, flow sip.Flow, open bool) {
	if key := (connectedCall{id, flow}); !open {
		delete(s.invites, key)
	} else if s.cutByMove(flow) {
		s.invites[key] = s.now()
	}
}

func (s *Server) noteReceived(id ident.CallID, flow sip.Flow, message sipgo.Message) {
	if response, ok := message.(*sipgo.Response); ok && !response.IsProvisional() && response.CSeq().MethodName == sipgo.INVITE {
		s.noteInvite(id, flow, false)
	}
}

// noteSent reads only the start line, so any final response counts. That at worst ends a wait early.
func (s *Server) noteSent(packet sip.Packet) {
	if bytes.HasPrefix(packet.Data, []byte("INVITE ")) {
		s.noteEnd(packet.Call, packet.Flow)
		s.noteInvite(packet.Call, packet.Flow, true)
	} else if status, ok := bytes.CutPrefix(packet.Data, []byte("SIP/2.0 ")); ok && !bytes.HasPrefix(status, []byte("1")) {
		s.noteInvite(packet.Call, packet.Flow, false)
	}
}

// lull reports whether the address should move now. A busy address is never free of INVITEs, so the longer
// it has waited, the more it may cut.
func (s *Server) lull(ip netip.Addr) bool {
	if s.wantedSince[ip].IsZero() {
		s.wantedSince[ip] = s.now()
	}
	waited, open := s.now().Sub(s.wantedSince[ip]), 0
	for invite := range s.invites {
		if invite.flow.Local.Addr() == ip {
			open++
		}
	}
	return open <= int(waited/patienceStep) || waited > longestWait
}

func (s *Server) forgetInvites() {
	maps.DeleteFunc(s.invites, func(invite connectedCall, at time.Time) bool {
		return !s.holds(invite.flow.Local.Addr()) || s.now().Sub(at) > longestRing
	})
}
