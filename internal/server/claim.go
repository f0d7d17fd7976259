package server

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/codec"
	"stayline/internal/ident"
	"stayline/internal/peer"
	"stayline/internal/store"
)

const (
	// A lost server's calls are listed again until none is left, in case an adopter dies or plans otherwise.
	sweepEvery = 100 * time.Millisecond
	// What is left after strayTime may be filed under an address that is in nobody's share, so all of it is listed.
	strayTime = 2 * time.Second
	// An owner that is fenced within repairTime of an address's move may not have sent the re-INVITEs for that move.
	repairTime = 3 * time.Second
	// keptAccounts bounds the accounts of past takeovers in the store.
	keptAccounts = 1000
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
	prefixes := []string{cluster.OwnedBy(inc)}
	if s.now().Sub(l.account.QuietAt) <= strayTime {
		prefixes = s.shareOf(inc, s.plan)
	}
	s.list(inc, prefixes, func(found *estate) {
		l.listing = false
		s.takeShare(l, found)
		s.sweepLosses()
	})
}

// takeShare reopens the audio of all of this server's share before it claims any.
func (s *Server) takeShare(l *loss, found *estate) {
	s.start(&l.resweep, sweepEvery, s.reconcile)
	if found == nil {
		return
	}
	s.listed(l)
	if found.count == 0 {
		s.bury(l.account.Lost, l)
	}
	l.lastAlive = cmp.Or(found.lastAlive, l.lastAlive)
	share := slices.DeleteFunc(found.calls, func(o orphan) bool { return s.plan.Adopter(o.Owned) != s.self })
	for _, o := range share {
		s.reopen(o)
	}
	for _, o := range share {
		s.inherit(l, o.Owned)
	}
}

// inherit claims a lost server's call: at once if its audio waits for that, and otherwise in its turn.
func (s *Server) inherit(l *loss, owned cluster.Owned) {
	if l.inheriting[owned.ID] {
		return
	}
	l.inheriting[owned.ID] = true
	adopted := call.Adopted{LastAlive: cmp.Or(owned.LastAlive, l.lastAlive, owned.Summary.StartedAt), Back: s.now()}
	claim := func() {
		s.claim(owned, adopted, func(won bool) {
			if won {
				l.account.Calls++
				l.account.ClaimedAt = s.now()
			}
			if delete(l.inheriting, owned.ID); len(l.inheriting) == 0 {
				s.start(&l.resweep, sweepEvery, s.reconcile)
			}
		})
	}
	if s.needsNewAnchor(owned.Summary) {
		claim()
	} else {
		s.afterAudio(claim)
	}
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

// claim takes a call under the next epoch if its ownership record is still at the revision given, and reads
// the call in the same transaction. It serves takeovers and handovers alike.
func (s *Server) claim(was cluster.Owned, adopted call.Adopted, done func(won bool)) {
	if s.claiming[was.ID] {
		done(false)
		return
	}
	s.claiming[was.ID] = true
	owned := was
	owned.Offered = false
	owned.Owner, owned.Epoch, owned.LastAlive = s.self, was.Epoch+1, adopted.LastAlive
	adopted.Epoch, adopted.Local = owned.Epoch, s.local(was)
	owned.Via = s.plan.Via(owned)
	c := &hosted{id: owned.ID, key: owned.Key(), epoch: owned.Epoch, planned: adopted.Planned}
	s.watchAddresses(c, owned.Summary, true)
	txn := store.Txn{
		If: []store.Cond{{Key: was.Key(), Rev: was.Rev}},
		Then: []store.Op{
			{Key: owned.Key(), Value: codec.Encode(owned)},
			{Key: cluster.HeadKey(owned.ID), Value: codec.Encode(cluster.Head{Owner: s.self, Epoch: owned.Epoch})},
		},
		Reads:  []store.Query{{Key: cluster.StateKey(owned.ID)}},
		Urgent: true,
	}
	if was.Key() != c.key {
		txn.Then = append(txn.Then, store.Op{Key: was.Key(), Delete: true})
	}
	s.submit(txn, func(result store.Result) {
		delete(s.claiming, owned.ID)
		won := result.Err == nil && result.OK
		if won {
			c.rev = result.Rev
			s.adopt(c, result.Pages[0], adopted)
		}
		done(won)
	})
}

// local lists the call's addresses whose ends need no re-INVITE from this server. A save that followed an address's
// move does not prove that its end was told: the write may have been on its way, or the owner lost just after it.
func (s *Server) local(was cluster.Owned) []netip.Addr {
	fencedAt := s.now()
	if l := s.lost[was.Owner]; l != nil {
		fencedAt = cmp.Or(l.account.FencedAt, fencedAt)
	}
	return slices.DeleteFunc(s.plan.Local(was, s.self), func(ip netip.Addr) bool {
		return !s.view.Addresses[ip].Planned && fencedAt.Sub(s.held[ip].inherited) < repairTime
	})
}

// adopt starts the audio at once, and leaves the signalling until every claimed call has its audio.
func (s *Server) adopt(c *hosted, state store.Page, adopted call.Adopted) {
	var stored []byte
	for _, entry := range state.Entries {
		stored = entry.Value
	}
	var err error
	if c.machine, err = call.Decode(stored); err != nil {
		s.cfg.Log.Error("a claimed call is unreadable", "call", c.id, "epoch", c.epoch, "error", err)
		return
	}
	if duplicate := s.calls[c.id]; duplicate != nil { // Its INVITE was repeated to this server, and is not admitted.
		s.drop(duplicate)
	}
	for _, u := range usesOf(c) {
		c.uses = append(c.uses, u.key)
	}
	c.busy, c.queue = true, []call.Event{adopted}
	if c.epoch >= ident.MaxEpoch {
		c.queue = append(c.queue, call.HangUp{})
	}
	s.host(c)
	s.learnOwner(c.id, s.self, c.epoch)
	s.syncAnchors(c, c.machine.Anchors())
	s.noteMoves(c)
	s.saveSoon(c)
	s.endLookup(c.id, s.toOwner)
	s.cfg.Loop.Post(func() {
		s.cfg.Log.Debug("call claimed", "call", c.id, "epoch", c.epoch, "planned", c.planned)
		c.busy = false
		s.run(c)
	})
	if adopted.Planned {
		callsClaimed.WithLabelValues("handover").Inc()
	} else {
		callsClaimed.WithLabelValues("takeover").Inc()
	}
}

// bury removes a lost server from the view once it has nothing left.
func (s *Server) bury(inc ident.Incarnation, l *loss) {
	s.writeAccount(l)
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

func (s *Server) writeAccount(l *loss) {
	account := l.account
	if taken := account.Calls + account.Addresses; taken > 0 && taken != l.accounted {
		l.accounted = taken
		s.cfg.Log.Info("took over", "server", account.LostName, "calls", account.Calls, "addresses", account.Addresses,
			"claimed_after_ms", cmp.Or(account.ClaimedAt, account.AddressesAt).Sub(account.ReportedAt).Milliseconds())
		s.submit(store.Txn{Then: []store.Op{{Key: account.Key(), Value: codec.Encode(account)}}}, func(store.Result) {})
	}
}

func (s *Server) pruneAccounts(excess int) {
	s.submit(store.Txn{Reads: []store.Query{{Key: cluster.TakeoverPrefix, Prefix: true, Limit: excess}}}, func(result store.Result) {
		var txn store.Txn
		for _, page := range result.Pages {
			for _, entry := range page.Entries {
				txn.Then = append(txn.Then, store.Op{Key: entry.Key, Delete: true})
			}
		}
		s.submit(txn, func(store.Result) {})
	})
}
