package member

import "context"

// CatchUpEntries is how far a member may be behind and need no snapshot.
const CatchUpEntries = catchUpEntries

// Campaign starts a pre-vote now, and reports whether the member runs.
func (m *Member) Campaign(ctx context.Context) bool {
	r := m.root.running()
	if r != nil {
		r.campaign(ctx)
	}
	return r != nil
}
