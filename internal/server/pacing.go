package server

import "time"

const (
	// audioFirst is how long a takeover leaves the store and the cores to the addresses and the anchors.
	audioFirst = 60 * time.Millisecond
	// After that a turn takes leastPerTurn calls, or as many more as will end the work in mostTurns.
	turnEvery    = 10 * time.Millisecond
	leastPerTurn = 3
	mostTurns    = 100
)

// pacing spreads the part of a takeover on which no audio waits: the claims and re-INVITEs of calls whose
// anchors have moved with their addresses. All at once, they would take the cores that relay that audio.
type pacing struct {
	// chores has at most one for each call that is to be claimed, and for each move of a call's address.
	chores   []func()
	perTurn  int
	due      time.Time // Of the next turn.
	nextTurn timer
}

func (s *Server) afterAudio(chore func()) {
	s.chores = append(s.chores, chore)
	s.perTurn = max(s.perTurn, leastPerTurn, len(s.chores)/mostTurns)
	if !s.nextTurn.running() {
		s.due = s.now().Add(audioFirst)
		s.start(&s.nextTurn, audioFirst, s.takeTurn)
	}
}

// takeTurn also takes the turns that a busy loop has missed, since a call's messages wait for its claim.
func (s *Server) takeTurn() {
	turns := 1 + max(0, s.now().Sub(s.due))/turnEvery
	s.due = s.due.Add(turns * turnEvery)
	turn := s.chores[:min(int(turns)*s.perTurn, len(s.chores))]
	if s.chores = s.chores[len(turn):]; len(s.chores) > 0 {
		s.start(&s.nextTurn, s.due.Sub(s.now()), s.takeTurn)
	} else {
		s.pacing = pacing{}
	}
	for _, chore := range turn {
		chore()
	}
}
