package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/chore"
	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/store/probe"
)

// gatherers each rest for as long as they work, which leaves the disk and the links to the logs.
const gatherers = 8

// membership stays the same for as long as recorders have been sending their chunks to one folder of the member's.
type membership struct {
	folder *opened
	listed bool
}

func (k *Keeper) membership() membership {
	return membership{k.open.Load(), slices.Contains(k.Client.Members(), k.Self)}
}

// partial reports whether the member has still to copy the chunks that were stored without it.
func (k *Keeper) partial() bool { return k.gathered.Load().membership != k.membership() }

// occasion changes whenever somebody may come to rely on the member for chunks that it was never sent.
type occasion struct {
	membership membership
	checked    time.Time // For a removal.
}

// gatherer copies what calls in progress have stored at the other members. Any one of those may have the last copy of a chunk.
type gatherer struct {
	*Keeper
	occasion occasion
	// owed has the parts that are still to be copied from each member that has been asked on this occasion.
	owed map[cluster.Member][]sounds.ID
}

func (g *gatherer) round(ctx context.Context) error {
	now := occasion{g.membership(), g.checks.last()}
	folder := now.membership.folder
	if folder == nil {
		return nil
	}
	if now != g.occasion {
		g.occasion, g.owed = now, map[cluster.Member][]sounds.ID{}
	}
	others, alone := g.others()
	if alone != nil {
		return nil //nolint:nilerr // Whatever needs a majority says that there is none.
	}
	var failure error
	for _, member := range others {
		if owed, asked := g.owed[member]; !asked || len(owed) > 0 {
			failure = cmp.Or(failure, g.gatherFrom(ctx, folder, member))
		}
	}
	if failure == nil {
		g.gathered.Store(&now)
	}
	return failure
}

func (g *gatherer) gatherFrom(ctx context.Context, folder *opened, from cluster.Member) error {
	parts, err := g.inProgress(ctx, folder)
	if err != nil {
		return err
	}
	if owed, asked := g.owed[from]; asked {
		parts = slices.DeleteFunc(parts, func(id sounds.ID) bool { return !slices.Contains(owed, id) })
	}
	copied, err := inParallel(parts, gatherers, func(id sounds.ID) error {
		defer chore.Share(ctx, 2)()
		return g.gather(ctx, folder, from, id)
	})
	g.owed[from] = slices.DeleteFunc(parts, func(id sounds.ID) bool { return slices.Contains(copied, id) })
	if err != nil {
		return fmt.Errorf("the sound of %d calls in progress is still to be copied from %s: %w", len(g.owed[from]), from.Name, err)
	}
	return nil
}

// inProgress lists every part that a draft stands for.
func (g *gatherer) inProgress(ctx context.Context, folder *opened) (parts []sounds.ID, _ error) {
	current, err := g.current(ctx, folder)
	if err != nil {
		return nil, err
	}
	for note, err := range ledger.EachNote(ctx, current, sounds.DraftPrefix) {
		if err != nil {
			return nil, err
		}
		if draft, is := recording.ReadDraft(note); is {
			parts = append(parts, draft.Assemble(clock.Now()).Parts()...)
		} else if id, ok := sounds.ParseID(strings.TrimPrefix(note.Key, sounds.DraftPrefix)); ok {
			parts = append(parts, id)
		}
	}
	return parts, nil
}

func (g *gatherer) gather(ctx context.Context, folder *opened, from cluster.Member, id sounds.ID) error {
	if !g.Client.Alive(from) {
		return errors.New("it does not answer")
	}
	own, err := folder.Chunks(ctx, id)
	if err != nil {
		return err
	}
	has := client.Having{ID: id}
	has.Add(own)
	theirs, err := g.fetch(ctx, from, has)
	for _, chunk := range has.Add(theirs.Chunks) {
		if err == nil {
			err = folder.Append(ctx, id, chunk)
		}
	}
	return err
}

func (g *gatherer) fetch(ctx context.Context, from cluster.Member, has client.Having) (client.Recorded, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*client.ChunksPatience)
	defer cancel()
	theirs, err := client.AskOthers.Call(ctx, g.Client.Probe, from.Endpoint, has)
	if errors.Is(err, probe.ErrUnknownMethod) {
		return client.AskChunks.Call(ctx, g.Client.Probe, from.Endpoint, has.ID)
	}
	return theirs, err
}
