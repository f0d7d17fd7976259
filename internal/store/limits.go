package store

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The limits of one transaction.
const (
	MaxOps   = 8192    // Conditions, writes and reads together.
	MaxBytes = 4 << 20 // Keys and values together.
)

// FleetingLife is the least time for which a fleeting key stays.
const FleetingLife = 64 * time.Second

// ErrInvalid refuses a transaction that no retry can help.
var ErrInvalid = errors.New("invalid store transaction")

// Size returns what the transaction counts against MaxOps and MaxBytes.
func (t Txn) Size() (ops, bytes int) {
	for _, cond := range t.If {
		bytes += len(cond.Key)
	}
	for _, op := range t.Then {
		bytes += len(op.Key) + len(op.Value)
	}
	for _, query := range t.Reads {
		bytes += len(query.Key) + len(query.After)
	}
	return len(t.If) + len(t.Then) + len(t.Reads), bytes
}

// Check returns an ErrInvalid if the transaction is too large, names an empty key or writes one key twice.
func (t Txn) Check() error {
	if ops, bytes := t.Size(); ops > MaxOps || bytes > MaxBytes {
		return fmt.Errorf("%w: %d operations and %d bytes, but the limits are %d and %d", ErrInvalid, ops, bytes, MaxOps, MaxBytes)
	}
	if slices.ContainsFunc(t.If, func(c Cond) bool { return c.Key == "" }) ||
		slices.ContainsFunc(t.Reads, func(q Query) bool { return q.Key == "" && !q.Prefix }) {
		return fmt.Errorf("%w: an empty key", ErrInvalid)
	}
	written := make(map[string]bool, len(t.Then))
	for _, op := range t.Then {
		if op.Key == "" || written[op.Key] {
			return fmt.Errorf("%w: key %q is empty or written twice", ErrInvalid, op.Key)
		}
		written[op.Key] = true
	}
	return nil
}
