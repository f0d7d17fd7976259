// Package replica defines the replicated log under the ledger, as its two users see it: the state machine that each
// member runs, and the client through which nodes reach it. The log knows nothing of what its batches mean.
//
// Package replica/voter is one member's part in the log, replica/disk its files, replica/wire the connections and
// replica/client the client. Package store/member decides when a voter may start.
package replica

import (
	"context"
	"errors"
	"io"

	"stayline/internal/base/level"
)

// Index is a place in the log. Indexes rise, with gaps.
type Index uint64

// MaxBytes bounds a batch and a query, and MaxAnswer what is returned for one.
const (
	MaxBytes  = 8 << 20
	MaxAnswer = 256 << 20
)

// ErrTooLarge refuses a batch or a query of more than MaxBytes. It was not sent.
var ErrTooLarge = errors.New("the request is too large for the ledger")

// Machine is the state that the log replicates. Its methods are called one at a time, and must be quick.
type Machine interface {
	// Apply must depend on nothing but the state and the batch, of which it must copy what it keeps. It must know a batch that it has
	// applied before, change nothing, and return the same result for as long as the sender may wait for it.
	// A nil result says that it cannot read the batch, and stops the member: others may have applied it.
	Apply(index Index, batch []byte) (result []byte)
	// Vet returns the level that a member must know to read a batch. For one that this member cannot read it returns
	// the result, and the batch stays out of the log. It does not use the state, and may be called beside any method.
	Vet(batch []byte) (needs level.Level, refusal []byte)
	// Fork says that the history begins anew here: at the founding, and when an operator has forced one member to go
	// on alone. Other disks may hold other batches from this index on. No two forks have the same name.
	Fork(index Index, name string)
	// Read changes nothing. A nil answer to a Poll means that there is nothing to tell yet.
	Read(query []byte) (answer []byte)
	// Snapshot captures the state. The function that it returns is called once, while later batches are applied.
	Snapshot() (write func(io.Writer) error)
	// Restore replaces the state with a snapshot. That may be older: a member that restarts applies its log again.
	Restore(snapshot io.Reader) error
}

// Log is a node's access to the replicated Machine. Urgent requests go ahead of the rest, and are never held back.
type Log interface {
	// Propose never blocks. It sends the batch until it has Apply's result or ctx ends, and then calls done once,
	// from any goroutine; done must not block. Equally urgent batches under one ctx first apply in the order
	// proposed, and get their results in that order. A copy may apply again at any later time.
	//
	// A log that lags answers later, so the caller bounds how many batches it has in flight.
	Propose(ctx context.Context, batch []byte, urgent bool, done func(result []byte, err error))
	// Read is like Propose, but asks Machine.Read. The answer reflects every result that anyone had by then.
	Read(ctx context.Context, query []byte, urgent bool, done func(answer []byte, err error))
	// ReadNearby asks Machine.Read at the nearest member, which may be behind. It never blocks, tries once, and calls done
	// from any goroutine if it gets an answer. It keeps the query.
	ReadNearby(query []byte, done func(answer []byte))
	// Poll returns the first answer of Machine.Read that is not nil, from any member that is in touch with a leader.
	// That member may be behind the one that answered last, so the query says how far the caller has come.
	Poll(ctx context.Context, query []byte) (answer []byte, err error)
}

// Local is a member's own copy of the Machine, for the archive beside it.
type Local interface {
	// Inspect calls look between two calls of the Machine's methods. It returns a channel that is closed once more has been applied.
	Inspect(look func(applied Index)) (more <-chan struct{})
}
