// Package callstore is a server's one door to what is stored for each call: it admits, saves and ends calls, claims
// them, finds their owners and lists a lost server's. No other part knows how any of that is stored.
//
// Every method is called on the loop and runs its callback there, later. None runs once the incarnation is fenced.
package callstore

import (
	"fmt"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// HeartbeatEvery is how often a server stores that it is alive.
const HeartbeatEvery = time.Second

// Store is one incarnation's door.
type Store struct {
	env        *part.Env
	congestion congestion
}

// New returns the door of an incarnation.
func New(env *part.Env) *Store { return &Store{env: env} }

// Version is what a call's last save or claim left in the store. The next save succeeds only if that is still there.
// It is zero until the call is admitted.
type Version struct {
	rev  store.Revision
	key  string   // Of the ownership record.
	uses []string // The keys of its uses.
}

// Admitted reports whether the call has been stored.
func (v Version) Admitted() bool { return v.rev != 0 }

// Congested reports whether the store has more work than it can do.
func (s *Store) Congested() bool { return s.congestion.congested(s.env.Now()) }

// Heartbeat stores when this server was last known to work. That bounds the end of calls that nobody saw end.
func (s *Store) Heartbeat(alive time.Time, done func()) {
	txn := store.Txn{Then: []store.Op{{Key: heartbeatKey(s.env.Self), Value: codec.Encode(alive)}}, Urgent: true}
	s.env.Root.Submit(txn, func(store.Result) { done() })
}

// Forget returns the write that deletes what is left of a lost server once it has no calls.
func Forget(inc ident.Incarnation) store.Op { return store.Op{Key: heartbeatKey(inc), Delete: true} }

func heartbeatKey(inc ident.Incarnation) string { return fmt.Sprintf("alive/%016x", uint64(inc)) }

// Fence makes the store refuse the server's writes.
func (s *Store) Fence(server cluster.Server) { s.env.Root.Write(cluster.Fence(server)) }

// FenceUnchanged is Fence if server.LastWrite is still the server's last write, so that a list from before the fence
// holds after it. If the server has written since, and nobody has fenced it, it calls changed.
func (s *Store) FenceUnchanged(server cluster.Server, changed func()) {
	txn, writer := cluster.Fence(server), store.WriterKey(server.Incarnation)
	txn.If, txn.Reads = append(txn.If, store.Cond{Key: writer, Rev: server.LastWrite}), []store.Query{{Key: writer}}
	s.env.Root.WriteThen(txn, func(result store.Result) {
		if result.Err == nil && len(result.Pages[0].Entries) > 0 {
			changed()
		}
	})
}
