package server

import (
	"errors"
	"math"

	"stayline/internal/store"
)

// submit runs done on the loop. It does not once the session has ended, since the incarnation ends with it.
func (s *Server) submit(txn store.Txn, done func(store.Result)) {
	s.cfg.Store.Submit(txn, func(result store.Result) {
		if !sessionEnded(result.Err) {
			s.cfg.Loop.Post(func() { done(result) })
		}
	})
}

// write submits a change to one of the view's keys, unless the view has yet to show the outcome of an earlier one.
// reconcile tries again if it must.
func (s *Server) write(txn store.Txn) { s.writeThen(txn, func(store.Result) {}) }

// writes reports whether the view has yet to show the outcome of a write to the key.
func (s *Server) writes(key string) bool { return s.writing[key] > s.view.Rev }

func (s *Server) writeThen(txn store.Txn, done func(store.Result)) {
	key, seen := txn.Then[0].Key, s.view.Rev
	if s.writes(key) {
		return
	}
	s.writing[key] = math.MaxInt64
	s.submit(txn, func(result store.Result) {
		if delete(s.writing, key); result.OK && result.Rev > s.view.Rev {
			s.writing[key] = result.Rev
		}
		done(result)
		if result.Err != nil || s.view.Rev != seen {
			s.reconcile()
		}
	})
}

func sessionEnded(err error) bool {
	return errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrClosed)
}
