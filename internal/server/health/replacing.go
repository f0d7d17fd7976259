package health

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
)

// CutOff says that the server's phones and carriers have stopped answering it.
const CutOff trouble.Kind = "cut_off"

const (
	// A server that has been in doubt replaces nobody for sharedDoubt: the cause may have been common to all, and
	// the others find at their next probe that it is over.
	sharedDoubt = probeRest + 500*time.Millisecond
	// tryAfter is how long a server without targets waits, for one with some to act or to find itself cut off too.
	tryAfter = probeRest + 2*ProbeEvery
	// A server that is set aside asks for work again after firstAside, and twice as late each time until it has an answer.
	firstAside, lastAside = 20 * time.Second, 5 * time.Minute
)

// request is what a server says of itself in its entry.
type request struct{ cutOff, untested, few bool }

// announce writes the request, unless the entry has it.
func (r *Reach) announce(want request) {
	self := r.View.Servers[r.Self]
	if want.cutOff && !want.untested {
		trouble.Node.Raise(CutOff, "the phones and carriers that it probes have stopped answering, so it has asked to be replaced")
	}
	if r.View.Live(r.Self) && want != (request{self.CutOff, self.Untested, self.FewEnds}) && !r.Root.Writes(self.Key()) {
		self.CutOff, self.Untested, self.FewEnds = want.cutOff, want.untested, want.few
		r.Log.Warn("whether the server reaches its ends has changed", "cut_off", want.cutOff)
		r.Root.Write(cluster.Update(self))
	}
}

// shareProbesWork lets a standby that has never had a phone know that silence means something.
func (r *Reach) shareProbesWork() {
	if self := r.View.Servers[r.Self]; r.probesWork && !self.ProbesWork && r.View.Live(r.Self) {
		self.ProbesWork = true
		r.Root.Write(cluster.Update(self))
	}
}

// NoteView notes the other servers that say they are cut off.
func (r *Reach) NoteView() {
	r.requesters = nil
	for _, server := range r.View.SortedServers() {
		r.probesWork = r.probesWork || server.ProbesWork
		if server.CutOff && !server.Fenced && !server.Aside && server.Incarnation != r.Self {
			r.requesters = append(r.requesters, server)
		}
	}
	if r.askedSince = cmp.Or(r.askedSince, r.Now()); len(r.requesters) == 0 {
		r.askedSince = time.Time{}
	}
}

// heedRequesters reports whether there are any. A server with no target cannot show that it would do better, but is
// worth a try if only one asks: when several do, the fault is more likely beyond them all. One that has
// only just failed that try itself waits, or standbys would replace each other for as long as the way is cut for all.
func (r *Reach) heedRequesters(hasTarget bool) bool {
	if len(r.requesters) > 1 {
		r.severalAskedAt = r.Now()
	}
	self := r.View.Servers[r.Self]
	if !hasTarget && !self.Unfit && (self.Steady || !r.WasCutOff) && min(r.Now().Sub(r.askedSince), r.Now().Sub(r.severalAskedAt)) >= tryAfter {
		r.replace()
	}
	return len(r.requesters) > 0
}

// replace believes an untested server only where ends are known to answer probes. A few ends may have gone away by
// themselves, so their server is only drained, which costs a healthy one nothing.
func (r *Reach) replace() {
	if r.Now().Sub(r.doubtedAt) < sharedDoubt {
		return
	}
	for _, server := range r.requesters {
		switch {
		case server.Untested && !r.probesWork:
		case !server.FewEnds:
			r.Fence(server)
		case !server.Draining && !r.Draining():
			server.Draining, server.Aside = true, true
			r.Root.Write(cluster.Update(server))
		}
	}
}

// stayAside ends the drain for which another server has marked this one, once it has lasted long enough or no
// other server takes work.
func (r *Reach) stayAside() {
	self := r.View.Servers[r.Self]
	if !self.Aside {
		r.asideUntil = time.Time{}
		return
	}
	trouble.Node.Raise(CutOff, "the few phones and carriers that it could probe did not answer, so other servers have its work for a while")
	if r.asideUntil.IsZero() {
		r.asideFor = min(max(2*r.asideFor, firstAside), lastAside)
		r.asideUntil = r.Now().Add(r.asideFor)
	}
	better := slices.ContainsFunc(r.View.SortedServers(), func(other cluster.Server) bool { return !other.Fenced && !other.Draining && !other.Unfit })
	if r.Now().After(r.asideUntil) || !better {
		self.Draining, self.Aside = false, false
		r.Root.Write(cluster.Update(self))
	}
}
