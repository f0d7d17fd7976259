package ledger

import (
	"context"
	"testing"
	"time"

	"stayline/internal/store/replica"
)

// farLog never answers, and counts the batches that it is sent.
type farLog struct {
	replica.Log
	batches int
}

func (l *farLog) Propose(context.Context, []byte, bool, func([]byte, error)) { l.batches++ }

func TestACommandWaitsLittleForTheBatchesThatAreOnTheirWayToAnotherSite(t *testing.T) {
	const commit, every, most = 140 * time.Millisecond, time.Millisecond, 25 * time.Millisecond
	var now, sentAt time.Duration
	log := &farLog{}
	s := NewSession(t.Context(), SessionConfig{Log: log, Self: 1, Run: 1, Uptime: func() time.Duration { return now }})
	for ; now < commit; now += every {
		before := log.batches
		if Submit(s, Usual, &Fence{Server: 2}, func(Fenced, error) {}); log.batches > before {
			sentAt = now
		}
		if now-sentAt > most || log.batches > maxInFlight {
			t.Fatalf("after %v, %d batches are in flight, and the last left at %v", now, log.batches, sentAt)
		}
	}
}
