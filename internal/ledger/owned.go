package ledger

import (
	"cmp"
	"iter"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

// CallOf returns the call with an ownership record's fields filled in.
func CallOf(owned cluster.Owned) Call {
	call := Call{
		ID: owned.ID, Owner: owned.Owner, Epoch: owned.Epoch, Serial: owned.Serial, Seen: owned.Seen, Via: owned.Via,
		Offered: owned.Offered, LastAlive: owned.LastAlive, Summary: codec.Encode(&owned.Summary), Audio: owned.Audio,
	}
	if !owned.Summary.Ended {
		call.OpenSince = owned.Summary.StartedAt
	}
	return call
}

// Owned returns the call's ownership record.
func (call *Call) Owned() (cluster.Owned, error) {
	summary, err := codec.Decode[cluster.CallSummary](call.Summary)
	return cluster.Owned{
		ID: call.ID, Owner: call.Owner, Epoch: call.Epoch, Serial: call.Serial, Seen: call.Seen, Via: call.Via,
		Offered: call.Offered, LastAlive: call.LastAlive, Summary: summary, Audio: call.Audio,
	}, err
}

// Unrecorded yields each call that has no record yet, with its owner's last heartbeat. They must not be changed.
func (s *State) Unrecorded() iter.Seq2[*Call, time.Time] {
	return func(yield func(*Call, time.Time) bool) {
		for _, slot := range s.calls.slots {
			for _, call := range slot {
				if !call.OpenSince.IsZero() && !yield(call, cmp.Or(s.writers[call.Owner], &writer{}).lastAlive) {
					return
				}
			}
		}
	}
}

// CallIsOver reports whether a call is gone, or stays only until its ends are cleared. An unplugged phone makes that 32 s.
func (s *State) CallIsOver(id ident.CallID) bool {
	call := s.calls.get(id)
	if call == nil {
		return true
	}
	owned, err := call.Owned()
	return err == nil && owned.Summary.Ended
}
