package archive

import (
	"context"
	"math"
	"strings"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/records"
	"stayline/internal/store"
)

const (
	expireEvery = 2 * time.Second
	expireBatch = 2000

	refusedPage = 100
	// restPerRefused bounds what the root store is asked for while many records are set aside.
	restPerRefused = 10 * time.Millisecond
)

// expire deletes the records that are past the retention and that every sink has taken.
func (a *Archive) expire(ctx context.Context) error {
	db := a.db.Load()
	held := db.held.Load()
	if held == nil || db.damage.Load() != nil || a.config.KnowsDate != nil && !a.config.KnowsDate() {
		return nil
	}
	retention := a.config.Retention(ctx)
	if retention == 0 {
		return nil
	}
	below := ident.Serial(math.MaxInt64)
	for _, sink := range a.config.Sinks {
		current, _, err := a.readProgress(ctx, sink, held.Fork)
		if err != nil {
			return err
		}
		below = min(below, current.Delivered.Serial)
	}
	// A record is set aside before the sink's place moves past it, so these are read second.
	refused, err := a.refused(ctx)
	if err != nil {
		return err
	}
	defer clock.Pause(ctx, time.Duration(len(refused))*restPerRefused)
	for {
		deleted, err := db.expire(ctx, clock.Now().Add(-retention), below, refused, expireBatch)
		if deleted < expireBatch || !clock.Pause(ctx, briefPause) {
			return err
		}
	}
}

// refused lists the records that a sink has passed without taking them.
func (a *Archive) refused(ctx context.Context) (ids []ident.CallID, _ error) {
	query := store.Query{Key: records.RefusedPrefix, Prefix: true, Limit: refusedPage}
	for {
		result, err := a.client.Do(ctx, store.Txn{Reads: []store.Query{query}})
		if err != nil {
			return nil, err
		}
		for _, entry := range result.Pages[0].Entries {
			ids, query.After = append(ids, ident.CallID(strings.TrimPrefix(entry.Key, records.RefusedPrefix))), entry.Key
		}
		if !result.Pages[0].More {
			return ids, nil
		}
	}
}
