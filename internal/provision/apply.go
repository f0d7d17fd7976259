package provision

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/provision/directory"
	"stayline/internal/provision/directory/table"
	"stayline/internal/store"
)

// Outcome is what a change did, and the first version that has it.
type Outcome struct {
	Version Version
	Diff    directory.Diff
}

// Options adjust Apply.
type Options struct {
	// Request, if set, keeps a copy of the change that was given up at one node from following the copy that another took.
	Request RequestID
	DryRun  bool
	// Allow, if set, may refuse the change, given the version to which it would apply.
	Allow func(*directory.Snapshot) error
	// Confirm, if set, may refuse it for what it would do to that version.
	Confirm func(directory.Diff) error
	// Prepare, if set, is called with that version once the change is accepted, and before it is stored.
	Prepare func(*directory.Snapshot) error
	// Progress, if set, is told how many of the change's chunks are stored.
	Progress func(done, total int)

	reseal bool // Every chunk is written anew.
}

// Apply makes a change. If the change itself is wrong, the error is directory.Problems.
func (p *Provisioning) Apply(ctx context.Context, change directory.Change, options Options) (Outcome, error) {
	select {
	case p.writing <- struct{}{}:
		defer func() { <-p.writing }()
	case <-ctx.Done():
		return Outcome{}, ctx.Err()
	}
	if !options.DryRun {
		if err := p.giveWay(ctx); err != nil {
			return Outcome{}, err
		}
	}
	outcome, err := p.attempt(ctx, change, options)
	if !errors.Is(err, errOvertaken) {
		return outcome, err
	}
	release, err := p.takePrecedence(ctx)
	if err != nil {
		return Outcome{}, err
	}
	defer release()
	for {
		if outcome, err := p.attempt(ctx, change, options); !errors.Is(err, errOvertaken) {
			return outcome, err
		}
	}
}

var errOvertaken = errors.New("another change, or another copy of this one, came first")

func (p *Provisioning) attempt(ctx context.Context, change directory.Change, options Options) (Outcome, error) {
	decided, err := p.receiptOf(ctx, options.Request)
	if err != nil {
		return Outcome{}, err
	}
	base, err := p.refresh(ctx)
	if err != nil {
		return Outcome{}, err
	}
	if decided != nil && !decided.Refused {
		return decided.outcome(), nil
	}
	if options.Allow != nil {
		if err := options.Allow(base.snapshot); err != nil {
			return Outcome{}, err
		}
	}
	change.Abandoned = ctx.Err
	next, diff, refusal := base.snapshot.With(change)
	if err := ctx.Err(); err != nil {
		return Outcome{}, err
	}
	if refusal == nil && options.Confirm != nil {
		if err := options.Confirm(diff); err != nil {
			return Outcome{}, err
		}
	}
	outcome := Outcome{base.Version, diff}
	switch {
	case decided != nil && refusal == nil:
		return Outcome{}, errRefusedBefore
	case decided != nil || options.DryRun:
		return outcome, refusal
	case refusal == nil && !slices.Equal(next.Table(), base.snapshot.Table()):
		outcome.Version++
		err = p.write(ctx, base, next, receiptFor(outcome, nil), options)
	case options.Request != "":
		err = p.commit(ctx, options.Request.deciding(store.Txn{}, receiptFor(outcome, refusal)))
	default:
		return outcome, refusal
	}
	if err != nil {
		return Outcome{}, err
	}
	if err := p.sweep(ctx); err != nil {
		p.config.Log.Warn("old provisioning stays in the store until the next change", "error", err)
	}
	return outcome, refusal
}

func (p *Provisioning) commit(ctx context.Context, txn store.Txn) error {
	result, err := p.config.Store.Do(ctx, txn)
	if err == nil && !result.OK {
		return errOvertaken
	}
	return err
}

