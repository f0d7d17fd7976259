package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/trouble"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
)

// trimNeglect is how long members leave trimming to the root store's leader.
const trimNeglect = 2 * time.Second

// trimmer removes records from the ledger once a majority of members hold them.
type trimmer struct {
	*Archive
	trimmed ident.Serial
	tended  time.Time // When trimmed last moved, or nothing was pending.
}

const archiveFailing trouble.Kind = "archive_failing"

func (t *trimmer) collectAndTrim(ctx context.Context) error {
	db, now, err := t.collect(ctx)
	switch {
	case db == nil:
		return err
	case errors.Is(err, errFull):
		return errors.Join(err, db.waiting.keepUp(ctx, db, now))
	case err != nil:
		if t.config.Troubles != nil && ctx.Err() == nil {
			t.config.Troubles.Raise(archiveFailing, "call records cannot be added to its archive: "+err.Error())
		}
		return err
	}
	if now.Trimmed != t.trimmed || len(now.pending) == 0 {
		t.trimmed, t.tended = now.Trimmed, time.Now()
	}
	if len(now.pending) == 0 { // While it is quiet, so that a crash leaves little in the journal alone.
		return db.checkpoint(ctx)
	}
	leads := t.client.Members()[0] == t.client.Self()
	if !leads && time.Since(t.tended) < trimNeglect {
		return nil
	}
	return t.trim(ctx, now)
}

func (t *trimmer) trim(ctx context.Context, now local) error {
	root, err := readOverview(ctx, t.client)
	if err != nil {
		return err
	}
	safe := now.upTo(t.heldByMajority(ctx, now.Fork(), root.members, t.alive(root.members), inquiry{}))
	if len(safe) == 0 {
		return nil
	}
	last := safe[len(safe)-1].Serial
	released := holding{now.Fork(), max(last, root.releasedIn(now.Fork()))}
	result, err := t.client.Do(ctx, store.Txn{If: root.unchanged, Then: []store.Op{{Key: releasedKey, Value: codec.Encode(released)}}})
	if err != nil || !result.OK {
		return err // Another member was first.
	}
	_, err = ledger.Do(ctx, t.config.Ledger, &ledger.Trim{Fork: now.Fork(), UpTo: last})
	return err
}

// heldByMajority returns the serial up to which a majority of members hold every record, by the word of
// those asked. It is never taken from a log, where it would outlive a member's disk.
func (a *Archive) heldByMajority(ctx context.Context, fork string, members, asked []cluster.Member, question inquiry) ident.Serial {
	var serials []ident.Serial
	for _, held := range askHolding.Each(ctx, a.client.Probe(), asked, peerPatience, question) {
		if held.Fork == fork {
			serials = append(serials, held.Serial)
		}
	}
	slices.Sort(serials)
	if spare := len(serials) - store.Majority(len(members)); spare >= 0 {
		return serials[spare]
	}
	return 0
}
