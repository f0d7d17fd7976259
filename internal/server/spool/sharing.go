package spool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

const (
	// shareEvery is how often a copy is sent again. That mends a lost message, and dates the loss of its sender.
	shareEvery = time.Second
	// A copy that was never withdrawn would give a second record once the ledger has forgotten its call. So a
	// withdrawal is repeated for as long as the ledger remembers one.
	withdrawals = ledger.EndedSeconds
)

// sharing tells the other servers what the ledger lacks.
type sharing struct {
	repeats map[ident.CallID]int // How often a call's copy has still to be withdrawn.
	again   loop.Timer
	number  uint64 // Rises with each write that is copied.
}

// share follows each change of what is owed for a call.
func (s *Spool) share(id ident.CallID) {
	s.repeats[id] = withdrawals
	if s.spread(s.copyOf(id)); !s.again.Running() {
		s.again.Start(s.cfg.Loop, shareEvery, s.repeat)
	}
}

func (s *Spool) repeat() {
	for _, id := range slices.Sorted(maps.Keys(s.repeats)) {
		if s.spread(s.copyOf(id)); !s.Owes(id) {
			countDown(s.repeats, id)
		}
	}
	if len(s.repeats) > 0 {
		s.again.Start(s.cfg.Loop, shareEvery, s.repeat)
	}
}

func countDown(rounds map[ident.CallID]int, id ident.CallID) {
	if rounds[id]--; rounds[id] == 0 {
		delete(rounds, id)
	}
}

func (s *Spool) spread(latest peer.Spooled) {
	s.tellAll(latest)
	id := latest.Call.ID
	if latest.Stored {
		s.cfg.Disk.Put(id, nil)
		return
	}
	s.cfg.Disk.Put(id, s.fileOf(latest, s.cfg.Name, true))
	s.cfg.Disk.Spread(id, s.fileOf(latest, s.cfg.Name, false))
}

func (s *Spool) tellAll(latest peer.Spooled) {
	for _, server := range s.others() {
		s.cfg.SendPeer(server.Incarnation, peer.Message{Spooled: &latest})
	}
}

func (s *Spool) others() []cluster.Server {
	return slices.DeleteFunc(slices.Clone(s.cfg.View.SortedServers()), func(server cluster.Server) bool { return server.Incarnation == s.cfg.Self || server.Fenced })
}

// copyOf returns the call as of its last write that may go ahead, or a withdrawal if the ledger has that.
func (s *Spool) copyOf(id ident.CallID) peer.Spooled {
	latest := peer.Spooled{Call: cluster.Owned{ID: id}, At: s.cfg.Now(), Number: s.number, Stored: true}
	if !s.Owes(id) {
		return latest
	}
	for _, r := range s.lines[id].queue {
		if r.copied == 0 {
			break
		}
		w := r.writes[0]
		latest.Call, latest.Value, latest.Record, latest.Stored = w.Owned, nil, cmp.Or(w.Record, latest.Record), false
		if latest.Call.Owner = s.cfg.Self; !w.Done {
			latest.Value = w.Machine.Encode(s.cfg.View.Level)
		}
		if w.Notes != nil {
			latest.Notes = append(latest.Notes, peer.SpooledNotes{SavedAt: w.Owned.Summary.SavedAt, Txns: w.Notes})
		}
	}
	return level.Trim(s.cfg.View.Level, latest)
}

// notesAfter returns those of a copy's notes that the ledger lacks, if it has the save of the given time.
func notesAfter(all []peer.SpooledNotes, stored time.Time) (txns []notes.Txn) {
	for _, noted := range all {
		if noted.SavedAt.After(stored) {
			txns = append(txns, noted.Txns...)
		}
	}
	return txns
}
