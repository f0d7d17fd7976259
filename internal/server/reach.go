package server

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

const (
	probeEvery = 100 * time.Millisecond
	// probeRest keeps a server with few phones from pestering them.
	probeRest = time.Second
	// After doubtProbes probes in a row without an answer a server is in doubt, and after cutOffProbes it is cut off.
	// Unless a call's audio depends on it, they must have gone to cutOffHosts hosts.
	doubtProbes  = 4
	cutOffProbes = 15
	cutOffHosts  = 3
	// arrivalTime is how long the network may take to follow an address that has been announced.
	arrivalTime = time.Second
	// A server that has been in doubt replaces nobody for sharedDoubt: the cause may have been common to all, and
	// the others find at their next probe that it is over.
	sharedDoubt = probeRest + 500*time.Millisecond
	// tryAfter is how long a server without witnesses waits, for one with some to act or to find itself cut off too.
	tryAfter = probeRest + 2*probeEvery
)

// reach notices that the server has lost its way to the phones while its lease still holds, and replaces
// others that have. It goes by round trips, since a way can be lost in one direction.
type reach struct {
	witnessing // witnesses.go

	// tested says that a round trip has shown the way to work. Until then, the silence of any witness counts.
	tested     bool
	probesWork bool         // Some end has answered a probe.
	unanswered []netip.Addr // The hosts of the probes that count, since touchedAt.
	touchedAt  time.Time    // Of the last round trip or, until it is tested, of the first probe that counts.
	doubtedAt  time.Time
	// awaited are the calls whose INVITE has passed since touchedAt. The first response or ACK ends a round trip.
	awaited map[connectedCall]bool
	// travelling is when each address was last known not to have been drawn here yet.
	travelling map[netip.Addr]time.Time
	askedSince time.Time // Since when another server has asked to be replaced; zero while none does.
	crowdedAt  time.Time // When several last did.
}

// noteEnd is called for each INVITE that is sent or admitted on one of the server's addresses.
func (s *Server) noteEnd(id ident.CallID, flow sip.Flow) {
	s.addWitness(flow, maxWitnesses)
	if s.awaited == nil || len(s.awaited) >= maxWitnesses {
		s.awaited = map[connectedCall]bool{}
	}
	s.awaited[connectedCall{id, flow}] = true
}

// noteReply is called for each message of a call. Most may be repeats from an end that hears nothing.
func (s *Server) noteReply(id ident.CallID, flow sip.Flow, message sipgo.Message) {
	if request, _ := message.(*sipgo.Request); (request == nil || request.IsAck()) && s.awaited[connectedCall{id, flow}] {
		s.touched()
	}
}

// touched notes a round trip. Only then is the server sure to do better than one that asks to be replaced.
func (s *Server) touched() {
	if !s.askedSince.IsZero() {
		if min(s.now().Sub(s.askedSince), s.now().Sub(s.touchedAt)) > doubtProbes*probeEvery {
			s.doubtedAt = s.now() // Nobody has answered this server either, though no silence counted.
		}
		s.replace(s.askers())
	}
	s.tested, s.unanswered, s.touchedAt = true, nil, s.now()
	clear(s.awaited)
}

