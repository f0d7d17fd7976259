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

// txnsOf returns a transaction for each write, or none if no write has one.
func txnsOf(writes []Write) (txns []notes.Txn) {
	for i, w := range writes {
		if w.Txn == nil {
			continue
		}
		if txns == nil {
			txns = make([]notes.Txn, len(writes))
		}
		txns[i] = *w.Txn
	}
	return txns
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
