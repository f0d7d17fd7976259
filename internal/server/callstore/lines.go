package callstore

import (
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
)

// These are for queues, and need level 2.

// orNil passes an answer to the loop, or nil in place of a failure.
func orNil[A any](s *Store, done func(*A)) func(A, error) {
	return via(s.env.Loop.Post, func(answer A, err error) {
		if err != nil {
			done(nil)
			return
		}
		done(&answer)
	})
}

// ListWaiting finds the tenants that have callers in queues.
func (s *Store) ListWaiting(done func(*ledger.Waiting)) {
	ledger.Ask(s.ledger, ledger.Usual, &ledger.ListWaiting{}, orNil(s, done))
}

// Survey reads one tenant's lines and agents.
func (s *Store) Survey(survey *ledger.Survey, done func(*ledger.Surveyed)) {
	ledger.Ask(s.ledger, ledger.Usual, survey, orNil(s, done))
}

// Count counts the notes of a span.
func (s *Store) Count(span notes.Span, done func(int, error)) {
	ledger.Ask(s.ledger, ledger.Usual, &ledger.Tally{Spans: []notes.Span{span}}, via(s.env.Loop.Post, func(found ledger.Tallied, err error) {
		if err != nil {
			done(0, err)
			return
		}
		done(found.Counts[0], nil)
	}))
}

// Transact tries a transaction that belongs to no call.
func (s *Store) Transact(txn notes.Txn) {
	s.submit(&ledger.Commit{Txns: []notes.Txn{txn}}, func(ledger.Committed, error) {})
}
