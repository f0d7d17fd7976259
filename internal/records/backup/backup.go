package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"stayline/internal/operation/admin/api"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/records/billing"
)

const (
	restoreBatch  = 10_000
	progressEvery = 100_000
)

// Summary says what a backup holds.
type Summary struct {
	Tenants, Records int
	// CompleteUntil is the time before which every call that ended is among the records.
	CompleteUntil time.Time
}

// Save writes a backup of a running cluster. It calls progress now and then with the number of records so far.
func Save(ctx context.Context, client *api.Client, path string, progress func(records int)) (Summary, error) {
	identity, err := identify(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	complete, err := api.Fetch[api.Completeness](ctx, client, api.Request{Path: "/v1/records/complete"})
	if err != nil {
		return Summary{}, err
	}
	provisioning, err := api.Fetch[directory.File](ctx, client, api.Request{Path: "/v1/export/complete"})
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{Tenants: len(provisioning.Tenants), CompleteUntil: complete.Until}
	err = write(path, header{format, identity, complete.Until, provisioning}, func(yield func(records.Record, error) bool) {
		for record, err := range client.EachRecord(ctx, billing.Period{Zone: time.UTC}, nil) {
			if !yield(record, err) {
				return
			}
			summary.count(progress)
		}
	})
	return summary, err
}

func (s *Summary) count(progress func(records int)) {
	if s.Records++; s.Records%progressEvery == 0 {
		progress(s.Records)
	}
}

func identify(ctx context.Context, client *api.Client) (string, error) {
	identity, err := api.Fetch[api.Identity](ctx, client, api.Request{Path: "/v1/identity"})
	return identity.ID, err
}

// Restore checks the whole file, and then loads it into a cluster that has no other provisioning. With
// recordsOnly it adds just the records, to any cluster. A restore that was interrupted can be run again.
func Restore(ctx context.Context, client *api.Client, path string, recordsOnly bool, progress func(records int)) (Summary, error) {
	head, err := read(path, func(records.Record) error { return ctx.Err() })
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{CompleteUntil: head.CompleteUntil}
	if !recordsOnly {
		if err := restoreProvisioning(ctx, client, head); err != nil {
			return summary, err
		}
		summary.Tenants = len(head.Provisioning.Tenants)
	}
	batch := make([]records.Record, 0, restoreBatch)
	flush := func() error {
		err := client.Do(ctx, api.Request{Method: http.MethodPost, Path: "/v1/records", Body: batch}, nil)
		batch = batch[:0]
		return err
	}
	_, err = read(path, func(record records.Record) error {
		summary.count(progress)
		if batch = append(batch, record); len(batch) < restoreBatch {
			return nil
		}
		return flush()
	})
	if err != nil {
		return summary, err
	}
	return summary, flush()
}

func restoreProvisioning(ctx context.Context, client *api.Client, head header) error {
	identity, err := identify(ctx, client)
	if err != nil {
		return err
	}
	// A new store counts incarnations and epochs from 1 again. Only new keys keep what the old cluster's
	// servers, packets, nonces and tokens say from passing for current.
	if identity == head.Cluster {
		return errors.New("nothing was restored: this cluster has the secret of the one that was backed up; " +
			"make a new cluster with `stayline init`, or add just the records with --records-only")
	}
	change := directory.Change{File: head.Provisioning, Prune: true}
	planned, err := client.ChangeWith(ctx, change, true, func(string) {})
	if err != nil {
		return err
	}
	if others := planned.Updated + planned.Deleted; others > 0 {
		return fmt.Errorf("nothing was restored: the cluster is not empty, and %d of its things would be changed or deleted", others)
	}
	change.Prune = false
	_, err = client.Change(ctx, change)
	return err
}
