package server

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// An owner that is fenced within repairTime of an address's move may not have sent the re-INVITEs for that move.
	repairTime = 3 * time.Second
	// mostTogether keeps a transaction of claims well within the store's limits.
	mostTogether = 256
)

// bid asks for a call under the next epoch, if its ownership record is still at the revision given.
// It serves takeovers and handovers alike.
type bid struct {
	was     cluster.Owned
	adopted call.Adopted
	done    func(won bool)
}

// claimTogether is for calls that are silent until they are claimed. Submitted one by one, the first would leave
// alone, and the rest would wait for it and then behind the writes that other servers' re-INVITEs cause.
func (s *Server) claimTogether(bids []bid) {
	for part := range slices.Chunk(bids, mostTogether) {
		s.claim(part...)
	}
}

// claim takes and reads the calls in one transaction. If any has changed, each is tried by itself.
func (s *Server) claim(bids ...bid) {
	var (
		placed []bid
		calls  []*hosted
	)
	txn := store.Txn{Urgent: true}
	for _, b := range bids {
		if s.claiming[b.was.ID] {
			b.done(false)
			continue
		}
		s.claiming[b.was.ID] = true
		c := s.prepareClaim(&txn, &b)
		placed, calls = append(placed, b), append(calls, c)
	}
	if len(placed) == 0 {
		return
	}
	s.submit(txn, func(result store.Result) {
		for i, b := range placed {
			delete(s.claiming, b.was.ID)
			switch {
			case result.Err == nil && result.OK:
				calls[i].rev = result.Rev
				s.adopt(calls[i], result.Pages[i], b.adopted)
				b.done(true)
			case len(placed) > 1:
				s.claim(b)
			default:
				b.done(false)
			}
		}
	})
}

// prepareClaim adds a bid to the transaction, completes its event, and returns the call as it will be hosted.
func (s *Server) prepareClaim(txn *store.Txn, b *bid) *hosted {
	was, owned := b.was, b.was
	owned.Offered = false
	owned.Owner, owned.Epoch, owned.LastAlive = s.self, was.Epoch+1, b.adopted.LastAlive
	b.adopted.Epoch, b.adopted.Local = owned.Epoch, s.local(was)
	owned.Via = s.plan.Via(owned)
	c := &hosted{id: owned.ID, key: owned.Key(), epoch: owned.Epoch, planned: b.adopted.Planned}
	s.watchAddresses(c, owned.Summary, true)
	txn.If = append(txn.If, store.Cond{Key: was.Key(), Rev: was.Rev})
	txn.Then = append(txn.Then,
		store.Op{Key: c.key, Value: codec.Encode(owned)},
		store.Op{Key: cluster.HeadKey(c.id), Value: codec.Encode(cluster.Head{Owner: s.self, Epoch: c.epoch})})
	if was.Key() != c.key {
		txn.Then = append(txn.Then, store.Op{Key: was.Key(), Delete: true})
	}
	txn.Reads = append(txn.Reads, store.Query{Key: cluster.StateKey(c.id)})
	return c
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
