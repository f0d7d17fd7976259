// Package callstore is a server's one door to the ledger's calls: it admits, saves and ends calls, claims them, finds
// their owners and lists a lost server's. No other part knows how any of that is stored.
//
// Every method is called on the loop and runs its callback there, later. None runs once the incarnation is fenced.
package callstore

import (
	"errors"
	"math"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// HeartbeatEvery is how often a server stores that it is alive.
const HeartbeatEvery = time.Second

// Store is one incarnation's door.
type Store struct {
	env    *part.Env
	ledger *ledger.Session
	sealer sealer
}

// New returns the door of an incarnation.
func New(env *part.Env, session *ledger.Session, secret keys.Secret) *Store {
	return &Store{env: env, ledger: session, sealer: newSealer(secret)}
}

// Version is what a call's last save or claim left in the ledger. The next save succeeds only if that is still there.
// It is zero until the call is admitted.
type Version struct {
	serial ident.Serial
	parts  *parts // Nil if the next save is to be whole.
}

// Spooled is that of a write which the ledger has yet to answer. The spool that gave it out knows the true one.
var Spooled = Version{serial: math.MaxInt64}

// Admitted reports whether the call has been stored.
func (v Version) Admitted() bool { return v.serial != 0 }

// via passes an answer to the loop, unless the session has ended: the incarnation ends with it.
func via[A any](post func(func()), done func(A, error)) func(A, error) {
	return func(answer A, err error) {
		if !errors.Is(err, store.ErrFenced) && !errors.Is(err, store.ErrClosed) {
			post(func() { done(answer, err) })
		}
	}
}

// Heartbeat stores when this server was last known to work. That bounds the end of calls that nobody saw end.
// It is done once the root store has answered too, since a server that cannot reach it can inherit no address.
func (s *Store) Heartbeat(alive time.Time, done func()) {
	waiting := 2
	answered := func() {
		if waiting--; waiting == 0 {
			done()
		}
	}
	ledger.Submit(s.ledger, ledger.Urgent, &ledger.Alive{At: alive, Seen: s.env.View.Rev}, via(s.env.Loop.Hurry, func(ledger.Done, error) { answered() }))
	s.env.Root.Submit(store.Txn{Reads: []store.Query{{Key: store.WriterKey(s.env.Self)}}, Urgent: true}, func(store.Result) { answered() })
}

// FenceRoot makes the root store refuse the server's writes, and the grantors its renewals. It names the heirs of the
// server's addresses, unless the caller has.
func (s *Store) FenceRoot(server cluster.Server) {
	if server.Heirs == nil {
		server.Heirs = s.env.Plan.Heirs(server.Incarnation)
	}
	s.env.Root.Write(cluster.Fence(server))
}

// FenceLedger makes the ledger refuse the server's commands.
func (s *Store) FenceLedger(inc ident.Incarnation, done func(ledger.Fenced, error)) {
	ledger.Submit(s.ledger, ledger.Urgent, &ledger.Fence{Server: inc}, via(s.env.Loop.Hurry, done))
}
