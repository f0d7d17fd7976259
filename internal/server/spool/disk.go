package spool

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/callstore"
)

// Disk keeps a call's record for the case that every server with a copy is lost. The call never waits for it.
type Disk interface {
	// Put replaces the call's file, or removes it if there are no bytes. It does not block.
	Put(id ident.CallID, file []byte)
}

// writeDown keeps the record that the call would have if its owner were lost now. A call that the ledger has gets one anyway.
// Each server with a copy does so, since the owner's disk may take no write. Only their files have an At.
func (s *Spool) writeDown(latest peer.Spooled, owner ident.NodeName) {
	id := latest.Call.ID
	if latest.Record == nil {
		lost := call.WriteOff{ID: id, Epoch: 1, Summary: latest.Call.Summary, Why: routing.ServerLost, Adopted: &call.Adopted{LastAlive: latest.At}}
		latest.Record = lost.Record(owner, latest.At)
	}
	file := peer.Spooled{Call: cluster.Owned{ID: id, Owner: latest.Call.Owner}, Record: latest.Record}
	if file.Call.Owner != s.cfg.Self {
		file.At = latest.At
	}
	s.cfg.Disk.Put(id, s.Seal(id, codec.Encode(file)))
}

// Recover stores the record in a file of the Disk, once its writer's takeover is over and no server has a copy. The caller must
// have just found that the call has no record: the ledger refuses only a call that is live or has lately ended.
func (k *Keeper) Recover(id ident.CallID, file []byte) error {
	plain, err := k.Open(id, file)
	if err != nil {
		return err
	}
	left, err := codec.Decode[peer.Spooled](plain)
	wait := copiesCome
	if !left.At.IsZero() {
		wait = ownerReturns
	}
	if err == nil && k.takenOver(left.Call.Owner) && k.copies[id] == nil && k.cfg.Now().Sub(k.began) > wait {
		k.Store.Save([]callstore.Write{{Owned: left.Call, Record: left.Record, Done: true}}, func([]callstore.Saved, error) {})
	}
	return err
}

const (
	// copiesCome is how long a new server may take to get the copies that others keep.
	copiesCome = 5 * shareEvery
	// ownerReturns is how long another server's file waits for the owner's, which may be newer.
	ownerReturns = time.Minute
)
