package archive

import (
	"context"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	trimBatch = 256
	// trimNeglect is how long members leave trimming to the store's leader.
	trimNeglect = 2 * time.Second
)

// trimmer removes records from the store once a majority of members hold them.
type trimmer struct {
	*Archive
	trimmed store.Revision
	tended  time.Time // When trimmed last moved, or nothing was pending.
}

// collectAndTrim goes on while a restore waits for it.
func (t *trimmer) collectAndTrim(ctx context.Context) error {
	for {
		now, err := t.collect(ctx)
		if err != nil {
			return err
		}
		restoring := slices.ContainsFunc(now.pending.Entries, isBundle)
		if err := t.trim(ctx, now); err != nil || !restoring || !clock.Pause(ctx, briefPause) {
			return err
		}
	}
}

func (t *trimmer) trim(ctx context.Context, now ledger) error {
	if now.trimmed != t.trimmed || len(now.pending.Entries) == 0 {
		t.trimmed, t.tended = now.trimmed, time.Now()
	}
	leads := t.client.Members()[0] == t.client.Self()
	if len(now.pending.Entries) == 0 || !leads && time.Since(t.tended) < trimNeglect {
		return nil
	}
	held := t.heldByMajority(ctx, now, now.members, t.alive(now.members))
	safe := slices.DeleteFunc(now.pending.Entries, func(e store.Entry) bool { return e.Rev > held })
	if len(safe) == 0 && len(now.pending.Entries) > pendingPage {
		clock.Pause(ctx, trimNeglect) // Reading a backlog again and again would only load the store.
	}
	for batch := range slices.Chunk(safe, trimBatch) {
		now.trimmed = max(now.trimmed, batch[len(batch)-1].Rev)
		txn := store.Txn{If: slices.Clone(now.unchanged), Then: []store.Op{{Key: trimmedKey, Value: codec.Encode(now.trimmed)}}}
		for _, entry := range batch {
			txn.If = append(txn.If, store.Cond{Key: entry.Key, Rev: entry.Rev})
			txn.Then = append(txn.Then, store.Op{Key: entry.Key, Delete: true})
		}
		result, err := t.client.Do(ctx, txn)
		if err != nil || !result.OK {
			return err // Another member was first.
		}
		now.unchanged[1].Rev = result.Rev
	}
	return nil
}

// heldByMajority returns the revision up to which a majority of members hold every record, by the word of
// those asked. It is never taken from the store, where it would outlive a member's disk.
func (a *Archive) heldByMajority(ctx context.Context, now ledger, members, asked []cluster.Member) store.Revision {
	var revs []store.Revision
	for _, held := range askHolding.Each(ctx, a.client.Probe(), asked, peerPatience, struct{}{}) {
		if held.Fork == now.fork() {
			revs = append(revs, held.Rev)
		}
	}
	slices.Sort(revs)
	if spare := len(revs) - store.Majority(len(members)); spare >= 0 {
		return revs[spare]
	}
	return 0
}
