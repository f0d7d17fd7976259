package callstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/records"
	"stayline/internal/store"
)

const busyRetry = 20 * time.Millisecond

// ErrTaken refuses a save of a call that has changed hands, or the admission of one that has or had an owner.
var ErrTaken = errors.New("the call has another owner")

// Write admits a call, saves it or ends it.
type Write struct {
	Was     Version // Zero to admit the call.
	Owned   cluster.Owned
	Machine call.Machine
	Record  *records.Record // Stored in the same step, if there is one.
	Done    bool            // Nothing is kept of the call but its id, against a repeated INVITE.
}

// Saved is the outcome of one Write.
type Saved struct {
	Version Version
	Owned   cluster.Owned // As stored, with its revision.
	// Counts has the calls in the whole cluster, this one included, of each limited scope that it has begun to use.
	Counts map[call.Scope]int
}

// Save applies all the writes or none. A store that is too busy refuses an admission, but never a call that it has.
func (s *Store) Save(writes []Write, done func([]Saved, error)) {
	var txn store.Txn
	saves, admitted := make([]Saved, len(writes)), writes[0].Was.Admitted()
	for i, write := range writes {
		saves[i] = prepare(&txn, write)
	}
	var attempt func()
	attempt = func() {
		sent := s.env.Now()
		s.env.Root.Submit(txn, func(result store.Result) {
			switch {
			case errors.Is(result.Err, store.ErrBusy) && admitted:
				s.env.Loop.After(busyRetry, attempt)
			case result.Err != nil || !result.OK:
				done(nil, cmp.Or(result.Err, ErrTaken))
			default:
				s.congestion.noteSave(sent, s.env.Now())
				for i := range saves {
					saves[i].complete(result)
				}
				done(saves, nil)
			}
		})
	}
	attempt()
}

// prepare adds a write to the transaction. Until complete, Counts has each scope's place among the reads.
func prepare(txn *store.Txn, w Write) Saved {
	id, was := w.Owned.ID, w.Was
	saved := Saved{Owned: w.Owned, Version: Version{key: w.Owned.Key()}}
	if !was.Admitted() {
		txn.If = append(txn.If, store.Cond{Key: cluster.HeadKey(id)})
	} else {
		txn.If = append(txn.If, store.Cond{Key: was.key, Rev: was.rev})
		if w.Done || was.key != saved.Version.key {
			txn.Then = append(txn.Then, store.Op{Key: was.key, Delete: true})
		}
	}
	if !was.Admitted() || w.Done {
		head := cluster.Head{Owner: w.Owned.Owner, Epoch: w.Owned.Epoch, Gone: w.Done}
		txn.Then = append(txn.Then, store.Op{Key: cluster.HeadKey(id), Value: codec.Encode(head), Fleeting: w.Done})
	}
	if w.Record != nil {
		txn.Then = append(txn.Then, w.Record.Put())
	}
	if w.Done {
		txn.Then = append(txn.Then, store.Op{Key: cluster.StateKey(id), Delete: true})
	} else {
		txn.Then = append(txn.Then,
			store.Op{Key: saved.Version.key, Value: codec.Encode(w.Owned)},
			store.Op{Key: cluster.StateKey(id), Value: w.Machine.Encode()})
		saved.addUses(txn, w)
	}
	for _, key := range was.uses {
		if !slices.Contains(saved.Version.uses, key) {
			txn.Then = append(txn.Then, store.Op{Key: key, Delete: true})
		}
	}
	return saved
}

func (saved *Saved) addUses(txn *store.Txn, w Write) {
	for _, u := range usesOf(w.Owned.ID, w.Machine) {
		saved.Version.uses = append(saved.Version.uses, u.key)
		if slices.Contains(w.Was.uses, u.key) {
			continue
		}
		txn.Then = append(txn.Then, store.Op{Key: u.key})
		if _, counted := saved.Counts[u.scope]; u.scope != "" && !counted {
			if saved.Counts == nil {
				saved.Counts = map[call.Scope]int{}
			}
			saved.Counts[u.scope] = len(txn.Reads)
			txn.Reads = append(txn.Reads, store.Query{Key: usePrefix(u.scope), Prefix: true, CountOnly: true})
		}
	}
}

func (saved *Saved) complete(result store.Result) {
	saved.Version.rev, saved.Owned.Rev = result.Rev, result.Rev
	for scope, page := range saved.Counts {
		saved.Counts[scope] = result.Pages[page].Count
	}
}
