package server

import (
	"maps"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/media"
	"stayline/internal/server/takeover"
	"stayline/internal/store"
)

// aheadLifetime outlasts the wait from a suspicion to its fence.
const aheadLifetime = lease.Max

// estate is what one read of the store shows of a server's calls.
type estate struct {
	settled   bool // It has no call left. Only its executor finds out.
	calls     []orphan
	lastAlive time.Time
	lastWrite store.Revision // 0 once it is fenced.
}

// orphan is an ownership record with its Audio decoded.
type orphan struct {
	cluster.Owned
	anchors []media.Spec
}

// listAhead is a suspected server's estate, read while its lease runs out so that the audio need not wait for it.
type listAhead struct {
	prefixes []string
	askedAt  time.Time
	found    *estate // Nil while it is being read.
}

// Suspected says that a majority of grantors have not heard the incarnation for half its lease.
func (s *Server) Suspected(inc ident.Incarnation) {
	if inc == s.self || !s.view.Live(inc) || s.listingAhead(inc) {
		return
	}
	plan := s.plan.Without(inc)
	ahead := &listAhead{prefixes: s.shareOf(inc, plan), askedAt: s.now()}
	s.ahead[inc] = ahead
	s.list(inc, ahead.prefixes, plan.Executor(inc) == s.self, func(found *estate) {
		if ahead.found = found; found == nil {
			delete(s.ahead, inc)
		}
		s.fence(inc)
		s.reconcile()
	})
}

func (s *Server) listingAhead(inc ident.Incarnation) bool {
	return s.ahead[inc] != nil && s.ahead[inc].found == nil
}

// lastWrite is 0 if there is no list.
func (a *listAhead) lastWrite() store.Revision {
	if a == nil || a.found == nil {
		return 0
	}
	return a.found.lastWrite
}

// takeListAhead returns the list only if it is what a list after the fence would be. Before the fence a record changes
// in two ways: its owner writes, which the fence rules out by naming the last write, or it was offered and is claimed.
func (s *Server) takeListAhead(inc ident.Incarnation) *estate {
	ahead := s.ahead[inc]
	delete(s.ahead, inc)
	switch last := ahead.lastWrite(); {
	case last == 0 || last != s.view.Servers[inc].LastWrite:
		return nil
	case slices.ContainsFunc(ahead.found.calls, func(o orphan) bool { return o.Offered }):
		return nil
	case slices.ContainsFunc(s.shareOf(inc, s.plan), func(prefix string) bool { return !slices.Contains(ahead.prefixes, prefix) }):
		return nil
	}
	return ahead.found
}

func (s *Server) forgetListsAhead() {
	maps.DeleteFunc(s.ahead, func(_ ident.Incarnation, a *listAhead) bool {
		return a.found != nil && s.now().Sub(a.askedAt) > aheadLifetime
	})
}

// shareOf returns the prefixes of the incarnation's calls that the plan gives to this server.
func (s *Server) shareOf(inc ident.Incarnation, plan *takeover.Plan) (prefixes []string) {
	for _, via := range plan.Share(s.self) {
		prefixes = append(prefixes, cluster.OwnedVia(inc, via))
	}
	return prefixes
}

// list gives done nil if the store refuses. A count holds up the store's writes for as long as a list of all the calls.
func (s *Server) list(inc ident.Incarnation, prefixes []string, count bool, done func(*estate)) {
	txn := store.Txn{Urgent: true, Reads: []store.Query{{Key: aliveKey(inc)}, {Key: store.WriterKey(inc)}}}
	if count {
		txn.Reads = append(txn.Reads, store.Query{Key: cluster.OwnedBy(inc), Prefix: true, CountOnly: true})
	}
	for _, prefix := range prefixes {
		txn.Reads = append(txn.Reads, store.Query{Key: prefix, Prefix: true})
	}
	s.submit(txn, func(result store.Result) {
		if result.Err != nil {
			done(nil)
			return
		}
		found := &estate{settled: count && result.Pages[2].Count == 0, calls: s.decodeOwned(result.Pages[2:])}
		for _, entry := range result.Pages[0].Entries {
			found.lastAlive, _ = codec.Decode[time.Time](entry.Value) // Zero if unreadable, as if it were missing.
		}
		for _, entry := range result.Pages[1].Entries {
			found.lastWrite = entry.Rev
		}
		done(found)
	})
}

func (s *Server) decodeOwned(pages []store.Page) (calls []orphan) {
	for _, page := range pages {
		for _, entry := range page.Entries {
			owned, err := codec.Decode[cluster.Owned](entry.Value)
			if err != nil {
				s.cfg.Log.Error("an ownership record is unreadable", "key", entry.Key, "error", err)
				continue
			}
			owned.Rev = entry.Rev
			anchors, _ := codec.Decode[[]media.Spec](owned.Audio) // None for a call that still rings.
			calls = append(calls, orphan{owned, anchors})
		}
	}
	return calls
}
