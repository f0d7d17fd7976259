package trunk

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/sip/session"
)

// A few heirs may have most of a carrier's calls, so a server whose re-INVITEs wait borrows turns. Each is taken from its
// lender's own share. So the carrier's rate holds whatever is lost or late, if the clocks agree.
const (
	// borrowEvery is how often a server asks. Before the first time, the other survivors of a loss take their own turns.
	borrowEvery = 200 * time.Millisecond
	// A lent turn is between lendFrom and lendUntil away: late enough to reach the borrower, and soon enough that
	// calls which the lender then inherits have little longer to wait.
	lendFrom, lendUntil = 50 * time.Millisecond, lendFrom + borrowEvery
)

// Turns asks another server for so many turns of each trunk, or is its answer.
type Turns struct {
	Wanted map[string]int         `cbor:"1,keyasint,omitempty"`
	Lent   map[string][]time.Time `cbor:"2,keyasint,omitempty"`
	// Silent names the trunks whose turns are wanted for ends without audio.
	Silent []string `cbor:"3,keyasint,omitempty" level:"5"`
}

func (m *Manager) borrowSoon() {
	if !m.borrowing.Running() {
		m.borrowing.Start(m.cfg.Loop, borrowEvery, m.borrow)
	}
}

// borrow asks for the most urgent ends that no turn is in sight for. Half of the lenders may have none to spare.
func (m *Manager) borrow() {
	lenders := slices.DeleteFunc(m.view.SortedServers(), func(s cluster.Server) bool { return s.Fenced || s.Incarnation == m.cfg.Self })
	ask, now := Turns{Wanted: map[string]int{}}, m.cfg.Loop.Now()
	for _, name := range slices.Sorted(maps.Keys(m.paces)) {
		p := m.paces[name]
		if len(p.waiting) == 0 || len(lenders) == 0 {
			continue
		}
		m.borrowSoon()
		inSight := max(0, p.share()-len(p.busy)+countUntil(p.busy, now.Add(lendUntil))) + len(p.lent) - countUntil(p.lent, now)
		short := p.waitsFrom(session.Silent) - inSight
		if short > 0 {
			ask.Silent = append(ask.Silent, name)
		} else if !p.yields(session.Patient, now) {
			short = len(p.waiting) - inSight
		}
		if short > 0 {
			ask.Wanted[name] = min(short, (2*short+len(lenders)-1)/len(lenders))
		}
	}
	if len(ask.Wanted) == 0 {
		return
	}
	for _, lender := range lenders {
		m.cfg.SendTurns(lender.Incarnation, level.Trim(m.view.Level, ask))
	}
}

// TakeTurns handles another server's message.
func (m *Manager) TakeTurns(from ident.Incarnation, message Turns) {
	now, lent := m.cfg.Loop.Now(), map[string][]time.Time{}
	for name, n := range message.Wanted {
		if turns := m.paceOf(name).lend(n, slices.Contains(message.Silent, name), now); len(turns) > 0 {
			lent[name] = turns
		}
	}
	if len(lent) > 0 {
		m.cfg.SendTurns(from, Turns{Lent: lent})
	}
	for _, name := range slices.Sorted(maps.Keys(message.Lent)) {
		if p := m.paceOf(name); p != nil {
			p.lent = append(p.lent, message.Lent[name]...)
			slices.SortFunc(p.lent, time.Time.Compare)
			p.serve()
		}
	}
}

// lend gives up to n turns, unless an end of this server's needs them as much. While another server has ends without audio,
// those here that have it wait.
func (p *pace) lend(n int, silent bool, now time.Time) (turns []time.Time) {
	if p == nil {
		return nil
	}
	urgency := session.Patient
	if silent {
		urgency, p.yieldUntil = session.Silent, now.Add(yieldTime)
	}
	if p.unclaimed(now) < 0 || p.waitsFrom(urgency) > 0 || p.yields(urgency, now) {
		return nil
	}
	for len(turns) < n {
		turn := p.nextTurn(now.Add(lendFrom))
		if turn.After(now.Add(lendUntil)) {
			break
		}
		p.busy, turns = insertTime(p.busy, turn.Add(turnLife+paceSpan)), append(turns, turn)
	}
	return turns
}
