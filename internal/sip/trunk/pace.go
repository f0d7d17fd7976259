package trunk

import (
	"slices"
	"time"
)

// The twentieth extra of paceSpan is for packets that arrive closer together than they left.
const paceSpan = time.Second * 21 / 20

// Pace takes the trunk's next turn for a takeover's re-INVITE, and returns when that is. Every live server
// has an equal share of the carrier's rate, so none waits for another's word. A second's share goes at once.
// Where the rate is less than one for each, the servers take turns by the clock.
func (m *Manager) Pace(name string, now time.Time) time.Time {
	turn, limited := m.nextTurn(name, now)
	if limited {
		m.book(name, turn, now)
	}
	if turn.Sub(now) > paceSpan {
		m.borrowSoon()
	}
	return turn
}

func (m *Manager) nextTurn(name string, earliest time.Time) (turn time.Time, limited bool) {
	if m.dir == nil {
		return earliest, false
	}
	spec, _ := m.dir.Trunk(name)
	if spec.ReinvitesPerSecond == 0 {
		return earliest, false
	}
	servers, rank := m.rank()
	turn = earliest
	if turns, share := m.turns[name], max(int(spec.ReinvitesPerSecond)/servers, 1); len(turns) >= share {
		if free := turns[len(turns)-share].Add(paceSpan); free.After(turn) {
			turn = free
		}
	}
	if int(spec.ReinvitesPerSecond) < servers {
		slot := paceSpan / time.Duration(spec.ReinvitesPerSecond)
		round := slot * time.Duration(servers)
		turn = turn.Add((slot*time.Duration(rank) + round - time.Duration(turn.UnixNano())%round) % round)
	}
	return turn, true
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

func (m *Manager) book(name string, turn, now time.Time) {
	turns := m.turns[name]
	old, _ := slices.BinarySearchFunc(turns, now.Add(-paceSpan), time.Time.Compare)
	at, _ := slices.BinarySearchFunc(turns, turn, time.Time.Compare)
	m.turns[name] = slices.Insert(turns, at, turn)[old:]
}

func (m *Manager) cancel(name string, turn time.Time) {
	if at, booked := slices.BinarySearchFunc(m.turns[name], turn, time.Time.Compare); booked {
		m.turns[name] = slices.Delete(m.turns[name], at, at+1)
	}
}

// Queued reports whether a turn that Pace has given out is still to come.
func (m *Manager) Queued(name string, now time.Time) bool {
	turns := m.turns[name]
	return len(turns) > 0 && turns[len(turns)-1].After(now)
}
