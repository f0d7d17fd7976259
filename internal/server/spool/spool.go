// Package spool lets an emergency call go on while the store takes no writes. It stands between the owner and the call
// store. Once such a call's write has waited too long, it gives the other servers a copy, answers the write itself,
// and stores it when it can. From the copy another server goes on with the call, or writes its record, if this server is lost.
package spool

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/callstore"
	"stayline/internal/server/part"
)

const (
	// Patience is how long a write waits for the store while the server has its lease. It outlasts an election.
	Patience = 1500 * time.Millisecond
	// keeperPatience is how long it then waits for another server to keep a copy.
	keeperPatience = time.Second
	// Each wait is counted in steps, so that a frozen server counts none of it.
	patienceStep = 250 * time.Millisecond
)

// Config is what a Spool needs.
type Config struct {
	*part.Env
	Store *callstore.Store
	Disk  Disk
	// Suspended reports whether the server can send nothing.
	Suspended func() bool
	// Alone reports whether no other server can have had the INVITE of a call that is not admitted.
	Alone func(ident.CallID) bool
	// Stored and Refused give the ledger's answer to a write that the Spool has answered.
	Stored  func(callstore.Write, callstore.Saved)
	Refused func(ident.CallID, error)
}

// Spool is a call store for which a write with Help need not wait.
type Spool struct {
	*callstore.Store
	cfg   Config
	lines map[ident.CallID]*line
	sharing
}

// line has one call's writes in order. It lasts until the owner knows the call's true version.
type line struct {
	id      ident.CallID
	version callstore.Version // The ledger's.
	queue   []*request        // Only the first is ever sent.
	// ahead is set from the first copy until the ledger has every write. unheard says that no server has answered the last copy.
	ahead, unheard bool
	// void says that the call has been claimed, and so its writes were of a repeated INVITE. The ledger refuses them.
	void                 bool
	forLedger, forKeeper loop.Timer
}

// request is one Save. That of a join is in two lines.
type request struct {
	writes []callstore.Write
	lines  []*line                        // One for each.
	done   func([]callstore.Saved, error) // Nil once the Spool has answered it.
	sent   bool
	copied uint64 // The number of the first copy that had it; 0 if none has.
}

// needsLedger reports whether the request gives a call or a leg away, which only the ledger can decide.
func (r *request) needsLedger() bool {
	return len(r.writes) > 1 || r.writes[0].Owned.Offered && !r.writes[0].Help
}

// New returns a Spool that owes nothing.
func New(cfg Config) *Spool {
	return &Spool{Store: cfg.Store, cfg: cfg, lines: map[ident.CallID]*line{}, sharing: sharing{repeats: map[ident.CallID]int{}}}
}

// Owes reports whether the call has gone on past what the ledger has of it.
func (s *Spool) Owes(id ident.CallID) bool { return s.lines[id] != nil && s.lines[id].ahead }

// OwesAny reports whether any call has, even one that is over.
func (s *Spool) OwesAny() bool {
	for id := range s.lines {
		if s.Owes(id) {
			return true
		}
	}
	return false
}

// Save is the call store's, but may answer with the version callstore.Spooled.
func (s *Spool) Save(writes []callstore.Write, done func([]callstore.Saved, error)) {
	lined := slices.ContainsFunc(writes, func(w callstore.Write) bool { return s.lines[w.Owned.ID] != nil })
	if !lined && (!writes[0].Help || s.cfg.View.Level < level.Four) {
		s.Store.Save(writes, done)
		return
	}
	r := &request{writes: writes, done: done}
	for i := range writes {
		w := &writes[i]
		if w.Insist = true; !w.Done {
			w.Machine = freeze(w.Machine, w.Machine.Encode(s.cfg.View.Level))
		}
		if s.lines[w.Owned.ID] != nil {
			w.Behind = nil // The line keeps the order.
		}
		l := s.line(w.Owned.ID, w.Was)
		l.queue, r.lines = append(l.queue, r), append(r.lines, l)
	}
	if l := r.lines[0]; l.ahead {
		s.goAhead(l)
	}
	s.send(r)
}

// line returns the call's, or begins one at the version.
func (s *Spool) line(id ident.CallID, version callstore.Version) *line {
	if s.lines[id] == nil {
		s.lines[id] = &line{id: id, version: version}
	}
	return s.lines[id]
}

// send does nothing unless the request is the first in each of its lines.
func (s *Spool) send(r *request) {
	if r.sent || slices.ContainsFunc(r.lines, func(l *line) bool { return l.queue[0] != r }) {
		return
	}
	r.sent = true
	for i, l := range r.lines {
		if r.writes[i].Was = l.version; !l.ahead && !l.void && r.writes[i].Help && !l.forLedger.Running() {
			s.wait(l)
		}
	}
	s.Store.Save(r.writes, func(saves []callstore.Saved, err error) { s.answered(r, saves, err) })
}

// after calls then once the server has run with its lease for all of the limit, and each before every step of that.
func (s *Spool) after(timer *loop.Timer, limit time.Duration, each, then func()) {
	var step func(waited time.Duration)
	step = func(waited time.Duration) {
		each()
		timer.Start(s.cfg.Loop, patienceStep, func() {
			switch {
			case s.cfg.Suspended():
				step(0)
			case waited+patienceStep < limit:
				step(waited + patienceStep)
			default:
				then()
			}
		})
	}
	step(0)
}

