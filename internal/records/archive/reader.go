package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/ledger"
	"stayline/internal/records"
	"stayline/internal/store/etcd"
	"stayline/internal/store/replica"
)

const (
	askNextAfter = 300 * time.Millisecond
	listPatience = 15 * time.Second
)

// Reader implements records.Reader. A member answers only after it has collected everything up to the moment
// of the query, so any one member's answer is complete.
type Reader struct {
	client *etcd.Client
	ledger replica.Log
}

// NewReader returns a reader for any node.
func NewReader(client *etcd.Client, log replica.Log) Reader { return Reader{client, log} }

// List implements records.Reader.
func (r Reader) List(ctx context.Context, query records.Query) (records.Page, error) {
	packed, err := r.ListPacked(ctx, query)
	if err != nil {
		return records.Page{}, err
	}
	all, err := records.Unpack(packed.Records)
	return records.Page{Records: all, Next: packed.Next}, err
}

// ListPacked implements records.Reader.
func (r Reader) ListPacked(ctx context.Context, query records.Query) (records.Packed, error) {
	if _, _, err := selection(query, false); err != nil {
		return records.Packed{}, err
	}
	type answer struct {
		page records.Packed
		err  error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	members := r.client.Members()
	answers := make(chan answer, len(members))
	var failures []error
	for asked := 0; len(failures) < len(members); asked++ {
		if asked < len(members) {
			member := members[asked]
			calls.Go(func() {
				page, err := askList.Call(ctx, r.client.Probe(), member.Endpoint, query)
				answers <- answer{page, err}
			})
		}
		select {
		case <-time.After(askNextAfter):
		case a := <-answers:
			if a.err == nil {
				return a.page, nil
			}
			failures = append(failures, a.err)
		}
	}
	return records.Packed{}, fmt.Errorf("no member can give every call record: %w", errors.Join(failures...))
}

// CompleteUntil implements records.Reader. A call whose ends vanished is given the time of its last audio, which
// can be any time after its start. So the oldest call without a record sets the bound.
func (r Reader) CompleteUntil(ctx context.Context) (time.Time, error) {
	until := clock.Now().Add(-ledger.AdmissionSlack)
	oldest, err := ledger.OnceOpen(ctx, func() (ledger.Oldest, error) { return ledger.Get(ctx, r.ledger, &ledger.FindOldest{}) })
	if err != nil {
		return time.Time{}, err
	}
	if !oldest.Since.IsZero() && oldest.Since.Before(until) {
		until = oldest.Since
	}
	return until, nil
}
