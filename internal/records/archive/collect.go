package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

const (
	// minFree is well above what the store's member needs, so that records never fill its disk.
	minFree      = 192 << 20
	copyPage     = 4096
	copyPatience = 10 * time.Second
)

// collect returns once the archive holds every record written before it was called.
func (a *Archive) collect(ctx context.Context) (ledger, error) {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return ledger{}, ctx.Err()
	}
	if a.held.Load() == nil {
		held, err := a.db.prepare(ctx)
		if err != nil {
			return ledger{}, err
		}
		a.held.Store(&held)
	}
	for {
		now, err := readPending(ctx, a.client)
		switch held := *a.held.Load(); {
		case errors.Is(err, errFounding) && clock.Pause(ctx, briefPause):
			continue
		case err != nil:
		case held.Fork != now.fork():
			err = a.rewind(ctx, now)
		case held.Rev < now.trimmed:
			err = a.catchUp(ctx, now)
		default:
			return now, a.takePending(ctx, now)
		}
		if err != nil {
			return now, err
		}
	}
}

func (a *Archive) takePending(ctx context.Context, now ledger) error {
	pendingRecords.Set(float64(len(now.pending.Entries)))
	held := *a.held.Load()
	var rows []row
	for _, entry := range now.pending.Entries {
		if entry.Rev <= held.Rev {
			continue
		}
		bodies, err := unpack(entry)
		if err != nil {
			return fmt.Errorf("%s: %w", entry.Key, err)
		}
		for _, body := range bodies {
			rows = append(rows, row{place{Rev: entry.Rev}, body})
		}
	}
	held.Rev = now.rev
	if len(rows) == 0 {
		a.held.Store(&held)
		return nil
	}
	return a.add(ctx, rows, held)
}

func (a *Archive) add(ctx context.Context, rows []row, held holding) error {
	if store.FreeSpace(a.config.DataDir) < minFree {
		return fmt.Errorf("the disk is full: the archive needs %d MiB free", minFree>>20)
	}
	if err := a.db.add(ctx, rows, held); err != nil {
		return err
	}
	a.held.Store(&held)
	return nil
}

// copied is one page of another member's archive. With it and the pages before, the asker has Held.
type copied struct {
	Rows []row   `cbor:"1,keyasint"`
	Held holding `cbor:"2,keyasint"`
}

func (a *Archive) copyAfter(ctx context.Context, from place) (page copied, err error) {
	if page.Held, err = a.holding(); err != nil {
		return page, err
	}
	page.Rows, err = a.db.after(ctx, from, page.Held.Rev, copyPage)
	if len(page.Rows) == copyPage {
		page.Held.Rev = page.Rows[copyPage-1].Place.Rev - 1
	}
	return page, err
}

// catchUp copies from the member that holds most.
func (a *Archive) catchUp(ctx context.Context, now ledger) error {
	holdings := askHolding.Each(ctx, a.client.Probe(), a.alive(now.members), peerPatience, struct{}{})
	best, source, answered := *a.held.Load(), cluster.Member{}, 0
	for member, held := range holdings {
		if held.Fork == best.Fork {
			answered++
			if held.Rev > best.Rev {
				best, source = held, member
			}
		}
	}
	switch {
	case source.Name != "":
		return a.copyFrom(ctx, source)
	case answered < len(now.members):
		return fmt.Errorf("no member that answers holds the records of revisions %d to %d", best.Rev+1, now.trimmed)
	}
	return a.goOnWithout(ctx, now, best.Rev)
}

func (a *Archive) copyFrom(ctx context.Context, source cluster.Member) error {
	for from := endOf(a.held.Load().Rev); ; {
		asking, cancel := context.WithTimeout(ctx, copyPatience)
		page, err := askCopy.Call(asking, a.client.Probe(), source.Endpoint, from)
		cancel()
		if err != nil {
			return err
		}
		if held := a.held.Load(); page.Held.Fork != held.Fork || page.Held.Rev < held.Rev {
			return fmt.Errorf("%s no longer holds the records that it offered", source.Name)
		}
		if err := a.add(ctx, page.Rows, page.Held); err != nil || len(page.Rows) < copyPage {
			return err
		}
		from = page.Rows[copyPage-1].Place
	}
}

// alive leaves out the members that are known to be down, so that nothing waits for them.
func (a *Archive) alive(members []cluster.Member) []cluster.Member {
	members = slices.Clone(members)
	for _, status := range a.client.Status() {
		if !status.Alive && status.Member != a.client.Self() {
			members = slices.DeleteFunc(members, func(m cluster.Member) bool { return m == status.Member })
		}
	}
	return members
}
