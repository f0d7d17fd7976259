package owner

import (
	"time"

	"stayline/internal/base/loop"
)

const (
	// audioFirst is how long a takeover leaves the store and the cores to the addresses and the anchors.
	audioFirst = 60 * time.Millisecond
	// After that a turn takes leastPerTurn calls, or as many more as will end the work in mostTurns.
	turnEvery    = 10 * time.Millisecond
	leastPerTurn = 3
	mostTurns    = 60
)

// pacer spreads the part of a takeover on which no audio waits: the re-INVITEs of calls whose
// anchors have moved with their addresses. All at once, they would take the cores that relay that audio.
type pacer struct {
	loop loop.Loop
	// tasks has at most one for each call that has been claimed, and for each move of a call's address.
	tasks    []func()
	perTurn  int
	due      time.Time // Of the next turn.
	nextTurn loop.Timer
}

// afterAudio runs the task in its turn.
func (p *pacer) afterAudio(task func()) {
	p.tasks = append(p.tasks, task)
	p.perTurn = max(p.perTurn, leastPerTurn, len(p.tasks)/mostTurns)
	if !p.nextTurn.Running() {
		p.due = p.loop.Now().Add(audioFirst)
		p.nextTurn.Start(p.loop, audioFirst, p.takeTurn)
	}
}

// takeTurn also takes the turns that a busy loop has missed.
func (p *pacer) takeTurn() {
	turns := 1 + max(0, p.loop.Now().Sub(p.due))/turnEvery
	p.due = p.due.Add(turns * turnEvery)
	turn := p.tasks[:min(int(turns)*p.perTurn, len(p.tasks))]
	if p.tasks = p.tasks[len(turn):]; len(p.tasks) > 0 {
		p.nextTurn.Start(p.loop, p.due.Sub(p.loop.Now()), p.takeTurn)
	} else {
		*p = pacer{loop: p.loop}
	}
	for _, task := range turn {
		task()
	}
}
