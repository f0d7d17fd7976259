package callstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/records"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
)

const saveRetry = 20 * time.Millisecond

// ErrTaken refuses a save of a call that has changed hands, or the admission of one that has or had an owner.
var ErrTaken = errors.New("the call has another owner")

// ErrStale refuses an admission whose Premises do not hold.
var ErrStale = errors.New("a phone has registered since it was looked up")

// Write admits a call, saves it or ends it.
type Write struct {
	Was     Version // Zero to admit the call.
	Owned   cluster.Owned
	Machine call.Machine
	Record  *records.Record // Stored in the same step, if there is one.
	Done    bool            // Nothing is kept of the call but its id, against a repeated INVITE.
	Count   bool            // Asks for Saved.Counts.
	Insist  bool            // An admission is tried again too, and may use the ledger's reserve.
	Help    bool            // It is an emergency call's, which a spool may answer.
	// Txn is committed in the same step, if there is one. It needs level 2, and a Number.
	Txn *notes.Txn
	// Notes are too, but have no Number and belong to no call.
	Notes []notes.Txn
	// Behind is set if an earlier save has no answer yet, and is where its version will be put. It needs level 2.
	Behind *Version
	// Premises are those of an admission that does not insist. They need level 2.
	Premises []registrar.Premise
}

// Saved is the outcome of one Write.
type Saved struct {
	Version Version
	Owned   cluster.Owned // As stored, with its serial.
	// Counts has the calls in the whole cluster, this one included, of each limited scope that it uses.
	Counts map[call.Scope]int
	Result notes.Result // Of the write's Txn.
	Unmet  []string     // The key at which each of its Notes that failed did so.
}

// Save applies all the writes or none. An admission may fail. Any other write is tried until the ledger answers, which it
// does with ErrTaken if an earlier try was applied.
func (s *Store) Save(writes []Write, done func([]Saved, error)) {
	insist := writes[0].Insist || writes[0].Was.Admitted()
	if !insist && s.ledger.Crowded() {
		s.refuse(writes[0].Owned.ID, done)
		return
	}
	command, saves := &ledger.Commit{Save: ledger.Save{Writes: make([]ledger.Write, len(writes))}, Txns: txnsOf(writes)}, make([]Saved, len(writes))
	supersedes := slices.ContainsFunc(writes, func(w Write) bool { return w.Behind != nil })
	for i, w := range writes {
		w.Owned.Serial, w.Owned.Seen = w.Was.serial, s.env.View.Rev
		command.Save.Writes[i], saves[i] = s.prepare(w, supersedes)
	}
	answered := func(answer ledger.Committed, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for i := range saves {
			saves[i].complete(writes[i], command.Save.Writes[i], answer.Saved.Serial, answer.Saved.Counts[i])
		}
		dealResults(writes, answer.Results, saves)
		done(saves, nil)
	}
	switch {
	case supersedes:
		s.supersede(command, writes, answered)
	case len(writes[0].Premises) > 0:
		s.admit(command, writes[0].Premises, answered)
	default:
		s.send(command, insist, answered)
	}
}

// supersede is tried once. Further tries name the earlier save's version, so that no two can both be applied.
func (s *Store) supersede(command *ledger.Commit, writes []Write, done func(ledger.Committed, error)) {
	ledger.Submit(s.ledger, ledger.Usual, &ledger.Supersede{Commit: *command}, via(s.env.Loop.Post, func(answer ledger.Committed, err error) {
		if err == nil && answer.Saved.Refusal == 0 {
			done(answer, nil)
			return
		}
		for i, w := range writes {
			if w.Behind != nil {
				command.Save.Writes[i].Serial = w.Behind.serial
			}
		}
		s.send(command, true, done)
	}))
}

// refuse fails an admission without trying it. The INVITE may be a copy of one that another server has admitted.
func (s *Store) refuse(id ident.CallID, done func([]Saved, error)) {
	s.Find(id, func(head cluster.Head, err error) {
		if err == nil && !head.Gone {
			done(nil, ErrTaken)
		} else {
			done(nil, store.ErrBusy)
		}
	})
}

func (s *Store) send(command *ledger.Commit, insist bool, done func(ledger.Committed, error)) {
	s.submit(command, func(answer ledger.Committed, err error) {
		if err != nil && insist {
			s.env.Loop.After(saveRetry, func() { s.send(command, true, done) })
			return
		}
		done(answer, cmp.Or(err, refusals[answer.Saved.Refusal]))
	})
}

var refusals = map[ledger.Refusal]error{ledger.Taken: ErrTaken, ledger.Full: store.ErrBusy, ledger.Stale: ErrStale}

// prepare writes a call whole if it is not known what that will replace.
func (s *Store) prepare(w Write, whole bool) (write ledger.Write, saved Saved) {
	saved.Owned = w.Owned
	if write.End = w.Done; w.Done {
		write.ID, write.Epoch, write.Serial, write.Seen = w.Owned.ID, w.Owned.Epoch, w.Owned.Serial, w.Owned.Seen
	} else {
		write.Call = ledger.CallOf(level.Trim(s.env.View.Level, w.Owned))
		for _, scope := range w.Machine.Uses() {
			write.Uses = append(write.Uses, string(scope))
		}
		write.Value, write.Absorbed = w.Machine.Encode(s.env.View.Level), w.Machine.Absorbed()
		switch confidential := w.Machine.Confidential(); {
		case s.env.View.Level < level.Five:
			write.Value, write.Audio = s.sealer.seal(write.ID, write.Value, confidential), s.sealer.seal(write.ID, write.Audio, confidential)
		case whole:
			saved.Version.parts = s.sealer.whole(&write.Call, confidential)
		default:
			saved.Version.parts, write.Patched = s.sealer.patch(&write.Call, w.Was.parts, confidential), true
		}
	}
	if w.Record != nil {
		write.Record = codec.Encode(level.Trim(s.env.View.Level, w.Record))
	}
	return write, saved
}

func (saved *Saved) complete(w Write, sent ledger.Write, serial ident.Serial, counts []int) {
	saved.Version.serial, saved.Owned.Serial = serial, serial
	if w.Count {
		saved.Counts = map[call.Scope]int{}
		for i, scope := range sent.Uses {
			saved.Counts[call.Scope(scope)] = counts[i]
		}
	}
}
