package server

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/store"
)

const (
	// A lost server's calls are listed again until none is left, in case an adopter dies or plans otherwise.
	sweepEvery = 100 * time.Millisecond
	// What is left after strayTime may be filed under an address that is in nobody's share, so the executor lists it all.
	strayTime = 2 * time.Second
)

// adopting is the takeover of fenced servers.
type adopting struct {
	lost     map[ident.Incarnation]*loss
	claiming map[ident.CallID]bool
	ahead    map[ident.Incarnation]*listAhead // listing.go
}

// loss is one fenced incarnation that is still in the view.
type loss struct {
	account   cluster.Takeover
	addresses []netip.Addr // What it held.
	lastAlive time.Time
	unlisted  []func() // What waits for the first list of its calls.
	quiet     bool
	listing   bool
	replanned bool // Another server has been fenced since the last list was asked for.
	// inheriting holds the calls that this server has listed as its share, until their claims are settled.
	inheriting map[ident.CallID]bool
	resweep    timer
	accounted  int // The calls and addresses in the account as last written; -1 before that.
}

// Quiet says that a majority of grantors have applied the incarnation's fence and that their grants have run
// out. Only then may a survivor act on what it had.
func (s *Server) Quiet(inc ident.Incarnation) {
	if inc == s.self || s.view.Fenced(inc) && s.lost[inc] == nil {
		return
	}
	if l := s.lossOf(inc); !l.quiet {
		l.quiet, l.account.QuietAt = true, s.now()
		s.reconcile()
	}
}

// quiet also waits for the fence in the server's own view, so that whatever it lists is at or after the fence.
func (s *Server) quiet(inc ident.Incarnation) bool {
	return s.lost[inc] != nil && s.lost[inc].quiet && s.view.Fenced(inc)
}

func (s *Server) lossOf(inc ident.Incarnation) *loss {
	if s.lost[inc] == nil {
		s.lost[inc] = &loss{accounted: -1, inheriting: map[ident.CallID]bool{}, account: cluster.Takeover{
			Lost: inc, Survivor: s.self, SurvivorName: s.cfg.Self.Name, Lease: s.cfg.Lease,
		}}
	}
	return s.lost[inc]
}

func (s *Server) noteFences() {
	for _, server := range s.view.SortedServers() {
		if !server.Fenced || server.Incarnation == s.self {
			continue
		}
		if l := s.lossOf(server.Incarnation); l.account.FencedAt.IsZero() {
			l.account.LostName, l.account.FencedAt = server.Name, s.now()
			report := s.reported[server.Incarnation]
			l.account.ReportedAt, l.account.Unheard = cmp.Or(report.at, s.now()), report.unheard
			for _, address := range s.view.SortedAddresses() {
				if address.Holder == server.Incarnation {
					l.addresses = append(l.addresses, address.IP)
				}
			}
			// Whatever was planned for this server is now someone else's.
			for _, other := range s.lost {
				other.replanned = true
			}
			s.Gap(server.Incarnation)
			s.cfg.Log.Warn("server fenced", "server", server.Name, "incarnation", server.Incarnation)
		}
	}
	maps.DeleteFunc(s.reported, func(inc ident.Incarnation, _ report) bool { return s.view.Fenced(inc) })
	for _, inc := range slices.Sorted(maps.Keys(s.lost)) {
		if _, listed := s.view.Servers[inc]; !listed && inc <= s.view.Last {
			s.listed(s.lost[inc])
			s.writeAccount(s.lost[inc])
			delete(s.lost, inc)
		}
	}
}

func (s *Server) noteInherited(ip netip.Addr) {
	if l := s.lossAt(ip); l != nil {
		l.account.Addresses++
		l.account.AddressesAt = s.now()
	}
}

// lossAt returns the first of the lost servers that held the address, or nil.
func (s *Server) lossAt(ip netip.Addr) (first *loss) {
	for inc, l := range s.lost {
		if slices.Contains(l.addresses, ip) && (first == nil || inc < first.account.Lost) {
			first = l
		}
	}
	return first
}

// listed releases what waited for the loss's first list, to run after the audio has been reopened.
func (s *Server) listed(l *loss) {
	l.account.ListedAt = cmp.Or(l.account.ListedAt, s.now())
	for _, f := range l.unlisted {
		s.cfg.Loop.Post(f)
	}
	l.unlisted = nil
}

func (s *Server) sweepLosses() {
	for _, inc := range slices.Sorted(maps.Keys(s.lost)) {
		l := s.lost[inc]
		if s.quiet(inc) && !l.listing && !s.listingAhead(inc) && (l.replanned || len(l.inheriting) == 0 && !l.resweep.running()) {
			s.sweep(inc, l)
		}
	}
}