// wait gives the ledger its time for the line's first request.
func (s *Spool) wait(l *line) {
	s.after(&l.forLedger, s.cfg.Allow(Patience, part.WriteTrips), func() {}, func() {
		if !l.queue[0].needsLedger() && (l.version.Admitted() || s.cfg.Alone(l.id)) {
			s.cfg.Log.Warn("an emergency call goes on although the store has not saved it", "call", l.id)
			s.goAhead(l)
		}
	})
}

// goAhead has another server keep the line's requests in the ledger's place. A server that is cut off loses its lease while it
// waits for that. One that keeps its lease goes on in any case.
func (s *Spool) goAhead(l *line) {
	l.ahead = true
	s.number++
	for i := 0; i < len(l.queue) && !l.queue[i].needsLedger(); i++ {
		l.queue[i].copied = cmp.Or(l.queue[i].copied, s.number)
	}
	if l.unheard || len(s.others()) == 0 {
		s.share(l.id)
		s.answer(l, s.number)
		return
	}
	s.after(&l.forKeeper, s.cfg.Allow(max(keeperPatience, 2*s.cfg.Lease), 1), func() { s.share(l.id) }, func() {
		l.unheard = true
		s.answer(l, s.number)
	})
}

// Kept takes another server's word that it has a copy.
func (s *Spool) Kept(kept peer.Kept) {
	if l := s.lines[kept.Call]; l != nil {
		l.unheard = false
		s.answer(l, kept.Number)
	}
}

// answer answers the requests that were in a copy. Those that have not been sent become one, so that a long stall leaves little to store.
func (s *Spool) answer(l *line, number uint64) {
	for i := 0; i < len(l.queue) && l.queue[i].copied != 0; i++ {
		r := l.queue[i]
		if r.copied > number {
			return
		}
		if r.done == nil {
			continue
		}
		done, saved := r.done, spooled(r.writes[0])
		r.done = nil
		s.cfg.Loop.Post(func() { done([]callstore.Saved{saved}, nil) })
		if i > 0 && !l.queue[i-1].sent && l.queue[i-1].writes[0].Txn == nil {
			earlier, w := l.queue[i-1].writes[0], &r.writes[0]
			w.Record, w.Notes = cmp.Or(w.Record, earlier.Record), slices.Concat(earlier.Notes, w.Notes)
			l.queue = slices.Delete(l.queue, i-1, i)
			i--
		}
	}
	l.forKeeper.Stop()
}

// spooled counts the call as the only one, so that no limit holds up its legs.
func spooled(w callstore.Write) callstore.Saved {
	saved := callstore.Saved{Version: callstore.Spooled, Owned: w.Owned}
	if w.Count && !w.Done {
		saved.Counts = map[call.Scope]int{}
		for _, scope := range w.Machine.Uses() {
			saved.Counts[scope] = 1
		}
	}
	return saved
}

// answered takes the ledger's answer. After a refusal a line keeps its version, so its later writes are refused too.
func (s *Spool) answered(r *request, saves []callstore.Saved, err error) {
	var next []*request
	for i, w := range r.writes {
		l := r.lines[i]
		l.forLedger.Stop()
		if l.queue = l.queue[1:]; err == nil {
			l.version = saves[i].Version
		}
		if len(l.queue) > 0 {
			next = append(next, l.queue[0])
			continue
		}
		if !l.void && (r.done != nil || w.Done || err != nil) {
			delete(s.lines, l.id)
		}
		s.withdraw(l)
	}
	for _, r := range next {
		s.send(r)
	}
	switch {
	case r.done != nil:
		r.done(saves, err)
	case r.lines[0].void:
	case err != nil:
		s.cfg.Refused(r.writes[0].Owned.ID, err)
	default:
		s.cfg.Stored(r.writes[0], saves[0])
	}
}

// withdraw takes back the line's copies, if it has any.
func (s *Spool) withdraw(l *line) {
	if l.ahead {
		l.ahead, l.unheard = false, false
		l.forKeeper.Stop()
		s.share(l.id)
	}
}

// voidLine keeps the writes of a call that has been claimed out of any line from before, which has another version.
func (s *Spool) voidLine(id ident.CallID) {
	if l := s.lines[id]; l != nil {
		delete(s.lines, id)
		l.void = true
		l.forLedger.Stop()
		s.withdraw(l)
	}
}

// frozen is what the call store reads of a call, as it was at one step.
type frozen struct {
	call.Machine
	value        []byte
	uses         []call.Scope
	absorbed     []ident.CallID
	confidential bool
}

func freeze(m call.Machine, value []byte) frozen {
	return frozen{value: value, uses: m.Uses(), absorbed: slices.Clone(m.Absorbed()), confidential: m.Confidential()}
}

func (f frozen) Encode(level.Level) []byte { return f.value }
func (f frozen) Uses() []call.Scope        { return f.uses }
func (f frozen) Absorbed() []ident.CallID  { return f.absorbed }
func (f frozen) Confidential() bool        { return f.confidential }
