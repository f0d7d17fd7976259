package records

import (
	"slices"
	"time"
)

// After a force, one call may have ended in two histories of the ledger.

// precision is that of a bill without doubt.
const precision = time.Second

// Estimated reports whether nobody saw the call end.
func (r *Record) Estimated() bool { return r.Cause == "vanished" || r.Cause == "server_lost" }

// Supersedes reports whether a record knows more of its call than another. Often neither does.
func (r *Record) Supersedes(other *Record) bool {
	switch {
	case len(r.Owners) == 0 || len(other.Owners) == 0 || other.outlives(r):
		return false
	case r.outlives(other):
		return true
	case r.Estimated() != other.Estimated():
		return other.Estimated()
	case r.Estimated():
		return r.DoubtMS+precision.Milliseconds() < other.DoubtMS
	}
	return r.lastOwned().Before(other.lastOwned()) // The later owner took over a call that had ended.
}

func (r *Record) lastOwned() time.Time { return r.Owners[len(r.Owners)-1].Since }

// outlives reports whether the call went on after another record's end, which so was never confirmed.
func (r *Record) outlives(other *Record) bool {
	switch {
	case r.BillableMS <= precision.Milliseconds():
		return false
	case other.AnsweredAt == nil:
		return true
	case r.Estimated() && !other.Estimated(): // Some ends answer for a dialog that they have left.
		return false
	}
	return r.EndedAt.Sub(other.EndedAt) > precision && slices.ContainsFunc(r.Owners, func(o Owner) bool {
		return o.Since.After(other.lastOwned()) && r.EndedAt.Sub(o.Since) > precision
	})
}
