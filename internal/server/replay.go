package server

import (
	"slices"
	"time"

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
}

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
		s.passed[0] = passed{}
		s.passed = s.passed[1:]
	}
}

// Gap says that recent messages to a server may not have arrived.
func (s *Server) Gap(to ident.Incarnation) { s.replay(func(p passed) bool { return p.to == to }) }

// replay passes the messages that may have been lost to whoever owns their calls now.
func (s *Server) replay(lost func(passed) bool) {
	s.forgetPassed()
	var again []peer.ToOwner
	s.passed = slices.DeleteFunc(s.passed, func(p passed) bool {
		if lost(p) {
			again = append(again, p.message)
		}
		return lost(p)
	})
	for _, message := range again {
		s.toOwner(message)
	}
}
