package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"stayline/internal/base/ident"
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

// The log would refuse its batch, and the next one's number would show a gap, for which the writer is fenced.
func TestACommandThatIsTooLargeIsRefusedWithoutABatch(t *testing.T) {
	log := &farLog{}
	s := NewSession(t.Context(), SessionConfig{Log: log, Self: 1, Run: 1, Uptime: func() time.Duration { return 0 }})
	var refusal error
	Submit(s, Usual, &Save{Writes: []Write{{Record: make([]byte, replica.MaxBytes)}}}, func(_ Saved, err error) { refusal = err })
	Submit(s, Usual, &Fence{Server: 2}, func(Fenced, error) {})
	if !errors.Is(refusal, replica.ErrTooLarge) || log.batches != 1 {
		t.Errorf("it got %v, and %d batches were sent", refusal, log.batches)
	}
}

func TestNoFenceOfALostSiteWaitsForAnother(t *testing.T) {
	log := &farLog{}
	s := NewSession(t.Context(), SessionConfig{Log: log, Self: 1, Run: 1, Uptime: func() time.Duration { return 0 }})
	for lost := range ident.Incarnation(50) {
		Submit(s, Urgent, &Fence{Server: 2 + lost}, func(Fenced, error) {})
	}
	if log.batches != 50 {
		t.Errorf("%d of 50 have left", log.batches)
	}
}

func TestFullBatchesDoNotWaitForThoseOnTheirWayToAnotherSite(t *testing.T) {
	log := &farLog{}
	s := NewSession(t.Context(), SessionConfig{Log: log, Self: 1, Run: 1, Uptime: func() time.Duration { return 0 }})
	for range 2 * maxWhenFull {
		Submit(s, Usual, &Save{Writes: []Write{{Record: make([]byte, fullBatch)}}}, func(Saved, error) {})
	}
	if log.batches != maxWhenFull {
		t.Errorf("%d have left", log.batches)
	}
}
