package part

import (
	"errors"
	"maps"
	"math"

	"stayline/internal/store"
)

// Root writes the keys that the view mirrors: servers and addresses. Calls are stored through package callstore.
type Root struct {
	env     *Env
	session store.Session
	// writing has, for each key of the view that is being written, the revision from which the view shows the outcome.
	writing map[string]store.Revision
}

// NewRoot returns the Root of an incarnation.
func NewRoot(env *Env, session store.Session) *Root {
	return &Root{env: env, session: session, writing: map[string]store.Revision{}}
}

// Submit runs done on the loop. It does not once the session has ended, since the incarnation ends with it.
func (r *Root) Submit(txn store.Txn, done func(store.Result)) {
	r.session.Submit(txn, func(result store.Result) {
		switch {
		case sessionEnded(result.Err):
		case txn.Urgent:
			r.env.Loop.Hurry(func() { done(result) })
		default:
			r.env.Loop.Post(func() { done(result) })
		}
	})
}

// Write submits a change to one of the view's keys, unless the view has yet to show the outcome of an earlier one.
// Reconcile tries again if it must.
func (r *Root) Write(txn store.Txn) { r.WriteThen(txn, func(store.Result) {}) }

// Writes reports whether the view has yet to show the outcome of a write to the key.
func (r *Root) Writes(key string) bool { return r.writing[key] > r.env.View.Rev }

// WriteThen is Write for a caller that needs the result.
func (r *Root) WriteThen(txn store.Txn, done func(store.Result)) {
	key, seen := txn.Then[0].Key, r.env.View.Rev
	if r.Writes(key) {
		return
	}
	r.writing[key] = math.MaxInt64
	r.Submit(txn, func(result store.Result) {
		if delete(r.writing, key); result.OK && result.Rev > r.env.View.Rev {
			r.writing[key] = result.Rev
		}
		done(result)
		if result.Err != nil || r.env.View.Rev != seen {
			r.env.Reconcile()
		}
	})
}

// ForgetShown forgets the writes whose outcome the view now shows.
func (r *Root) ForgetShown() {
	maps.DeleteFunc(r.writing, func(_ string, shown store.Revision) bool { return shown <= r.env.View.Rev })
}

func sessionEnded(err error) bool {
	return errors.Is(err, store.ErrFenced) || errors.Is(err, store.ErrClosed)
}
