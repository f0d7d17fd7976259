package callstore

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/media"
)

// Share selects calls of another server.
type Share = ledger.ListDealt

// Listing is what one read of the ledger shows of a server's calls.
type Listing struct {
	NoneLeft  bool // It has no call, in any share.
	Calls     []Listed
	LastAlive time.Time // Of its last heartbeat.
	// LastChange is the last change to any of its calls, up to its fence.
	LastChange ident.Serial
}

// Listed is an ownership record with its Audio decoded.
type Listed struct {
	cluster.Owned
	Anchors []media.Spec
}

// List gives done nil if the ledger refuses.
func (s *Store) List(share Share, done func(*Listing)) {
	var query ledger.Query[ledger.Share] = &share
	if len(share.Dealt) == 0 { // Every level has this one.
		query = &share.ListShare
	}
	ledger.Ask(s.ledger, ledger.Urgent, query, via(s.env.Loop.Hurry, func(found ledger.Share, err error) {
		if err != nil {
			done(nil)
			return
		}
		listing := &Listing{NoneLeft: found.NoneLeft, LastAlive: found.LastAlive, LastChange: found.LastChange}
		for i := range found.Calls {
			listing.Calls = append(listing.Calls, s.list(&found.Calls[i]))
		}
		done(listing)
	}))
}

// list leaves out what is unreadable, since the call can be claimed without it.
func (s *Store) list(stored *ledger.Call) Listed {
	owned, err := stored.Owned()
	if err == nil {
		owned.Audio, _, err = s.sealer.read(owned.ID, owned.Audio)
	}
	if err != nil {
		s.env.Log.Error("an ownership record is unreadable", "call", owned.ID, "error", err)
	}
	anchors, _ := codec.Decode[[]media.Spec](owned.Audio) // None for a call that still rings.
	return Listed{owned, anchors}
}

// Find reads who owns a call. One that was never admitted counts as gone.
func (s *Store) Find(id ident.CallID, done func(cluster.Head, error)) {
	ledger.Ask(s.ledger, ledger.Usual, &ledger.FindCall{ID: id}, via(s.env.Loop.Post, func(head ledger.Head, err error) { done(cluster.Head(head), err) }))
}

// Takers finds the calls that took a leg from the given one in a transfer.
func (s *Store) Takers(id ident.CallID, done func([]ident.CallID, error)) {
	ledger.Ask(s.ledger, ledger.Usual, &ledger.FindTakers{ID: id}, via(s.env.Loop.Post, func(takers ledger.Takers, err error) { done(takers.Calls, err) }))
}
