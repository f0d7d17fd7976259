package server

import (
	"crypto/sha256"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/ident"
	"stayline/internal/peer"
)

const (
	// replayTime outlasts the longest that an owner can be useless before it is fenced.
	replayTime = 5 * time.Second
	maxReplays = 1 << 15
)

// replaying keeps what a holder has lately passed to owners. An end on TCP never repeats a message, so one
// that went to a dead owner would be lost; an end on UDP would wait half a second. A message that did
// arrive comes again as a retransmission, which every call expects.
type replaying struct {
	passed []passed // Oldest first. When it is full, the oldest go.
	// hangUps are the BYEs that a suspension has outlasted, up to maxReplays. They date the ends of their calls.
	hangUps []peer.ToOwner
	// firstByes holds when each dialog's BYE first came in the present suspension, up to maxReplays.
	firstByes map[dialogHash]time.Time
}

// dialogHash names a dialog in bounded space, however long its Call-ID.
type dialogHash [sha256.Size]byte

type passed struct {
	message peer.ToOwner
	to      ident.Incarnation
	at      time.Time
}

func (s *Server) keepForReplay(message peer.ToOwner, to ident.Incarnation) {
	s.passed = append(s.passed, passed{message, to, s.now()})
	s.forgetPassed()
}

func (s *Server) forgetPassed() {
	for len(s.passed) > 0 && (len(s.passed) > maxReplays || s.now().Sub(s.passed[0].at) > replayTime) {
		if old := s.passed[0]; s.behindGate(old) && isBye(old.message.SIP.Message) && len(s.hangUps) < maxReplays {
			s.hangUps = append(s.hangUps, old.message)
		}
		s.passed[0] = passed{}
		s.passed = s.passed[1:]
	}
}

func isBye(message sipgo.Message) bool {
	request, ok := message.(*sipgo.Request)
	return ok && request.Method == sipgo.BYE
}

// arrival dates a message. In a suspension every copy of a BYE gets the time of the first, since lookups and
// replays may bring any of them to the owner ahead of the rest.
func (s *Server) arrival(message sipgo.Message) time.Time {
	if s.suspendedAt.IsZero() || !isBye(message) {
		return s.now()
	}
	dialog := sha256.Sum256([]byte(message.CallID().Value() + " " + message.To().Params.GetOr("tag", "")))
	first, seen := s.firstByes[dialog]
	if seen {
		return first
	}
	if len(s.firstByes) < maxReplays {
		s.firstByes[dialog] = s.now()
	}
	return s.now()
}

// behindGate reports whether the present suspension may have stopped the message.
func (s *Server) behindGate(p passed) bool {
	return !s.suspendedAt.IsZero() && p.at.After(s.suspendedAt.Add(-s.cfg.Lease))
}

// replaySuspended passes on what a suspension that is just ending has stopped, oldest first.
func (s *Server) replaySuspended() {
	again := s.takePassed(s.behindGate)
	again, s.hangUps = append(s.hangUps, again...), nil
	s.replay(again)
}

// Gap says that recent messages to a server may not have arrived.
func (s *Server) Gap(to ident.Incarnation) {
	s.replay(s.takePassed(func(p passed) bool { return p.to == to }))
}

func (s *Server) takePassed(lost func(passed) bool) []peer.ToOwner {
	s.forgetPassed()
	var again []peer.ToOwner
	s.passed = slices.DeleteFunc(s.passed, func(p passed) bool {
		if lost(p) {
			again = append(again, p.message)
		}
		return lost(p)
	})
	return again
}

// replay passes messages that may have been lost to whoever owns their calls now.
func (s *Server) replay(messages []peer.ToOwner) {
	for _, message := range messages {
		s.toOwner(message)
	}
}
