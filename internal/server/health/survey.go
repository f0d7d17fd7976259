package health

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/inet"
	"stayline/internal/cluster"
)

const (
	// manyHosts do not all stop answering by chance. A server that has as many can tell quickly that it is cut off.
	manyHosts = 8
	// Such a server probes one every surveyEvery. After quietRounds without any answer it asks surveySize at once, and
	// waits their usual round trip and graceRounds more. Rounds are counted, so that a stall of the loop counts once.
	surveyEvery = 40 * time.Millisecond
	quietRounds = 2
	surveySize  = 16
	graceRounds = 3
	// A server that has had no answer for sharedRounds may have been cut off along with the others.
	sharedRounds = 4
	// A survey proves nothing if over crowded messages came in a round: its answers may wait behind them, or be dropped.
	crowded = 20
)

// survey is the quick way to notice a cut, for a server with many ends that answer.
type survey struct {
	running  bool
	rounds   int    // Since the first probe that no answer of any end has followed.
	received uint64 // As of the last round.
	limit    int    // The rounds after which the survey has failed; zero until it has been sent.
}

func (s survey) failed() bool { return s.limit != 0 && s.rounds > s.limit }

// answering returns up to n targets that have answered a probe, each on another host.
func (r *Reach) answering(n int) (chosen []*target) {
	for _, t := range r.targets {
		sameHost := func(other *target) bool { return oneHost(other.flow.Remote, t.flow.Remote) }
		if t.answers && len(chosen) < n && !slices.ContainsFunc(chosen, sameHost) {
			chosen = append(chosen, t)
		}
	}
	return chosen
}

// surveyRound goes on for as long as the server has many hosts to ask.
func (r *Reach) surveyRound() {
	s := &r.survey
	if !r.Outages.Leased() || len(r.answering(manyHosts)) < manyHosts {
		*s = survey{}
		return
	}
	s.running = true
	r.Loop.After(surveyEvery, r.surveyRound)
	before := s.received
	if s.received = r.Received(); (s.received-before > crowded || r.Outages.catchingUp()) && !s.failed() {
		s.rounds, s.limit = 0, 0
	}
	if r.askNext(func(t *target) bool { return t.answers }, probeRest) == nil && s.rounds == 0 {
		return
	}
	switch s.rounds++; {
	case s.rounds == quietRounds+1:
		var trips []time.Duration
		for _, t := range r.answering(surveySize) {
			r.ask(t)
			trips = append(trips, t.roundTrip)
		}
		slices.Sort(trips)
		s.limit = quietRounds + graceRounds + int((trips[len(trips)/2]+surveyEvery-1)/surveyEvery)
	case s.failed():
		r.find(cluster.ManySilent)
	}
	if s.rounds > sharedRounds {
		r.doubtedAt = r.Now()
	}
}

func countHosts(ends []netip.AddrPort) (hosts, ports int) {
	ends = slices.Compact(slices.SortedFunc(slices.Values(ends), netip.AddrPort.Compare))
	ports = len(ends)
	return len(slices.CompactFunc(ends, oneHost)), ports
}

// oneHost is true of all the phones of an office, in either family, since they fail together.
func oneHost(a, b netip.AddrPort) bool { return inet.Source(a.Addr()) == inet.Source(b.Addr()) }