// probe is one round: it judges what came of the last ones, and asks again.
func (s *Server) probe() {
	if s.leaseSince.IsZero() {
		s.unanswered = nil
		return
	}
	answering := slices.ContainsFunc(s.witnesses, func(w *witness) bool { return w.answers })
	// The relay is asked only when the answer matters.
	bridging := (!answering || len(s.unanswered) >= cutOffProbes) && s.cfg.Relay.Bridging()
	owes := func(w *witness) bool {
		// A connection dies in a takeover, and its phone may be slow to come back.
		return w.answers || !s.tested && bridging && (w.flow.Transport == sip.UDP || s.view.Addresses[w.flow.Local.Addr()].Planned)
	}
	// While others answer, an end that stays silent has gone away.
	s.witnesses = slices.DeleteFunc(s.witnesses, func(w *witness) bool {
		return !s.holds(w.flow.Local.Addr()) || w.missed > 1 && (!owes(w) || w.askedAt.Before(s.touchedAt) && s.tested)
	})
	s.judgeReach(bridging)
	asked := s.heedAskers(slices.ContainsFunc(s.witnesses, owes))

	doubts := len(s.unanswered) >= doubtProbes
	if doubts {
		s.doubtedAt = s.now()
	}
	if doubts || !answering && (bridging || asked) {
		s.recruit()
	}
	// Silence is followed up at once, so that a few witnesses tell as soon as many. New ones take none of their turns.
	rest := probeRest
	if len(s.unanswered) < cutOffProbes && (len(s.unanswered) > 0 || !s.tested || asked) {
		rest = 0
	}
	if w := s.askNext(owes, rest); w != nil && s.arrived(w.flow.Local.Addr()) {
		if !s.tested && len(s.unanswered) == 0 {
			s.touchedAt = s.now()
		}
		s.unanswered = append(s.unanswered[max(0, len(s.unanswered)-maxWitnesses):], w.flow.Remote.Addr())
	}
	s.askNext(func(w *witness) bool { return !owes(w) }, probeRest)
}

// arrived reports whether answers to the address can be expected here.
func (s *Server) arrived(ip netip.Addr) bool {
	if !s.cfg.Addresses.Drawn(ip) {
		s.travelling[ip] = s.now()
	}
	return min(s.now().Sub(s.travelling[ip]), s.now().Sub(s.held[ip].inherited)) > arrivalTime
}

// judgeReach tells the cluster whether the server is cut off.
func (s *Server) judgeReach(bridging bool) {
	silent := len(s.unanswered) >= cutOffProbes
	cutOff := silent && (bridging || s.tested && len(slices.Compact(slices.SortedFunc(slices.Values(s.unanswered), netip.Addr.Compare))) >= cutOffHosts)
	if silent && !cutOff || len(s.witnesses) == 0 && (s.probesWork || len(s.unanswered) > 0) {
		// A few idle phones may simply have been switched off. Without them the server is as if it had just begun.
		s.witnesses, s.unanswered, s.tested, cutOff = nil, nil, false, false
	}
	if self := s.view.Servers[s.self]; s.view.Live(s.self) && self.CutOff != cutOff {
		self.CutOff, self.Untested = cutOff, cutOff && !s.tested
		s.cfg.Log.Warn("whether the server reaches its ends has changed", "cut_off", cutOff)
		s.write(cluster.Update(self))
	}
}

// askers lists the other servers that say they are cut off.
func (s *Server) askers() (askers []cluster.Server) {
	for _, server := range s.view.SortedServers() {
		if server.CutOff && !server.Fenced && server.Incarnation != s.self {
			askers = append(askers, server)
		}
	}
	return askers
}

// heedAskers reports whether there are any. A server with no witness cannot show that it would do better, but is
// worth a try if only one asks: when several do, the fault is more likely beyond them all.
func (s *Server) heedAskers(hasWitness bool) bool {
	askers := s.askers()
	if len(askers) == 0 {
		s.askedSince = time.Time{}
		return false
	}
	if s.askedSince = cmp.Or(s.askedSince, s.now()); len(askers) > 1 {
		s.crowdedAt = s.now()
	}
	if !hasWitness && min(s.now().Sub(s.askedSince), s.now().Sub(s.crowdedAt)) >= tryAfter {
		s.replace(askers)
	}
	return true
}

// replace believes an untested server only where ends are known to answer probes.
func (s *Server) replace(askers []cluster.Server) {
	if s.now().Sub(s.doubtedAt) < sharedDoubt {
		return
	}
	for _, server := range askers {
		if s.probesWork || !server.Untested {
			s.write(cluster.Fence(server))
		}
	}
}

// lastInTouch is now, unless the ends have stopped answering: then a BYE may have gone unheard since.
func (s *Server) lastInTouch() time.Time {
	if len(s.unanswered) >= doubtProbes {
		return s.touchedAt
	}
	return s.now()
}
