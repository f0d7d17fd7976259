package health

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
)

// CutOff says that the server's phones and carriers have stopped answering it.
const CutOff trouble.Kind = "cut_off"

const (
	// A server that has been in doubt replaces nobody for sharedDoubt: the cause may have been common to all, and
	// the others find at their next probe that it is over.
	sharedDoubt = probeRest + 500*time.Millisecond
	// A server whose own ends answer late waits for latePatience, since those of one that asks may only be later still.
	latePatience = 1500 * time.Millisecond
	// tryAfter is how long a server without targets waits, for one with some to act or to find itself cut off too.
	tryAfter = probeRest + 2*ProbeEvery
	// A server that is set aside asks for work again after firstAside, and twice as late each time until it has an answer.
	firstAside, lastAside = 20 * time.Second, 5 * time.Minute
)

// find publishes at once what the probes have found.
func (r *Reach) find(ends cluster.Ends) {
	if ends.Silent() && r.tested {
		trouble.Node.Raise(CutOff, "the phones and carriers that it probes have stopped answering, so it has asked to be replaced")
	}
	if ends.Silent() && !r.Entry.Ends.Silent() {
		r.Landmarks.awaited = nil // Any host's answer ends this wait.
		r.Landmarks.await(r.Now(), func(netip.Addr) bool { return true })
	}
	if ends != r.Entry.Ends {
		r.Log.Warn("whether the server reaches its ends has changed", "cut_off", ends.Silent())
		r.Entry.Ends = ends
		r.Entry.Publish()
	}
}

// NoteView notes the other servers that say they are cut off.
func (r *Reach) NoteView() {
	r.requesters = nil
	for _, server := range r.View.SortedServers() {
		r.Entry.ProbesWork = r.Entry.ProbesWork || server.ProbesWork
		if server.Ends.Silent() && !server.Fenced && server.Standing != cluster.Unanswered && server.Incarnation != r.Self {
			if r.requesters = append(r.requesters, server); !r.tested {
				r.Entry.Tries = max(r.Entry.Tries, min(server.Tries, math.MaxUint8-1))
			}
		}
	}
	if r.askedSince = cmp.Or(r.askedSince, r.Now()); len(r.requesters) == 0 {
		r.askedSince = time.Time{}
	}
}

// heedRequesters reports whether there are any. A server with no target cannot show that it would do better, but is
// worth a try if only one asks: when several do, the fault is more likely beyond them all. One that has
// only just failed that try itself does so a few times more, and then waits, or idle servers would replace each other for
// as long as the way is cut for all.
func (r *Reach) heedRequesters(hasTarget bool) bool {
	self := r.View.Servers[r.Self]
	// The servers of one other site, or beyond a cut, may share an uplink that this one does not need. So they count as one.
	unrelated := func(s cluster.Server) bool {
		return s.Place.Site != r.requesters[0].Place.Site || s.Place.Site == self.Place.Site && self.Standing != cluster.Parted
	}
	if len(r.requesters) > 1 && slices.ContainsFunc(r.requesters, unrelated) {
		r.severalAskedAt = r.Now()
	}
	worthATry := self.Standing == cluster.Steady || !r.WasCutOff || slices.ContainsFunc(r.requesters, cluster.Server.NeedsAnyRelief)
	if !hasTarget && self.Standing != cluster.Unfit && worthATry && min(r.Now().Sub(r.askedSince), r.Now().Sub(r.severalAskedAt)) >= tryAfter {
		r.replace()
	}
	return len(r.requesters) > 0
}

// replace believes a silence only where ends are known to answer probes. A few ends may have gone away by
// themselves, so their server is only drained, which costs a healthy one nothing.
func (r *Reach) replace() {
	if waited := r.Now().Sub(r.askedSince); r.Now().Sub(r.doubtedAt) < sharedDoubt || waited < r.Slack || r.answeredLate && waited < latePatience {
		return
	}
	for _, server := range r.requesters {
		switch {
		case server.Ends == cluster.NeverAnswered && !r.Entry.ProbesWork:
		case r.Root.Writes(server.Key()):
		case server.Ends != cluster.FewSilent, r.View.Servers[r.Self].Standing == cluster.Parted: // A drain cannot cross a cut.
			server.Heirs = r.Plan.Without(r.silent()...).Heirs(server.Incarnation)
			r.Fence(server)
		case !server.Draining && !r.Draining():
			server.Draining, server.Standing = true, cluster.Unanswered
			r.Root.Write(cluster.Update(server))
		}
	}
}

// silent lists the servers that would be no better heirs than the one that is replaced.
func (r *Reach) silent() (servers []ident.Incarnation) {
	for _, server := range r.requesters {
		servers = append(servers, server.Incarnation)
	}
	return servers
}

// planRetry says for how long a server that has been drained as Unanswered leaves its work to others.
func (r *Reach) planRetry() {
	if r.View.Servers[r.Self].Standing != cluster.Unanswered {
		r.Entry.RetryAt = time.Time{}
	} else if r.Entry.RetryAt.IsZero() {
		r.asideFor = min(max(2*r.asideFor, firstAside), lastAside)
		r.Entry.RetryAt = r.Now().Add(r.asideFor)
	}
}
