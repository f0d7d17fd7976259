// Package dispatch tells callers who wait which agents are free for them.
//
// Every server has a Dispatcher, and none keeps anything that matters. It surveys a tenant's lines and agents in the ledger
// whenever one of its own calls has changed them, and sends hints. The oldest server also sweeps all tenants, for what no
// call reports: the end of a wrap-up, a login by the API, a phone that registers, or a hint that was lost.
package dispatch

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/call/queue"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/server/part"
)

const (
	// SweepEvery is how often Sweep is to be called.
	SweepEvery = 200 * time.Millisecond
	// spareSweep is how often the other servers sweep, in case the oldest cannot reach a caller's.
	spareSweep = 2 * time.Second
	// surveyGap lets one survey serve all the changes of a tenant's surge. It is at least agentGap for each agent and server, so
	// that all the servers' surveys together take a small share of the leader's time.
	surveyGap, agentGap = 2 * time.Millisecond, 500 * time.Nanosecond
	// depth is how many callers of one line a survey can serve.
	depth = 32
	// hintAgain is when a hint is taken for lost, and placeAgain a call-back that has not claimed its ticket.
	hintAgain, placeAgain = 150 * time.Millisecond, 2 * time.Second
	// requestLife is how long a caller may wait to be called back.
	requestLife = 24 * time.Hour
)

// Store is the ledger. Each method runs done on the loop, with nil if it failed.
type Store interface {
	ListWaiting(done func(*ledger.Waiting))
	Survey(survey *ledger.Survey, done func(*ledger.Surveyed))
	Transact(txn notes.Txn)
}

// Config is what a Dispatcher needs.
type Config struct {
	*part.Env
	Store     Store
	Directory func() directory.Directory
	// Working is false while the server could begin no call.
	Working func() bool
	Route   func(peer.ToOwner)
	// Place reports false if the server takes no new call.
	Place func(id ident.CallID, first call.Event) bool
}

// Dispatcher is one server's.
type Dispatcher struct {
	Config
	tenants  map[notes.Tenant]*tenant
	sweptAt  time.Time
	sweeping bool
	// waited says that the last sweep found a ticket, which may have outlived the last queue.
	waited bool
}

// tenant has at most one survey under way.
type tenant struct {
	id     notes.Tenant
	roster *roster
	// lines are the queues that are thought to have callers. Only their agents are surveyed.
	lines       []string
	asking, due bool
	gap, rested loop.Timer
	sent        map[queue.Ticket]sentHint
}

type sentHint struct {
	agents []queue.Agent
	// since is when these agents were first matched with the ticket.
	at, since time.Time
}

// New returns a Dispatcher that has surveyed nothing.
func New(cfg Config) *Dispatcher {
	return &Dispatcher{Config: cfg, tenants: map[notes.Tenant]*tenant{}}
}

// oldest reports whether this server sweeps, and is the first to place call-backs. Two that both think so do no harm.
func (d *Dispatcher) oldest() bool {
	for inc, server := range d.View.Servers {
		if inc < d.Self && d.View.Live(inc) && !server.Draining {
			return false
		}
	}
	return true
}

// Sweep surveys every tenant that has a caller.
func (d *Dispatcher) Sweep() {
	if d.sweeping || !d.waited && !d.Directory().HasQueues("") || !d.oldest() && d.Now().Sub(d.sweptAt) < spareSweep {
		return
	}
	dir := d.Directory()
	maps.DeleteFunc(d.tenants, func(_ notes.Tenant, t *tenant) bool { return t.roster.dir != dir && len(t.lines) == 0 && !t.asking })
	d.sweeping, d.sweptAt = true, d.Now()
	d.Store.ListWaiting(func(found *ledger.Waiting) {
		if d.sweeping = false; found == nil {
			return
		}
		d.waited = len(found.Tenants) > 0
		for _, id := range found.Tenants {
			d.Wake(id, "")
		}
	})
}

// Wake has a tenant surveyed. line, unless it is empty, is a queue that has a caller.
func (d *Dispatcher) Wake(id notes.Tenant, line string) {
	t := d.tenants[id]
	if t == nil {
		t = &tenant{id: id, roster: newRoster(d.Directory(), id.Name)}
		d.tenants[id] = t
	}
	if t.due = true; line != "" && !slices.Contains(t.lines, line) {
		t.lines = append(t.lines, line)
	}
	d.survey(t)
}

