package callstore

import (
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

// Read asks for notes or holds. The answer reflects every transaction whose result anyone had. It needs level 2.
func (s *Store) Read(query notes.Query, done func(notes.Page, error)) {
	ledger.Ask(s.ledger, ledger.Usual, new(ledger.FindNotes(query)), via(s.env.Loop.Post, func(found ledger.FoundNotes, err error) {
		done(notes.Page(found), err)
	}))
}

// txnsOf returns a transaction for each write and then their Notes, or none if no write has either.
func txnsOf(writes []Write) (txns []notes.Txn) {
	for i, w := range writes {
		if txns == nil && (w.Txn != nil || w.Notes != nil) {
			txns = make([]notes.Txn, len(writes))
		}
		if txns = append(txns, w.Notes...); w.Txn != nil {
			txns[i] = *w.Txn
		}
	}
	return txns
}

// dealResults takes those of txnsOf.
func dealResults(writes []Write, results []notes.Result, saves []Saved) {
	if len(results) == 0 {
		return
	}
	ofNotes := results[len(writes):]
	for i, w := range writes {
		for _, result := range ofNotes[:len(w.Notes)] {
			if !result.Done {
				saves[i].Unmet = append(saves[i].Unmet, result.Failed)
			}
		}
		saves[i].Result, ofNotes = results[i], ofNotes[len(w.Notes):]
	}
}

// submit sends a plain Save if there are no transactions, which every level takes.
func (s *Store) submit(command *ledger.Commit, done func(ledger.Committed, error)) {
	if command.Txns != nil {
		ledger.Submit(s.ledger, ledger.Usual, command, via(s.env.Loop.Post, done))
		return
	}
	ledger.Submit(s.ledger, ledger.Usual, &command.Save, via(s.env.Loop.Post, func(saved ledger.Saved, err error) {
		done(ledger.Committed{Saved: saved}, err)
	}))
}
