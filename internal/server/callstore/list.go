package callstore

import (
	"net/netip"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/store"
)

// Share selects calls of another server.
type Share struct {
	Of  ident.Incarnation
	Via []netip.Addr // Those that are filed under these addresses,
	All bool         // or all of them.
	// Count asks whether it has any call left. That holds up the store's writes for as long as a list of them all.
	Count bool
}

// Listing is what one read of the store shows of a server's calls.
type Listing struct {
	NoneLeft  bool // Only with Share.Count.
	Calls     []Listed
	LastAlive time.Time      // Of its last heartbeat.
	LastWrite store.Revision // 0 once it is fenced.
}

// Listed is an ownership record with its Audio decoded.
type Listed struct {
	cluster.Owned
	Anchors []media.Spec
}

// List gives done nil if the store refuses.
func (s *Store) List(share Share, done func(*Listing)) {
	inc := share.Of
	txn := store.Txn{Urgent: true, Reads: []store.Query{{Key: heartbeatKey(inc)}, {Key: store.WriterKey(inc)}}}
	if share.Count {
		txn.Reads = append(txn.Reads, store.Query{Key: cluster.OwnedBy(inc), Prefix: true, CountOnly: true})
	}
	if share.All {
		txn.Reads = append(txn.Reads, store.Query{Key: cluster.OwnedBy(inc), Prefix: true})
	} else {
		for _, via := range share.Via {
			txn.Reads = append(txn.Reads, store.Query{Key: cluster.OwnedVia(inc, via), Prefix: true})
		}
	}
	s.env.Root.Submit(txn, func(result store.Result) {
		if result.Err != nil {
			done(nil)
			return
		}
		found := &Listing{NoneLeft: share.Count && result.Pages[2].Count == 0, Calls: s.decodeOwned(result.Pages[2:])}
		for _, entry := range result.Pages[0].Entries {
			found.LastAlive, _ = codec.Decode[time.Time](entry.Value) // Zero if unreadable, as if it were missing.
		}
		for _, entry := range result.Pages[1].Entries {
			found.LastWrite = entry.Rev
		}
		done(found)
	})
}

func (s *Store) decodeOwned(pages []store.Page) (calls []Listed) {
	for _, page := range pages {
		for _, entry := range page.Entries {
			owned, err := codec.Decode[cluster.Owned](entry.Value)
			if err != nil {
				s.env.Log.Error("an ownership record is unreadable", "key", entry.Key, "error", err)
				continue
			}
			owned.Rev = entry.Rev
			anchors, _ := codec.Decode[[]media.Spec](owned.Audio) // None for a call that still rings.
			calls = append(calls, Listed{owned, anchors})
		}
	}
	return calls
}

// Find reads who owns a call. One that was never admitted counts as gone.
func (s *Store) Find(id ident.CallID, done func(cluster.Head, error)) {
	s.env.Root.Submit(store.Txn{Reads: []store.Query{{Key: cluster.HeadKey(id)}}}, func(result store.Result) {
		if result.Err != nil || len(result.Pages[0].Entries) == 0 {
			done(cluster.Head{Gone: true}, result.Err)
			return
		}
		done(codec.Decode[cluster.Head](result.Pages[0].Entries[0].Value))
	})
}
