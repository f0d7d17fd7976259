package lamps

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
)

// searchTime is how long a search waits for a server that does not answer.
const searchTime = 300 * time.Millisecond

// searchAgain is how soon a search is repeated whose best call is between owners.
const searchAgain = 25 * time.Millisecond

// searches ask every server for a ringing call. A pickup is rare, so nothing is kept ready for one.
type searches struct {
	env     *env
	send    func(to ident.Incarnation, message Message)
	open    map[uint64]*search
	tickets uint64
}

type search struct {
	best    answer
	waiting int
	limit   loop.Timer
	finish  func()
}

func (s *searches) start(wanted Search, done func(ident.CallID)) {
	s.tickets++
	asked, ticket := &search{}, s.tickets
	s.open[ticket], asked.finish = asked, func() {
		asked.limit.Stop()
		delete(s.open, ticket)
		if asked.best.Left {
			s.env.Loop.After(searchAgain, func() { s.start(wanted, done) })
		} else {
			done(asked.best.Call)
		}
	}
	asked.limit.Start(s.env.Loop, searchTime, asked.finish)
	for _, server := range s.env.view.SortedServers() {
		if s.env.view.Live(server.Incarnation) {
			asked.waiting++
			s.send(server.Incarnation, Message{Question: &question{ticket, wanted}})
		}
	}
}

func (s *searches) answered(a answer) {
	if asked := s.open[a.Ticket]; asked != nil {
		if asked.best, asked.waiting = asked.best.or(a), asked.waiting-1; asked.waiting == 0 {
			asked.finish()
		}
	}
}