func (d *Dispatcher) survey(t *tenant) {
	if !t.due || t.asking || t.gap.Running() {
		return
	}
	if dir := d.Directory(); t.roster.dir != dir {
		t.roster = newRoster(dir, t.id.Name)
	}
	survey, asked := &ledger.Survey{Tenant: t.id, Now: d.Now().UnixMilli(), Depth: depth}, t.lines
	t.roster.list(asked, survey)
	t.due, t.asking, t.lines = false, true, nil
	t.gap.Start(d.Loop, max(surveyGap, agentGap*time.Duration((len(survey.Phones)+len(survey.Numbers))*len(d.View.Servers))), func() { d.survey(t) })
	surveys.Inc()
	d.Store.Survey(survey, func(found *ledger.Surveyed) {
		if found != nil && t.covers(asked, found.Lines) && d.Working() {
			d.serve(t, found)
		}
		t.asking = false
		d.survey(t)
	})
}

// covers notes the lines that have callers, and reports whether a survey had the agents of them all. If not, another is due.
func (t *tenant) covers(asked []string, lines []ledger.Line) bool {
	slices.Sort(asked)
	all := true
	for _, line := range lines {
		_, had := slices.BinarySearch(asked, line.Queue)
		all, t.lines = all && had, append(t.lines, line.Queue)
	}
	slices.Sort(t.lines)
	t.due, t.lines = t.due || !all, slices.Compact(t.lines)
	return all
}

func (d *Dispatcher) serve(t *tenant, found *ledger.Surveyed) {
	if d.oldest() {
		d.dropRequests(t, found)
		if found.Rested != 0 {
			t.rested.Start(d.Loop, time.UnixMilli(found.Rested).Sub(d.Now()), func() { d.Wake(t.id, "") })
		}
	}
	before := t.sent
	t.sent = map[queue.Ticket]sentHint{}
	for _, m := range t.roster.match(found, d.Now().UnixMilli()) {
		t.sent[m.Ticket] = d.send(m, before[m.Ticket])
	}
}

// send does nothing if the hint has been sent just now.
func (d *Dispatcher) send(m match, last sentHint) sentHint {
	same := slices.Equal(last.agents, m.Agents)
	if !same {
		last.agents, last.since = m.Agents, d.Now()
	}
	request, isRequest := queue.ReadRequest(m.note)
	switch {
	case isRequest && d.shouldPlace(last):
		d.place(queue.Callback{Hint: m.Hint, Request: request}, last.since)
	case isRequest, same && d.Now().Sub(last.at) < hintAgain:
		return last
	default:
		_, id := m.note.Holder()
		d.Route(peer.ToOwner{Call: id, Hint: &m.Hint})
	}
	hints.Inc()
	last.at = d.Now()
	return last
}

// shouldPlace leaves a call-back to the oldest server, until that has had its time. It may be full.
func (d *Dispatcher) shouldPlace(last sentHint) bool {
	patience := d.Allow(placeAgain, 2*part.WriteTrips)
	return !d.Draining() && d.Now().Sub(last.at) >= patience && (d.oldest() || d.Now().Sub(last.since) >= patience)
}

// place frees the agents for callers who wait, once every server has had its turn to take the call-back.
func (d *Dispatcher) place(callback queue.Callback, since time.Time) {
	id := ident.CallID(fmt.Sprintf("%016x%08x", d.Rand.Uint64(), d.Rand.Uint32()))
	if !d.Place(id, call.CallingBack{Callback: callback}) && d.Now().Sub(since) >= placeAgain+2*spareSweep {
		d.Store.Transact(callback.PutOff(d.Now(), true))
	}
}

// dropRequests takes the call-backs that are too old, or have lost their queue, out of the ledger and the survey.
func (d *Dispatcher) dropRequests(t *tenant, found *ledger.Surveyed) {
	// This server's directory may be behind the one by which a caller has joined.
	const grace = time.Minute
	for i := range found.Lines {
		line, life := &found.Lines[i], requestLife
		if t.id.Deleted(t.roster.dir) {
			life = 0
		} else if t.roster.team(line.Queue) == nil {
			life = grace
		}
		line.Next = slices.DeleteFunc(line.Next, func(note notes.Note) bool {
			_, is := queue.ReadRequest(note)
			stale := is && d.Now().Sub(ticketOf(note).Joined()) >= life
			if stale {
				d.Store.Transact(queue.Drop(ticketOf(note)))
			}
			return stale || life == 0
		})
	}
}
