package callstore

import (
	"errors"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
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
	Owned   cluster.Owned // As stored, with its serial.
	// Counts has the calls in the whole cluster, this one included, of each limited scope that it has begun to use.
	Counts map[call.Scope]int
}

// Save applies all the writes or none. A ledger that is too busy refuses an admission, but never a call that it has.
func (s *Store) Save(writes []Write, done func([]Saved, error)) {
	command, saves := &ledger.Save{Writes: make([]ledger.Write, len(writes))}, make([]Saved, len(writes))
	for i, w := range writes {
		w.Owned.Serial, w.Owned.Seen = w.Was.serial, s.env.View.Rev
		command.Writes[i], saves[i] = s.prepare(w)
	}
	s.send(command, func(answer ledger.Saved, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for i := range saves {
			saves[i].complete(writes[i].Was, answer.Serial, answer.Counts[i])
		}
		done(saves, nil)
	})
}

func (s *Store) send(command *ledger.Save, done func(ledger.Saved, error)) {
	ledger.Submit(s.ledger, ledger.Usual, command, via(s.env.Loop.Post, func(answer ledger.Saved, err error) {
		switch {
		case errors.Is(err, store.ErrBusy) && command.Writes[0].Serial != 0:
			s.env.Loop.After(busyRetry, func() { s.send(command, done) })
			return
		case err != nil:
		case answer.Refusal == ledger.Taken:
			err = ErrTaken
		case answer.Refusal == ledger.Full:
			err = store.ErrBusy
		}
		done(answer, err)
	}))
}

func (s *Store) prepare(w Write) (write ledger.Write, saved Saved) {
	saved.Owned = w.Owned
	if write.End = w.Done; w.Done {
		write.ID, write.Serial, write.Seen = w.Owned.ID, w.Owned.Serial, w.Owned.Seen
	} else {
		write.Call, saved.Version.uses = ledger.CallOf(w.Owned), w.Machine.Uses()
		write.Value, write.Absorbed = s.sealer.seal(write.ID, w.Machine.Encode()), w.Machine.Absorbed()
		write.Audio = s.sealer.seal(write.ID, write.Audio)
	}
	for _, scope := range saved.Version.uses {
		write.Uses = append(write.Uses, string(scope))
	}
	if w.Record != nil {
		write.Record = codec.Encode(w.Record)
	}
	return write, saved
}

func (saved *Saved) complete(was Version, serial ident.Serial, counts []int) {
	saved.Version.serial, saved.Owned.Serial = serial, serial
	for i, scope := range saved.Version.uses {
		if times(saved.Version.uses, scope) > times(was.uses, scope) {
			if saved.Counts == nil {
				saved.Counts = map[call.Scope]int{}
			}
			saved.Counts[scope] = counts[i]
		}
	}
}

func times(uses []call.Scope, scope call.Scope) (n int) {
	for _, use := range uses {
		if use == scope {
			n++
		}
	}
	return n
}
