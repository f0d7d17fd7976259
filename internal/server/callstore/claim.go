package callstore

import (
	"stayline/internal/base/codec"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// MaxClaims keeps a transaction of claims well within the store's limits.
const MaxClaims = 256

// Claim replaces a call's ownership record, if that is still at the revision of Was.
type Claim struct{ Was, Owned cluster.Owned }

// Claimed is a call that has been won.
type Claimed struct {
	Version Version
	Machine call.Machine
	Err     error // Its stored value is unreadable.
}

// Claim takes and reads the calls in one step. If any of them has changed it takes none, and gives done nil.
func (s *Store) Claim(claims []Claim, done func([]Claimed)) {
	txn := store.Txn{Urgent: true}
	for _, claim := range claims {
		was, owned := claim.Was, claim.Owned
		txn.If = append(txn.If, store.Cond{Key: was.Key(), Rev: was.Rev})
		txn.Then = append(txn.Then,
			store.Op{Key: owned.Key(), Value: codec.Encode(owned)},
			store.Op{Key: cluster.HeadKey(owned.ID), Value: codec.Encode(cluster.Head{Owner: owned.Owner, Epoch: owned.Epoch})})
		if was.Key() != owned.Key() {
			txn.Then = append(txn.Then, store.Op{Key: was.Key(), Delete: true})
		}
		txn.Reads = append(txn.Reads, store.Query{Key: cluster.StateKey(owned.ID)})
	}
	s.env.Root.Submit(txn, func(result store.Result) {
		if result.Err != nil || !result.OK {
			done(nil)
			return
		}
		won := make([]Claimed, len(claims))
		for i, claim := range claims {
			won[i] = claimed(claim.Owned, result.Rev, result.Pages[i])
		}
		done(won)
	})
}

func claimed(owned cluster.Owned, rev store.Revision, state store.Page) Claimed {
	var stored []byte
	for _, entry := range state.Entries {
		stored = entry.Value
	}
	machine, err := call.Decode(stored)
	if err != nil {
		return Claimed{Err: err}
	}
	version := Version{rev: rev, key: owned.Key()}
	for _, u := range usesOf(owned.ID, machine) {
		version.uses = append(version.uses, u.key)
	}
	return Claimed{Version: version, Machine: machine}
}
