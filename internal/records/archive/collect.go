package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

const (
	// minFree is well above what the store's member needs, so that records never fill its disk.
	minFree  = 192 << 20
	copyPage = 4096
	// mostAdded bounds one transaction. A larger one costs less for each record, since more of them share a page of the
	// index of ids. So an archive that falls behind gets quicker.
	mostAdded    = 1 << 18
	copyPatience = 10 * time.Second
)

// local is what the member's own copy of the ledger says about records at one moment.
type local struct {
	ledger.Status
	pending []ledger.Record
}

// upTo returns the pending records up to a serial.
func (l local) upTo(serial ident.Serial) []ledger.Record {
	return l.pending[:sort.Search(len(l.pending), func(i int) bool { return l.pending[i].Serial > serial })]
}

var errBehind = errors.New("the member's copy of the ledger is behind")

// readLocal returns the member's own copy once that has every change that came before the call. Reading the records
// from the leader would double what it has to send.
func (a *Archive) readLocal(ctx context.Context) (now local, _ error) {
	status, err := ledger.AwaitOpen(ctx, a.config.Ledger)
	for patience := time.After(copyPatience); err == nil; {
		more := a.config.Local.Inspect(func(replica.Index) {
			now = local{ledger.Inspect(a.config.State, &ledger.GetStatus{}), a.config.State.Pending(0)}
		})
		if now.Open && now.Serial >= status.Serial && slices.ContainsFunc(now.Forks, func(f ledger.Fork) bool { return f.Name == status.Fork() }) {
			break
		}
		select {
		case <-more:
		case <-patience:
			err = errBehind
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return now, err
}

// collect returns once the archive holds every record written before it was called.
func (a *Archive) collect(ctx context.Context) (local, error) {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return local{}, ctx.Err()
	}
	if a.held.Load() == nil {
		held, err := a.db.prepare(ctx)
		if err != nil {
			return local{}, err
		}
		a.held.Store(&held)
	}
	for {
		now, err := a.readLocal(ctx)
		switch held := *a.held.Load(); {
		case err != nil:
		case held.Fork != now.Fork():
			err = a.rewind(ctx, now)
		case held.Serial < now.Trimmed:
			err = a.catchUp(ctx, now)
		default:
			return now, a.takePending(ctx, now)
		}
		if err != nil {
			return now, err
		}
	}
}

func (a *Archive) takePending(ctx context.Context, now local) error {
	pendingRecords.Set(float64(len(now.pending)))
	held := *a.held.Load()
	for taken := len(now.upTo(held.Serial)); taken < len(now.pending); {
		held.Serial = now.pending[min(taken+mostAdded, len(now.pending))-1].Serial
		var rows []row
		for _, record := range now.upTo(held.Serial)[taken:] {
			rows = append(rows, row{place{Serial: record.Serial}, record.Body})
		}
		if err := a.add(ctx, rows, held); err != nil {
			return err
		}
		taken += len(rows)
	}
	a.held.Store(&holding{held.Fork, now.Serial})
	return nil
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
	page.Rows, err = a.db.after(ctx, from, page.Held.Serial, copyPage)
	if len(page.Rows) == copyPage {
		page.Held.Serial = page.Rows[copyPage-1].Place.Serial - 1
	}
	return page, err
}

// catchUp copies from the member that holds most.
func (a *Archive) catchUp(ctx context.Context, now local) error {
	root, err := readOverview(ctx, a.client)
	if err != nil {
		return err
	}
	holdings := askHolding.Each(ctx, a.client.Probe(), a.alive(root.members), peerPatience, struct{}{})
	best, source, answered := *a.held.Load(), cluster.Member{}, 0
	for member, held := range holdings {
		if held.Fork == best.Fork {
			answered++
			if held.Serial > best.Serial {
				best, source = held, member
			}
		}
	}
	switch {
	case source.Name != "":
		return a.copyFrom(ctx, source)
	case answered < len(root.members):
		return fmt.Errorf("no member that answers holds the records of serials %d to %d", best.Serial+1, now.Trimmed)
	}
	return a.goOnWithout(ctx, now, best.Serial)
}

func (a *Archive) copyFrom(ctx context.Context, source cluster.Member) error {
	var rows []row
	for from := endOf(a.held.Load().Serial); ; {
		asking, cancel := context.WithTimeout(ctx, copyPatience)
		page, err := askCopy.Call(asking, a.client.Probe(), source.Endpoint, from)
		cancel()
		if err != nil {
			return err
		}
		if held := a.held.Load(); page.Held.Fork != held.Fork || page.Held.Serial < held.Serial {
			return fmt.Errorf("%s no longer holds the records that it offered", source.Name)
		}
		last := len(page.Rows) < copyPage
		if rows = append(rows, page.Rows...); last || len(rows) >= mostAdded {
			if err := a.add(ctx, rows, page.Held); err != nil || last {
				return err
			}
			rows = nil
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
