package keeper

import "context"

// A founder's old image, or members that a force has left behind, cannot tell from their disks that the cluster has gone on
// without them. The bucket can tell them, and it has the only copy of what they would delete.

// foundersVersion is that of the first list of members, which no other can be behind.
const foundersVersion = 1

// outranked reports whether the bucket has been used under a later list of members than this leader's. If not, it marks the bucket with that.
func (m *mover) outranked(ctx context.Context, own uint64) (bool, error) {
	marked, err := m.bucket().Mark(ctx)
	if err == nil && own > max(marked, foundersVersion) {
		err = m.bucket().SetMark(ctx, own)
	}
	return marked > own, err
}
