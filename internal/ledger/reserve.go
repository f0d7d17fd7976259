package ledger

import (
	"context"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/store/replica"
)

const (
	// ordinaryBytes of records may wait before only emergency calls are admitted. A member takes up to four times as much
	// memory while it loads a snapshot, and the smallest that the manual advises has 2 GB.
	ordinaryBytes = 384 << 20
	reservePoll   = 500 * time.Millisecond
)

// Reserve tells a server when to stop admitting ordinary calls, so that the ledger's own limit, which cannot tell one
// call from another, refuses no emergency call. It is safe for concurrent use.
type Reserve struct{ reached atomic.Bool }

// Reached reports whether the records that wait for the archives have left only the reserve.
func (r *Reserve) Reached() bool { return r.reached.Load() }

// Watch follows the ledger until ctx ends.
func (r *Reserve) Watch(ctx context.Context, log replica.Log) {
	for pause := time.Duration(0); clock.Pause(ctx, pause); pause = reservePoll {
		backlog, _ := Get(ctx, log, &GetBacklog{}) // Without an answer, only the ledger's limit holds.
		r.reached.Store(backlog.Bytes > ordinaryBytes)
	}
}

// GetBacklog asks for the size of the records that wait for the archives.
type GetBacklog struct{}

func (*GetBacklog) code(*coder) {}

// Backlog answers GetBacklog.
type Backlog struct{ Bytes int }

func (b *Backlog) code(c *coder) { number(c, &b.Bytes) }

func (*GetBacklog) answer(s *State) Backlog { return Backlog{s.records.bytes} }
