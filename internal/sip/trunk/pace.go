package trunk

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/sip/session"
)

// Every live server has an equal share of a carrier's rate, so none waits for another's word. A turn is taken as its re-INVITE
// is made, and never ahead of that, so a server that is late sends no two seconds' worth together.
const (
	// The twentieth extra of paceSpan is for packets that arrive closer together than they left.
	paceSpan = time.Second * 21 / 20
	// turnLife is how long a turn is kept for a call that has been woken, and how long one that has been lent can be used.
	turnLife = 100 * time.Millisecond
	// yieldTime is how long after one end without audio the next is expected. It outlasts the wait between two requests for turns.
	yieldTime = borrowEvery + turnLife
	// placeKept is how long a call that has been woken and is busy may still go first.
	placeKept = 5 * time.Second
)

// pace is this server's part of one carrier's rate, and the ends that wait for it. There is at most one for each of its legs.
type pace struct {
	m     *Manager
	trunk string

	busy []time.Time // When each turn of the share that has been used or lent is free again, in order.
	lent []time.Time // When each turn begins that this server has been lent, in order.

	lines   [session.Urgencies][]session.Ticket // The next first.
	waiting map[session.Ticket]session.Urgency  // Those in the lines.
	woken   map[session.Ticket]time.Time        // Those that have left them, and have yet to come for their turn.
	// yieldUntil is how long the turns are left to ends without audio: another server's, or those that are still being claimed.
	yieldUntil time.Time
	next       loop.Timer
	nextAt     time.Time
}

// Pace takes a turn for an end's re-INVITE, and returns now. If there is none, the end waits in line, and Pace returns about
// when its turn will come. Its call is woken for that, and asks again.
func (m *Manager) Pace(ticket session.Ticket, urgency session.Urgency, now time.Time) time.Time {
	p := m.paceOf(ticket.Trunk)
	if p == nil {
		return now
	}
	if had, waits := p.waiting[ticket]; waits && had == urgency {
		return p.estimate(urgency, now)
	} else if waits {
		p.lines[had] = slices.DeleteFunc(p.lines[had], func(t session.Ticket) bool { return t == ticket })
		delete(p.waiting, ticket)
	}
	_, woken := p.woken[ticket]
	if delete(p.woken, ticket); !woken && urgency == session.Silent {
		p.yieldUntil = now.Add(yieldTime)
	}
	if (woken || p.waitsFrom(urgency) == 0 && !p.yields(urgency, now) && p.unclaimed(now) > 0) && p.take(now) {
		return now
	}
	if p.waiting[ticket] = urgency; woken {
		p.lines[urgency] = slices.Insert(p.lines[urgency], 0, ticket)
	} else {
		p.lines[urgency] = append(p.lines[urgency], ticket)
	}
	p.schedule(now)
	m.borrowSoon()
	return p.estimate(urgency, now)
}

// Responded says when the first response came to the re-INVITE of a turn. That may have been held up anywhere on its way, so
// only this shows by when the carrier has counted it. The turn is not used again for a second from then.
func (m *Manager) Responded(trunk string, turn, at time.Time) {
	p, free := m.paceOf(trunk), at.Add(time.Second)
	if p == nil || !free.After(turn.Add(paceSpan)) {
		return
	}
	if i, own := slices.BinarySearchFunc(p.busy, turn.Add(paceSpan), time.Time.Compare); own {
		p.busy = slices.Delete(p.busy, i, i+1)
	} else if !free.After(turn.Add(paceSpan + turnLife)) { // Its lender has allowed for that.
		return
	}
	p.busy = insertTime(p.busy, free)
}

// Queued reports whether re-INVITEs wait for the carrier.
func (m *Manager) Queued(trunk string) bool {
	p := m.paces[trunk]
	return p != nil && len(p.waiting) > 0
}

// paceOf returns nil for a carrier that has no limit.
func (m *Manager) paceOf(trunk string) *pace {
	if m.rateOf(trunk) == 0 {
		return nil
	}
	if m.paces[trunk] == nil {
		m.paces[trunk] = &pace{m: m, trunk: trunk, waiting: map[session.Ticket]session.Urgency{}, woken: map[session.Ticket]time.Time{}}
	}
	return m.paces[trunk]
}

func (m *Manager) rateOf(trunk string) int {
	if m.dir == nil {
		return 0
	}
	spec, _ := m.dir.Trunk(trunk)
	return int(spec.ReinvitesPerSecond)
}

// rank returns how many servers share a carrier's rate, and how many of them come before this one.
func (m *Manager) rank() (servers, rank int) {
	for incarnation := range m.view.Servers {
		if !m.view.Live(incarnation) {
			continue
		}
		if servers++; incarnation < m.cfg.Self {
			rank++
		}
	}
	return max(servers, 1), rank
}