// write stores a new version. Each of its writes is conditional on the base's manifest,
// so a copy that arrives late cannot bring back a chunk that has been swept.
func (p *Provisioning) write(ctx context.Context, base *loaded, next *directory.Snapshot, r receipt, options Options) error {
	if options.Prepare != nil {
		if err := options.Prepare(base.snapshot); err != nil {
			return err
		}
	}
	change := rand.Uint64()
	m := manifest{Version: base.Version + 1, Recent: append([]uint64{change}, base.Recent[:min(len(base.Recent), recentChanges-1)]...)}
	replaced, fresh := map[*table.Chunk]chunkID{}, map[chunkID]*table.Chunk{}
	for i, chunk := range base.snapshot.Table() {
		replaced[chunk] = base.Chunks[i]
	}
	for _, chunk := range next.Table() {
		id, kept := replaced[chunk]
		if kept && !options.reseal {
			delete(replaced, chunk)
		} else {
			id = chunkID(rand.Uint64())
			fresh[id] = chunk
		}
		m.Chunks = append(m.Chunks, id)
	}
	if options.reseal || base.Sealed == p.sealer.name {
		m.Sealed = p.sealer.name
	}
	noteLitter := func(chunks []chunkID) store.Op {
		return store.Op{Key: fmt.Sprintf("%s%016x", litterPrefix, change), Value: codec.Encode(litter{m.Version, chunks})}
	}
	txn := store.Txn{If: []store.Cond{{Key: manifestKey, Rev: base.rev}}}
	if err := p.writeChunks(ctx, txn, fresh, noteLitter, options.Progress); err != nil {
		return err
	}
	txn.Then = []store.Op{{Key: manifestKey, Value: codec.Encode(m)}, noteLitter(slices.Collect(maps.Values(replaced)))}
	txn.Reads = []store.Query{{Key: manifestKey}}
	result, err := p.config.Store.Do(ctx, options.Request.deciding(txn, r))
	if err != nil {
		return err
	}
	stored, err := decodeManifest(result.Pages[0].Entries)
	if err == nil && len(stored.Recent) > 0 && stored.Recent[0] == change {
		p.install(stored, next)
	}
	if err == nil && !result.OK && !slices.Contains(stored.Recent, change) {
		return errOvertaken
	}
	return err
}

// writeChunks stores chunks under the conditions of txn. The first request lists them all as litter, so it goes alone.
func (p *Provisioning) writeChunks(ctx context.Context, txn store.Txn, chunks map[chunkID]*table.Chunk, noteLitter func([]chunkID) store.Op, progress func(done, total int)) error {
	ids := slices.Sorted(maps.Keys(chunks))
	var mu sync.Mutex
	done := 0
	write := func(ctx context.Context, batch []chunkID, ops ...store.Op) error {
		for _, id := range batch {
			ops = append(ops, store.Op{Key: id.key(), Value: p.sealer.seal(id, chunks[id])})
		}
		if err := p.commit(ctx, store.Txn{If: txn.If, Then: ops}); err != nil || progress == nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		done += len(batch)
		progress(done, len(ids))
		return nil
	}
	all := batches(ids, chunks)
	if len(all) == 0 {
		return nil
	}
	if err := write(ctx, all[0], noteLitter(ids)); err != nil {
		return err
	}
	return overlap(ctx, slices.Values(all[1:]), func(ctx context.Context, batch []chunkID) error { return write(ctx, batch) })
}

// batches divides chunks among requests. A chunk is as large as its largest thing, so their number alone bounds no request.
func batches(ids []chunkID, chunks map[chunkID]*table.Chunk) (all [][]chunkID) {
	bytes := 0
	for _, id := range ids {
		size := len(chunks[id].Bytes())
		if len(all) == 0 || len(all[len(all)-1]) == chunksPerRequest || bytes+size > store.MaxBytes/4 {
			all, bytes = append(all, nil), 0
		}
		all[len(all)-1], bytes = append(all[len(all)-1], id), bytes+size
	}
	return all
}

const deletesPerRequest = 1000

// sweep deletes the chunks that no version, present or to come, can name, and old receipts.
func (p *Provisioning) sweep(ctx context.Context) error {
	result, err := p.config.Store.Do(ctx, store.Txn{Reads: []store.Query{
		{Key: manifestKey}, {Key: litterPrefix, Prefix: true}, {Key: expiryPrefix, Prefix: true, Limit: expiriesPerSweep},
	}})
	if err != nil {
		return err
	}
	m, err := decodeManifest(result.Pages[0].Entries)
	if err != nil {
		return err
	}
	deletes := expired(result.Pages[2].Entries, clock.Now())
	for _, entry := range result.Pages[1].Entries {
		old, err := codec.Decode[litter](entry.Value)
		if err != nil {
			return err
		}
		if old.After <= m.Version {
			for _, id := range old.Chunks {
				deletes = append(deletes, store.Op{Key: id.key(), Delete: true})
			}
			deletes = append(deletes, store.Op{Key: entry.Key, Delete: true})
		}
	}
	for batch := range slices.Chunk(deletes, deletesPerRequest) {
		if _, err := p.config.Store.Do(ctx, store.Txn{Then: batch}); err != nil {
			return err
		}
	}
	return nil
}
