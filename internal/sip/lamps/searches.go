package lamps

import (
	"cmp"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
)

// searchTime is how long a search waits for a server that does not answer.
const searchTime = 300 * time.Millisecond

// searchAgain is how soon a search is repeated whose best call may be between owners.
const searchAgain = 25 * time.Millisecond

// takeoverTime is how long a search waits for the calls of a server that is silent or fenced.
const takeoverTime = 5 * time.Second

// searches ask every server for a ringing call. A pickup is rare, so nothing is kept ready for one.
type searches struct {
	env     *env
	send    func(to ident.Incarnation, message Message)
	open    map[uint64]*search
	tickets uint64
	// fenced has when each fenced server of the view was first seen so. It leaves the view once its calls are claimed.
	fenced map[ident.Incarnation]time.Time
}

type search struct {
	best    answer
	waiting int
	limit   loop.Timer
	finish  func()
}

// followView comes after each change of the view.
func (s *searches) followView() {
	fenced := map[ident.Incarnation]time.Time{}
	for id, server := range s.env.view.Servers {
		if server.Fenced {
			fenced[id] = cmp.Or(s.fenced[id], s.env.Loop.Now())
		}
	}
	s.fenced = fenced
}

func (s *searches) inTakeover() bool {
	for _, since := range s.fenced {
		if s.env.Loop.Now().Sub(since) < takeoverTime {
			return true
		}
	}
	return false
}

func (s *searches) start(wanted Search, since time.Time, done func(ident.CallID)) {
	orphans := s.inTakeover()
	s.tickets++
	asked, ticket := &search{}, s.tickets
	s.open[ticket], asked.finish = asked, func() {
		asked.limit.Stop()
		delete(s.open, ticket)
		if partial := orphans || asked.waiting > 0; asked.best.Left || partial && s.env.Loop.Now().Sub(since) < takeoverTime {
			s.env.Loop.After(searchAgain, func() { s.start(wanted, since, done) })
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