// sweep takes this server's share of a lost server's calls, from the list that was read ahead or from a new one.
func (s *Server) sweep(inc ident.Incarnation, l *loss) {
	l.replanned = false
	if found := s.takeListAhead(inc); found != nil {
		s.takeShare(l, found)
		return
	}
	l.listing = true
	prefixes, executor := s.shareOf(inc, s.plan), s.plan.Executor(inc) == s.self
	if executor && s.now().Sub(l.account.QuietAt) > strayTime {
		prefixes = []string{cluster.OwnedBy(inc)}
	}
	s.list(inc, prefixes, executor, func(found *estate) {
		l.listing = false
		s.takeShare(l, found)
		s.sweepLosses()
	})
}

// takeShare reopens the audio of all of this server's share before it claims any. The calls whose audio waits for
// a re-INVITE are claimed at once, and the others in their turn.
func (s *Server) takeShare(l *loss, found *estate) {
	s.start(&l.resweep, sweepEvery, s.reconcile)
	if found == nil {
		return
	}
	s.listed(l)
	if found.settled {
		s.bury(l.account.Lost)
	}
	if !found.lastAlive.IsZero() {
		l.lastAlive = l.stoppedAt(found.lastAlive)
	}
	share := slices.DeleteFunc(found.calls, func(o orphan) bool { return s.plan.Adopter(o.Owned) != s.self })
	for _, o := range share {
		s.reopen(o)
	}
	var silent []bid
	for _, o := range share {
		if l.inheriting[o.ID] {
			continue
		}
		if b := s.inherit(l, o.Owned); o.Summary.Answered && s.needsNewAnchor(o.Summary) {
			silent = append(silent, b)
		} else {
			s.afterAudio(func() { s.claim(b) })
		}
	}
	s.claimTogether(silent)
}

// stoppedAt returns when the server stopped working, between its last heartbeat and the one that never came. Its last
// renewal tells when, unless its lease outlasted its work. The middle then halves the error.
func (l *loss) stoppedAt(heartbeat time.Time) time.Time {
	renewed := l.account.ReportedAt.Add(-l.account.Unheard)
	if l.account.Unheard == 0 || renewed.Sub(heartbeat) > heartbeatEvery+quickWrite {
		return heartbeat.Add(heartbeatEvery / 2)
	}
	return heartbeat.Add(max(0, renewed.Sub(heartbeat)))
}

// inherit counts a lost server's call as this server's until the bid for it is settled.
func (s *Server) inherit(l *loss, owned cluster.Owned) bid {
	l.inheriting[owned.ID] = true
	adopted := call.Adopted{LastAlive: cmp.Or(owned.LastAlive, l.lastAlive, owned.Summary.StartedAt), Back: s.now()}
	return bid{owned, adopted, func(won bool) {
		if won {
			l.account.Calls++
			l.account.ClaimedAt = s.now()
		}
		if delete(l.inheriting, owned.ID); len(l.inheriting) == 0 {
			s.start(&l.resweep, sweepEvery, s.reconcile)
		}
	}}
}

// reopen starts a lost server's call's audio again before the call is claimed, exactly as last saved: its owner is
// quiet and can save nothing more. Every anchor gets the epoch that the claim will bring, whoever wins it, so that
// the claim changes nothing for the audio. The orders bear the old epoch, and so give way to the winner's.
func (s *Server) reopen(owned orphan) {
	for _, end := range owned.Summary.Ends {
		if ip := end.Anchor.Addr(); s.plan.Holder(ip) == s.self && s.view.Reachable(ip) {
			s.cfg.Relay.Reserve([]netip.AddrPort{end.Anchor})
		}
	}
	for _, spec := range owned.anchors {
		if ip := spec.Anchor.Addr(); s.view.Reachable(ip) {
			spec.Call, spec.Epoch, spec.Owner, spec.Unclaimed = owned.ID, owned.Epoch+1, owned.Owner, true
			s.toHolder(peer.ToHolder{Call: owned.ID, Owner: s.self, Epoch: owned.Epoch, IP: ip, Install: &spec})
		}
	}
}

// bury removes a lost server from the view once it has nothing left.
func (s *Server) bury(inc ident.Incarnation) {
	server, listed := s.view.Servers[inc]
	if !listed || slices.ContainsFunc(s.view.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == inc }) {
		return
	}
	s.submit(store.Txn{
		If:    []store.Cond{{Key: server.Key(), Rev: server.Rev}},
		Then:  []store.Op{{Key: server.Key(), Delete: true}, {Key: aliveKey(inc), Delete: true}},
		Reads: []store.Query{{Key: cluster.TakeoverPrefix, Prefix: true, CountOnly: true}},
	}, func(result store.Result) {
		if result.OK && result.Pages[0].Count > keptAccounts {
			s.pruneAccounts(result.Pages[0].Count - keptAccounts)
		}
	})
}
