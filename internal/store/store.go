// Package store defines the replicated store as the rest of the program sees it: keys, conditional
// writes and mirrors. Package store/etcd implements it, and is the only one that talks to etcd.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
)

// Revision orders all changes of the store.
type Revision int64

// Entry is a key with its value and the revision of its last change.
type Entry struct {
	Key     string
	Value   []byte
	Rev     Revision
	Deleted bool // Only in a Mirror's or History's changes.
}

// Cond holds when the key was last changed at Rev. Rev 0 means that the key does not exist.
type Cond struct {
	Key string
	Rev Revision
}

// Op puts or deletes one key. A transaction names a key in at most one Op.
type Op struct {
	Key    string
	Value  []byte
	Delete bool
	// Fleeting keys delete themselves after at least 64 s, unless they are written again.
	Fleeting bool
}

// Query selects one key, or the keys that start with a prefix, in key order.
type Query struct {
	Key       string
	Prefix    bool
	After     string // With Prefix: only keys above this one.
	Limit     int    // With Prefix: 0 means all.
	CountOnly bool
}

// Page answers one Query.
type Page struct {
	Entries []Entry
	Count   int // With CountOnly.
	More    bool
}

// Txn applies Then if every condition holds. Reads are answered in either case, and see Then's changes.
type Txn struct {
	If    []Cond
	Then  []Op
	Reads []Query
	// Urgent work (fences and takeovers) goes ahead of the rest, and is never refused with ErrBusy.
	Urgent bool
	// AtLeast, in a Txn with only Reads, lets any member answer that has reached this revision. That needs no
	// majority and no disk.
	AtLeast Revision
}

// Result is a transaction's outcome.
type Result struct {
	OK    bool     // The conditions held.
	Rev   Revision // The revision of the keys that it put; for a read, the one that it saw.
	Pages []Page   // One for each of Reads.
	Err   error
}

// The errors of a Session.
var (
	ErrFenced = errors.New("the incarnation is fenced")
	ErrClosed = errors.New("the store session is closed")
	ErrBusy   = errors.New("too many store requests wait") // The transaction was not sent.
)

// Session is one incarnation's access to the store.
type Session interface {
	// Submit never blocks. It retries through timeouts and elections, applies the transaction at most once,
	// and calls done once, from any goroutine, with the true outcome; done must not block. Writes that touch
	// the same key and are equally urgent apply in the order submitted. No write applies after WriterKey is
	// deleted. A Txn with only Reads is a linearizable read, and writes nothing.
	Submit(txn Txn, done func(Result))
}

// Client is a node's access to the store, outside any incarnation.
type Client interface {
	// Do retries until ctx ends. A write applies at most once and its outcome is the true one, unless the store
	// stays out of reach for longer than FleetingLife.
	Do(ctx context.Context, txn Txn) (Result, error)
	// Session serves the incarnation until ctx ends. Its WriterKey must exist, with an empty value.
	Session(ctx context.Context, writer ident.Incarnation) Session
	// Mirror calls apply, from one goroutine until ctx ends, with every entry under prefix and then with each
	// change in order. It keeps up when a member is dead or frozen. After a gap it reports the difference.
	// The first call reflects every write acknowledged before Mirror was called.
	Mirror(ctx context.Context, prefix string, apply func(rev Revision, changes []Entry))
	// History calls each with every change under prefix from a revision on, until ctx ends or each fails.
	// From 0 means from now. It fails if that revision has been compacted.
	History(ctx context.Context, prefix string, from Revision, each func(Entry) error) error
}

// ForkPrefix has a key for each time that the store's history began anew: at its founding, when an operator forced
// one member to go on alone, and when call records were on no member's disk.
const ForkPrefix = "fork/"

// Fork begins a history that shares the one before up to a revision, which is its key's value.
func Fork(shared Revision) Op { return Op{Key: ForkPrefix + rand.Text(), Value: codec.Encode(shared)} }

// WriterKey counts an incarnation's batches of ordinary writes. Deleting it fences the incarnation.
func WriterKey(writer ident.Incarnation) string { return fmt.Sprintf("writer/%016x", uint64(writer)) }

// Majority returns how many of a number of members are more than half.
func Majority(of int) int { return of/2 + 1 }
