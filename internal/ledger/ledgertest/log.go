// Package ledgertest is a ledger in one process's memory, for tests.
package ledgertest

import (
	"context"
	"errors"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/store/replica"
)

// Log is a ledger behind a lock. It implements replica.Log and replica.Local, and answers before it returns.
type Log struct {
	State *ledger.State

	mu      sync.Mutex
	applied replica.Index
	more    chan struct{}
}

// Unopened returns a ledger that has just been founded.
func Unopened() *Log {
	l := &Log{State: ledger.New(), more: make(chan struct{})}
	l.State.Fork(0, "founding")
	return l
}

// New returns an empty ledger that is open.
func New() *Log {
	l := Unopened()
	_, _ = ledger.Do(context.Background(), l, &ledger.Open{}) // Nothing here can fail.
	_, _ = ledger.Do(context.Background(), l, &ledger.Raise{To: level.Highest})
	return l
}

// Session returns an incarnation's session, whose clock stands still.
func (l *Log) Session(ctx context.Context, self ident.Incarnation) *ledger.Session {
	return SessionOn(ctx, l, self)
}

// SessionOn is Session for any log.
func SessionOn(ctx context.Context, log replica.Log, self ident.Incarnation) *ledger.Session {
	return ledger.NewSession(ctx, ledger.SessionConfig{Log: log, Self: self, Run: 1, Uptime: func() time.Duration { return 0 }, OnFenced: func() {}})
}

// Propose implements replica.Log.
func (l *Log) Propose(ctx context.Context, batch []byte, _ bool, done func([]byte, error)) {
	done(l.locked(ctx, func() []byte {
		l.applied++
		close(l.more)
		l.more = make(chan struct{})
		return l.State.Apply(l.applied, batch)
	}))
}

// Read implements replica.Log.
func (l *Log) Read(ctx context.Context, query []byte, _ bool, done func([]byte, error)) {
	done(l.locked(ctx, func() []byte { return l.State.Read(query) }))
}

// ReadNearby implements replica.Log.
func (l *Log) ReadNearby(query []byte, done func([]byte)) {
	l.Read(context.Background(), query, false, func(answer []byte, _ error) { done(answer) })
}

// Poll implements replica.Log.
func (*Log) Poll(context.Context, []byte) ([]byte, error) { return nil, errors.ErrUnsupported }

// Inspect implements replica.Local.
func (l *Log) Inspect(look func(replica.Index)) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	look(l.applied)
	return l.more
}

func (l *Log) locked(ctx context.Context, f func() []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return f(), nil
}

// Submit applies a command through a session of a Log, and returns its answer.
func Submit[A any](s *ledger.Session, command ledger.Command[A]) (answer A, err error) {
	ledger.Submit(s, ledger.Usual, command, func(a A, failure error) { answer, err = a, failure })
	return answer, err
}
