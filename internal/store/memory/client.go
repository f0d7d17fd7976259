package memory

import (
	"context"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
)

// Store is a Core behind a lock, as a store.Client that any number of nodes may share.
type Store struct {
	mu      sync.Mutex
	core    Core
	changed chan struct{} // Closed and replaced at each change.
}

// New returns an empty store.
func New() *Store { return &Store{changed: make(chan struct{})} }

// Do implements store.Client.
func (s *Store) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	result := store.Result{Err: ctx.Err()}
	if result.Err == nil {
		s.With(func(core *Core) { result = core.Apply(txn) })
	}
	return result, result.Err
}

// Advance lets time pass for the fleeting keys, which otherwise stay.
func (s *Store) Advance(d time.Duration) { s.With(func(core *Core) { core.Advance(d) }) }

// With calls f under the store's lock.
func (s *Store) With(f func(*Core)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.core.Rev()
	f(&s.core)
	if s.core.Rev() != before {
		close(s.changed)
		s.changed = make(chan struct{})
	}
}

// Session implements store.Client. Its Submit calls done before it returns.
func (s *Store) Session(ctx context.Context, writer ident.Incarnation) store.Session {
	return session{ctx: ctx, store: s, writer: writer}
}

type session struct {
	ctx    context.Context
	store  *Store
	writer ident.Incarnation
}

func (s session) Submit(txn store.Txn, done func(store.Result)) {
	result := store.Result{Err: store.ErrClosed}
	if s.ctx.Err() == nil {
		s.store.With(func(core *Core) { result = core.ApplyAs(s.writer, txn) })
	}
	done(result)
}

// Mirror implements store.Client.
func (s *Store) Mirror(ctx context.Context, prefix string, apply func(store.Revision, []store.Entry)) {
	var (
		rev     store.Revision
		entries []store.Entry
	)
	s.With(func(core *Core) { rev, entries = core.Rev(), core.List(prefix) })
	apply(rev, entries)
	for {
		if entries = s.wait(ctx, prefix, rev); entries == nil {
			return
		}
		rev = entries[len(entries)-1].Rev
		apply(rev, entries)
	}
}

// History implements store.Client.
func (s *Store) History(ctx context.Context, prefix string, from store.Revision, each func(store.Entry) error) error {
	after := from - 1
	if from == 0 {
		s.With(func(core *Core) { after = core.Rev() })
	}
	for ctx.Err() == nil {
		for _, entry := range s.wait(ctx, prefix, after) {
			if err := each(entry); err != nil {
				return err
			}
			after = entry.Rev
		}
	}
	return ctx.Err()
}

// wait returns the next changes, or nil once ctx has ended.
func (s *Store) wait(ctx context.Context, prefix string, after store.Revision) []store.Entry {
	for ctx.Err() == nil {
		s.mu.Lock()
		changes, changed := s.core.Changes(prefix, after), s.changed
		s.mu.Unlock()
		if changes != nil {
			return changes
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return nil
}
