package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/lab/trace"
	"stayline/internal/ledger"
	"stayline/internal/records"
)

const (
	watchEvery = 100 * time.Millisecond
	// recoveryTime is how long after an outage the servers may take to rejoin and claim its calls.
	recoveryTime = 2 * time.Second
)

// judge checks the promises that do not depend on a story: who may act, what reaches the wire, and the records.
type judge struct {
	world *world
	quiet map[ident.Incarnation]bool
	ownership
	reached reached
	// dialogs has the requests that the cluster has sent, by Call-ID and its own tag.
	dialogs  map[string]*dialog
	byes     map[string]bye  // By Call-ID, the last copy to reach a server.
	taken    map[string]bool // The transactions whose request has reached its end, which knows any further copy.
	readings map[readingKey][]reading
	// cancelled has, by Call-ID, when a server first let a CANCEL go, and decided its answer to a REFER.
	cancelled, decided map[string]time.Duration
	records            []records.Record
	previewed          map[string]bool // The Call-IDs for which a server has sent 183.
	// excusedAt is when the cluster last lacked a store majority or any working server.
	excusedAt time.Duration
	outages   []span
	alarms    []time.Duration // When a call panicked.
	cutOffs   []*blow         // When a server was seen to take itself for cut off.
	// servers has who last served each address, unserved since when nobody has, and gaps the times in which that can
	// make a message late.
	servers  map[netip.Addr]*incarnation
	unserved map[netip.Addr]time.Duration
	gaps     map[netip.Addr][]span
	finished bool
}

// reading is a server's taking of one copy of an end's message from its socket.
type reading struct {
	by  *incarnation
	at  time.Duration
	seq uint32
}

// readingKey has a request's method or a response's status.
type readingKey struct{ callID, kind string }

func (j *judge) read(by *incarnation, message sipgo.Message) {
	key := readingKey{message.CallID().Value(), string(message.CSeq().MethodName)}
	if response, ok := message.(*sipgo.Response); ok {
		key.kind = strconv.Itoa(response.StatusCode)
	}
	j.readings[key] = append(j.readings[key], reading{by, j.world.now, message.CSeq().SeqNo})
}

type bye struct {
	at      *incarnation
	savable bool // The store had a majority.
}

// hasBye reports whether the cluster has had the end's BYE, and has not lost it with a server that could not save it.
func (j *judge) hasBye(e *end) bool {
	b, came := j.byes[e.DialogID()]
	return came && (b.savable || !b.at.loop.ended)
}

func (j *judge) open(w *world) {
	*j = judge{
		world: w, quiet: map[ident.Incarnation]bool{},
		ownership: ownership{heads: map[ident.CallID]ledger.Head{}, fenced: map[ident.Incarnation]bool{}, offered: map[ident.CallID]bool{}},
		dialogs:   map[string]*dialog{}, byes: map[string]bye{}, taken: map[string]bool{},
		previewed: map[string]bool{}, readings: map[readingKey][]reading{}, cancelled: map[string]time.Duration{}, decided: map[string]time.Duration{},
		servers: map[netip.Addr]*incarnation{}, unserved: map[netip.Addr]time.Duration{}, gaps: map[netip.Addr][]span{},
	}
	w.newThread().every(watchEvery, j.watch)
}

// disturbed says whether anything has happened that may cost a call which is not saved.
func (w *world) disturbed() bool { return len(w.faults.times) > 0 || w.plan.Rough }

func (j *judge) calledQuiet(inc ident.Incarnation) {
	j.quiet[inc] = true
	if in := j.world.incarnations[inc]; in != nil {
		j.extended(in)
	}
}

// extended checks an incarnation whose gate has opened or which has taken an address.
func (j *judge) extended(in *incarnation) {
	w := j.world
	if !in.open() {
		return
	}
	j.acted(in)
	for _, n := range w.nodes {
		if other := n.current; other != nil && other != in && other.open() {
			for _, ip := range in.relayed() {
				if other.relays(ip) {
					w.fail("%v and %v both serve an address", in, other)
				}
			}
		}
	}
}

func (j *judge) acted(in *incarnation) {
	w := j.world
	if j.quiet[in.self.Incarnation] {
		w.fail("%v acts after it was called quiet", in)
	}
	if in.node.cutFor(in.longest) {
		w.fail("%v acts more than a lease after it was cut off", in)
	}
}

// obeyed checks a holder that sends or installs something.
func (j *judge) obeyed(in *incarnation) {
	if in.obeying != 0 && in.view.Fenced(in.obeying) {
		j.world.fail("%v obeys incarnation %d, which it knows to be fenced", in, in.obeying)
	}
}

func decode[T any](data []byte) T {
	value, err := codec.Decode[T](data)
	if err != nil {
		panic(err)
	}
	return value
}

// watch ends the run once everything is cleared, or it is plain that something never will be.
func (j *judge) watch() {
	w := j.world
	working := func(n *node) bool { return n.sound() && n.current != nil && n.current.loop.running() }
	if !w.store.hasMajority() || !slices.ContainsFunc(w.nodes, working) {
		if n := len(j.outages); n == 0 || w.now-j.excusedAt > recoveryTime {
			j.outages = append(j.outages, span{from: w.now - watchEvery})
		}
		j.excusedAt, j.outages[len(j.outages)-1].to = w.now, w.now+recoveryTime
	}
	j.followBlows()
	j.noteAlarms()
	for _, n := range w.nodes {
		if in := n.current; in != nil && !in.loop.ended && w.store.view.Live(in.self.Incarnation) {
			in.lastSeenAt = w.now
		}
	}
	w.store.core.Advance(watchEvery)
	w.street.checkPrivacy()
	for _, s := range w.street.stages {
		if s.over {
			s.tidy()
		}
	}
	switch left := j.leftover(); {
	case left == "":
		for _, s := range w.street.stages {
			s.checkQueues()
		}
		j.audit()
		j.checkRinging()
		j.finished = true
	case w.now > runLimit:
		w.fail("never cleared: %s", left)
	}
}

func (j *judge) leftover() string {
	w := j.world
	for _, e := range w.street.ends {
		if !e.Over() {
			return fmt.Sprintf("%v, Call-ID %s", e, e.SIPCallID)
		}
	}
	if slices.ContainsFunc(w.street.stages, func(s *stage) bool { return !s.over }) || w.faults.pending > 0 {
		return "a story or a fault"
	}
	if calls := w.store.liveCalls(); len(calls) > 0 {
		return fmt.Sprintf("call %s of incarnation %d", calls[0].ID, calls[0].Owner)
	}
	for _, server := range w.store.view.SortedServers() {
		if in := w.incarnations[server.Incarnation]; server.Fenced || in == nil || in.loop.ended {
			return fmt.Sprintf("incarnation %d", server.Incarnation)
		}
	}
	return ""
}

// span is a stretch of the run's time.
type span struct{ from, to time.Duration }

func (s span) String() string { return fmt.Sprintf("%.1f-%.1fs", s.from.Seconds(), s.to.Seconds()) }

func sinceStart(t trace.Time) time.Duration { return t.Sub(trace.At(epoch)) }