// share returns how many turns this server has at a time. It is 0 if the rate is less than one for each server.
func (p *pace) share() int {
	rate := p.m.rateOf(p.trunk)
	servers, rank := p.m.rank()
	if rate >= servers && rank < rate%servers {
		return rate/servers + 1
	}
	return rate / servers
}

// nextTurn returns when this server next has a turn of its own. Servers that have no share take turns by the clock.
func (p *pace) nextTurn(earliest time.Time) time.Time {
	turn, share := earliest, p.share()
	if i := len(p.busy) - max(share, 1); i >= 0 && p.busy[i].After(turn) {
		turn = p.busy[i]
	}
	if share > 0 {
		return turn
	}
	servers, rank := p.m.rank()
	slot := paceSpan / time.Duration(p.m.rateOf(p.trunk))
	round := slot * time.Duration(servers)
	return turn.Add((slot*time.Duration(rank) + round - time.Duration(turn.UnixNano())%round) % round)
}

// free forgets what is over, and returns how many turns there are now: of the share, and lent.
func (p *pace) free(now time.Time) (own, lent int) {
	p.busy, p.lent = p.busy[countUntil(p.busy, now):], p.lent[countUntil(p.lent, now.Add(-turnLife)):]
	return max(0, p.share()-len(p.busy)), countUntil(p.lent, now)
}

// unclaimed returns how many of those are not kept for calls that have just been woken.
func (p *pace) unclaimed(now time.Time) int {
	own, lent := p.free(now)
	maps.DeleteFunc(p.woken, func(_ session.Ticket, at time.Time) bool {
		if now.Sub(at) < turnLife {
			own--
		}
		return now.Sub(at) > placeKept
	})
	return own + lent
}

func (p *pace) take(now time.Time) bool {
	own, lent := p.free(now)
	if lent > 0 {
		p.lent = p.lent[1:]
	} else if own > 0 {
		p.busy = insertTime(p.busy, now.Add(paceSpan))
	}
	return own+lent > 0
}

// waitsFrom returns how many ends of at least that urgency are in line.
func (p *pace) waitsFrom(urgency session.Urgency) (n int) {
	for _, line := range p.lines[urgency:] {
		n += len(line)
	}
	return n
}

func (p *pace) yields(urgency session.Urgency, now time.Time) bool {
	return urgency < session.Silent && now.Before(p.yieldUntil)
}

// estimate returns when the last end of that urgency has its turn, if this server borrows none.
func (p *pace) estimate(urgency session.Urgency, now time.Time) time.Time {
	servers, _ := p.m.rank()
	return now.Add(paceSpan + paceSpan*time.Duration(p.waitsFrom(urgency)*servers)/time.Duration(p.m.rateOf(p.trunk)))
}

// serve wakes the calls of as many ends as there are turns, and all of them if the limit has been lifted.
func (p *pace) serve() {
	now := p.m.cfg.Loop.Now()
	turns := p.unclaimed(now)
	if p.m.rateOf(p.trunk) == 0 {
		turns, p.yieldUntil = len(p.waiting), now
	}
	for urgency := session.Urgencies; urgency > 0 && !p.yields(urgency-1, now); urgency-- {
		for line := &p.lines[urgency-1]; turns > 0 && len(*line) > 0; {
			ticket := (*line)[0]
			*line, p.woken[ticket] = (*line)[1:], now
			if delete(p.waiting, ticket); p.m.cfg.Wake(ticket.Call) {
				turns--
			} else {
				delete(p.woken, ticket)
			}
		}
	}
	p.schedule(now)
}

// schedule has the lines served at the next turn. One that is free already is kept for somebody, who may not come.
func (p *pace) schedule(now time.Time) {
	if len(p.waiting) == 0 {
		return
	}
	next := now.Add(turnLife)
	if p.m.rateOf(p.trunk) > 0 {
		switch turn := p.nextTurn(now); {
		case p.share() > 0 && turn.After(now) && turn.Before(next):
			next = turn
		case p.share() == 0 && !turn.After(next): // A turn by the clock lasts no longer than one that is lent.
			p.busy, p.lent = insertTime(p.busy, turn.Add(paceSpan)), insertTime(p.lent, turn)
		}
	}
	if begun := countUntil(p.lent, now); begun < len(p.lent) && p.lent[begun].Before(next) {
		next = p.lent[begun]
	}
	if !p.next.Running() || next.Before(p.nextAt) {
		p.nextAt = next
		p.next.Start(p.m.cfg.Loop, next.Sub(now), p.serve)
	}
}

// countUntil returns how many of the sorted times are no later than the given one.
func countUntil(times []time.Time, until time.Time) int {
	n, _ := slices.BinarySearchFunc(times, until.Add(1), time.Time.Compare)
	return n
}

func insertTime(times []time.Time, t time.Time) []time.Time {
	return slices.Insert(times, countUntil(times, t), t)
}
