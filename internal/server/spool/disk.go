package spool

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/server/callstore"
)

const (
	// copiesCome is how long a new server may take to get the copies that others keep.
	copiesCome = 5 * shareEvery
	// ownerReturns is how long another server's file waits for the owner's, which may be newer.
	ownerReturns = time.Minute
)

// Disk keeps a file of a call for the case that every server with a copy is lost. None of its methods blocks.
type Disk interface {
	// Put replaces the call's file, or removes it if there are no bytes.
	Put(id ident.CallID, file []byte)
	// Get returns the call's newest file, which an earlier incarnation or a member may have kept, or nil.
	Get(id ident.CallID) []byte
	// Spread gives a file to the members that are no servers.
	Spread(id ident.CallID, file []byte)
}

// fileOf returns a copy as disks keep it, with the record that the call would have if its owner were lost now.
// Each server with a copy writes one, since the owner's disk may take no write. Only the owner's own has no At.
func (s *Spool) fileOf(latest peer.Spooled, owner ident.NodeName, own bool) []byte {
	id := latest.Call.ID
	file := peer.Spooled{Call: cluster.Owned{ID: id, Owner: latest.Call.Owner}, Record: latest.Record, Whole: &latest}
	if file.Record == nil {
		lost := call.WriteOff{ID: id, Epoch: max(latest.Call.Epoch, 1), Summary: latest.Call.Summary, Why: routing.ServerLost, Adopted: &call.Adopted{LastAlive: latest.At}}
		file.Record = lost.Record(owner, latest.At)
	}
	if !own {
		file.At = latest.At
	}
	return s.Seal(id, codec.Encode(level.Trim(s.cfg.View.Level, file)))
}

func (s *Spool) read(id ident.CallID, file []byte) (peer.Spooled, error) {
	plain, err := s.Open(id, file)
	if err != nil {
		return peer.Spooled{}, err
	}
	return codec.Decode[peer.Spooled](plain)
}

// leftOnDisk returns the copy in a call's file, if any. That may be days old, so it only mends a call that the ledger still has.
func (k *Keeper) leftOnDisk(id ident.CallID) *kept {
	file := k.cfg.Disk.Get(id)
	if file == nil {
		return nil
	}
	left, _ := k.read(id, file) // Recover reports one that cannot be read.
	if left.Whole == nil {
		return nil
	}
	k.left[id] = &kept{Spooled: *left.Whole}
	return k.left[id]
}

// Recover stores the record in a file of the Disk, once its writer's takeover is over and no server has a copy. The caller must
// have just found that the call has no record: the ledger refuses only a call that is live or has lately ended.
func (k *Keeper) Recover(id ident.CallID, file []byte) error {
	left, err := k.read(id, file)
	wait := copiesCome
	if !left.At.IsZero() {
		wait = ownerReturns
	}
	if err != nil || !k.takenOver(left.Call.Owner) || k.copies[id] != nil || k.cfg.Now().Sub(k.began) <= wait {
		return err
	}
	write := callstore.Write{Owned: left.Call, Record: left.Record, Done: true}
	if whole := left.Whole; whole != nil {
		if write.Notes = notesAfter(whole.Notes, time.Time{}); whole.Record == nil {
			write.Notes = append(write.Notes, endOf(write.Notes, left.Record.Cause, whole.At))
		}
	}
	k.Store.Save([]callstore.Write{write}, func([]callstore.Saved, error) {})
	return nil
}

// endOf returns the end of a call that was cut off, for each log to which the notes add its start.
func endOf(txns []notes.Txn, cause string, at time.Time) (end notes.Txn) {
	for _, txn := range txns {
		for _, note := range txn.Put {
			log, appends := note.Appends()
			if event, _ := events.Read(note); appends && event.Type == "call.started" {
				event.Type, event.Cause, event.At = "call.ended", cause, at
				end.Put = append(end.Put, event.In(log))
			}
		}
	}
	return end
}
