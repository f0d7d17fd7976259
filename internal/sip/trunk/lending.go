package trunk

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
)

// One or two heirs may have all of a carrier's calls, so a server whose re-INVITEs have long to wait borrows turns.
// Each is taken from its lender's own share. So the carrier's rate holds whatever is lost or late, if the clocks agree.
const (
	// borrowEvery is how often a server asks.
	borrowEvery = 300 * time.Millisecond
	// A lent turn is between lendFrom and lendUntil away: late enough to reach the borrower, and soon enough that
	// calls which the lender then inherits have little longer to wait.
	lendFrom, lendUntil = 150 * time.Millisecond, 550 * time.Millisecond
)

// Booking is a re-INVITE that waits for a turn. Move reports whether it has taken the other one.
type Booking struct {
	At time.Time
	// Silent says that its end has no audio until then, and Patient that it loses nothing by waiting.
	Silent, Patient bool
	Move            func(to time.Time) bool
}

// Turns asks another server for so many turns of each trunk, or is its answer.
type Turns struct {
	Wanted map[string]int         `cbor:"1,keyasint,omitempty"`
	Lent   map[string][]time.Time `cbor:"2,keyasint,omitempty"`
}

// borrowing is the state of a server that asks.
type borrowing struct {
	next loop.Timer
	lent map[string][]time.Time // Those that have come since the last were spent.
}

// borrowSoon first lets the other survivors of a loss take their own turns.
func (m *Manager) borrowSoon() {
	if !m.borrowing.next.Running() {
		m.borrowing.next.Start(m.cfg.Loop, 2*borrowEvery, m.borrow)
	}
}

func (m *Manager) borrow() {
	lenders := slices.DeleteFunc(m.view.SortedServers(), func(s cluster.Server) bool { return s.Fenced || s.Incarnation == m.cfg.Self })
	wanted, all := map[string]int{}, m.cfg.Bookings()
	for _, name := range slices.Sorted(maps.Keys(all)) {
		silentFirst(all[name], m.cfg.Loop.Now())
		if n := len(m.distant(name, all[name], m.cfg.Loop.Now())); n > 0 {
			wanted[name] = (n + len(lenders) - 1) / max(len(lenders), 1)
		}
	}
	if len(wanted) == 0 {
		return
	}
	m.borrowing.next.Start(m.cfg.Loop, borrowEvery, m.borrow)
	for _, lender := range lenders {
		m.cfg.SendTurns(lender.Incarnation, Turns{Wanted: wanted})
	}
}

// silentFirst has the last ends without audio change places with the first that can wait. One that was challenged, or
// claimed late, has taken its turn behind all those. The bookings keep their times.
func silentFirst(bookings []Booking, now time.Time) {
	for first, last := 0, len(bookings)-1; first < last; {
		switch early, late := bookings[first], bookings[last]; {
		case !early.Patient || !early.At.After(now):
			first++
		case !late.Silent:
			last--
		case early.At.Before(late.At) && early.Move(late.At):
			late.Move(early.At)
			first, last = first+1, last-1
		default:
			first++
		}
	}
}

// TakeTurns handles another server's message. Answers are gathered for a moment, since spending them looks at every call.
func (m *Manager) TakeTurns(from ident.Incarnation, message Turns) {
	const gather = 20 * time.Millisecond
	if lent := m.lend(message.Wanted, m.cfg.Loop.Now()); len(lent) > 0 {
		m.cfg.SendTurns(from, Turns{Lent: lent})
	}
	b := &m.borrowing
	if len(message.Lent) > 0 && b.lent == nil {
		b.lent = map[string][]time.Time{}
		m.cfg.Loop.After(gather, func() {
			m.spend(b.lent, m.cfg.Bookings(), m.cfg.Loop.Now())
			b.lent = nil
		})
	}
	for name, lent := range message.Lent {
		b.lent[name] = append(b.lent[name], lent...)
	}
}

// distant returns those of the sorted bookings that no lent turn would be later than, and that have a turn of this server's.
func (m *Manager) distant(name string, bookings []Booking, now time.Time) []Booking {
	return slices.DeleteFunc(slices.Clone(bookings), func(b Booking) bool {
		_, own := slices.BinarySearchFunc(m.turns[name], b.At, time.Time.Compare)
		return !own || !b.At.After(now.Add(lendUntil))
	})
}

// lend takes as many of the wanted turns as this server has free just now.
func (m *Manager) lend(wanted map[string]int, now time.Time) map[string][]time.Time {
	lent := map[string][]time.Time{}
	for name, n := range wanted {
		for range n {
			turn, limited := m.nextTurn(name, now.Add(lendFrom))
			if !limited || turn.After(now.Add(lendUntil)) {
				break
			}
			m.book(name, turn, now)
			lent[name] = append(lent[name], turn)
		}
	}
	return lent
}

// spend gives each lent turn to the next re-INVITE, since ends without audio are first in line, and that one's to the last.
func (m *Manager) spend(lent map[string][]time.Time, bookings map[string][]Booking, now time.Time) {
	for _, name := range slices.Sorted(maps.Keys(lent)) {
		line := m.distant(name, bookings[name], now)
		for _, turn := range lent[name] {
			if len(line) == 0 || turn.Before(now) || !turn.Before(line[0].At) || !line[0].Move(turn) {
				continue
			}
			free := line[0].At
			if line = line[1:]; len(line) > 0 && line[len(line)-1].Move(free) {
				last := line[len(line)-1]
				line = slices.Insert(line[:len(line)-1], 0, Booking{At: free, Move: last.Move})
				free = last.At
			}
			m.cancel(name, free)
		}
	}
}
