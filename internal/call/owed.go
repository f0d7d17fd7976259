package call

import (
	"cmp"
	"slices"

	"stayline/internal/call/leg"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
)

// owedNumbers is apart from those of scripts, and of their releases.
const owedNumbers = 1 << 30

// owe has some puts and counts written once, with the step's save. They have no conditions, so nobody needs their result.
func (s *step) owe(txn notes.Txn) {
	before := cmp.Or(s.Owed, &notes.Txn{})
	s.Owed = &notes.Txn{Put: slices.Concat(before.Put, txn.Put), Add: slices.Concat(before.Add, txn.Add)}
	s.Note(leg.Scripted)
}

// payOwed waits for the result of any other transaction, since that may fail, and an heir may have to repeat it.
func (s *step) payOwed() {
	if s.Owed == nil || s.out.Txn != nil || s.Script != nil && s.Script.Doing() == script.Commits {
		return
	}
	s.Paid++
	s.Owed.Number = owedNumbers | s.Paid
	s.out.Txn, s.Owed = s.Owed, nil
	s.Note(leg.Scripted)
}
