package health

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/cluster"
)

// Ends may go away for good, so a server waits for them for awaitFor at most, and is then tried all the same.
const awaitFor = 30 * time.Minute

// A silence that has cost the server no work within followedWithin was no cut.
const followedWithin = 10 * time.Second

// Landmarks let a server that was cut off find out whether it still is, without an address and so without silencing a
// call. They are hosts of ends that have answered both a probe and a ping from the machine's own address.
// They outlast an incarnation, and the zero value has none.
type Landmarks struct {
	hosts []netip.Addr // The latest last.
	// awaited are those that fell silent, at lostAt. The server asks for no work until one of them answers.
	awaited          []netip.Addr
	lostAt           time.Time
	triedAt, askedAt time.Time
}

// await does nothing during a wait.
func (l *Landmarks) await(now time.Time, silent func(host netip.Addr) bool) {
	if len(l.awaited) == 0 {
		l.lostAt, l.awaited = now, slices.DeleteFunc(slices.Clone(l.hosts), func(host netip.Addr) bool { return !silent(host) })
	}
}

func (l *Landmarks) heard(host netip.Addr) {
	if slices.Contains(l.awaited, host) {
		l.awaited = nil
	}
}

// tryLandmark is called for each host that answers a probe.
func (r *Reach) tryLandmark(host netip.Addr) {
	l := r.Landmarks
	if l.heard(host); r.Ping == nil || r.Now().Sub(l.triedAt) < sampleEvery {
		return
	}
	l.triedAt = r.Now()
	r.ping(host, func() {
		l.hosts = append(slices.DeleteFunc(l.hosts, func(known netip.Addr) bool { return known == host }), host)
		l.hosts = l.hosts[max(0, len(l.hosts)-manyHosts):]
	})
}

// seekLandmarks is a part of each round.
func (r *Reach) seekLandmarks() {
	l := r.Landmarks
	working := r.View.Servers[r.Self].Standing == cluster.Steady && !r.Entry.Ends.Silent()
	if waited := r.Now().Sub(l.lostAt); waited > awaitFor || working && waited > followedWithin {
		l.awaited = nil
	}
	if r.Entry.StillCutOff = len(l.awaited) > 0; !r.Entry.StillCutOff || r.Now().Sub(l.askedAt) < probeRest {
		return
	}
	if l.askedAt = r.Now(); r.View.Servers[r.Self].Standing == cluster.OnProbation {
		r.Entry.Raise(CutOff, "the ends that it had lost answer no ping yet, so it asks for no work; restart it to try it all the same")
	}
	for _, host := range l.awaited {
		r.ping(host, func() { l.heard(host) })
	}
}

func (r *Reach) ping(host netip.Addr, answered func()) {
	r.Ping(host, func() { r.Loop.Post(answered) })
}
