// Package feed gives followers the events in the ledger's logs, and deletes the old ones.
package feed

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/events"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/store"
)

const (
	// Kept is how long an event can be had.
	Kept = 10 * time.Minute
	// A tenant stays followed for between one and two followTimes after its last follower has left.
	followTime = 6 * time.Hour
	// spreadTime lets every server learn that a tenant is followed.
	spreadTime = 100 * time.Millisecond
	pollEvery  = 25 * time.Millisecond
	patience   = 10 * time.Second
	pageSize   = 500
)

// Feed is one node's. However many follow at it, it asks the ledger once in each pollEvery which logs have grown.
type Feed struct {
	Book  ledger.Notebook
	Store store.Client
	View  func() *cluster.View

	polls singleflight.Group
}

// Position is a place in a log.
type Position struct {
	// Since is that of the cluster.Followed in which it was reached. Between two of those, calls made no events.
	Since  int64
	Number int64
}

func (p Position) String() string { return fmt.Sprintf("%d-%d", p.Since, p.Number) }

// ParsePosition undoes String.
func ParsePosition(text string) (p Position, ok bool) {
	_, err := fmt.Sscanf(text, "%d-%d", &p.Since, &p.Number)
	return p, err == nil && p.String() == text && p.Number >= 0
}

// Item is an event with the position after it.
type Item struct {
	events.Event
	Position Position
}

// Follower reads one log.
type Follower struct {
	feed   *Feed
	tenant notes.Tenant
	// At is after the last item that Next gave.
	At Position
}

// Follow begins at the end of a tenant's log. The zero Tenant's has the events of all.
func (f *Feed) Follow(ctx context.Context, tenant notes.Tenant) (*Follower, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	log := events.LogOf(tenant)
	for {
		page, err := f.Book.Find(ctx, notes.Named(log.Head()))
		if last := notes.Count(page.Value(log.Head())); last > 0 {
			since, err := f.since(ctx, tenant)
			return &Follower{f, tenant, Position{since, last}}, err
		}
		if err == nil {
			_, err = f.Book.Commit(ctx, log.Open())
		}
		if err != nil {
			return nil, err
		}
	}
}

// Resume goes on from a position that any node gave. The next item is a gap if the log has not come so far.
func (r *Follower) Resume(from Position) {
	if from.Number > r.At.Number {
		from.Since = 0
	}
	r.At = from
}

// since is no earlier than the tenant's log, so that no position in a namesake's passes for one in it.
func (f *Feed) since(ctx context.Context, tenant notes.Tenant) (int64, error) {
	since, err := f.keepFollowed(ctx, tenant.Name)
	return max(since, tenant.After), err
}

// keepFollowed returns the Since of the tenant's cluster.Followed, which it makes or lengthens if need be.
func (f *Feed) keepFollowed(ctx context.Context, tenant string) (since int64, _ error) {
	for {
		view, now := f.View(), clock.Now()
		was := view.Followed[tenant]
		if was.At(now.Add(followTime)) {
			clock.Pause(ctx, min(spreadTime, time.UnixMilli(was.Since).Add(spreadTime).Sub(now)))
			return was.Since, nil
		}
		if _, err := f.Store.Do(ctx, renewal(view, tenant, now)); err != nil {
			return 0, err
		}
		clock.Pause(ctx, spreadTime)
	}
}

// renewal also deletes one that has lapsed, so that those of deleted tenants do not pile up.
func renewal(view *cluster.View, tenant string, now time.Time) store.Txn {
	was, key := view.Followed[tenant], cluster.FollowedKey(tenant)
	next := cluster.Followed{Since: now.UnixMilli(), Until: now.Add(2 * followTime).UnixMilli()}
	if was.At(now.Add(patience)) {
		next.Since = was.Since
	}
	txn := store.Txn{If: []store.Cond{{Key: key, Rev: was.Rev}}, Then: []store.Op{{Key: key, Value: codec.Encode(next)}}}
	for other, followed := range view.Followed {
		if key := cluster.FollowedKey(other); other != tenant && !followed.At(now) {
			txn.If, txn.Then = append(txn.If, store.Cond{Key: key, Rev: followed.Rev}), append(txn.Then, store.Op{Key: key, Delete: true})
			break
		}
	}
	return txn
}

// Next returns the next items, or none after the given time.
func (r *Follower) Next(ctx context.Context, wait time.Duration) ([]Item, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+patience)
	defer cancel()
	since, err := r.feed.since(ctx, r.tenant)
	for until := time.Now().Add(wait); err == nil && time.Now().Before(until); {
		var last int64
		switch last, err = r.feed.last(ctx, events.LogOf(r.tenant)); {
		case err != nil:
		case r.At.Since != since:
			r.At = Position{since, last}
			return []Item{{events.Event{Type: events.Gap}, r.At}}, nil
		case last > r.At.Number:
			return r.read(ctx, last)
		}
	}
	return nil, err
}

// last returns the number of a log's last entry at the end of the next poll.
func (f *Feed) last(ctx context.Context, log notes.Log) (int64, error) {
	poll := f.polls.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		clock.Pause(ctx, pollEvery)
		heads := map[string]int64{}
		for note, err := range ledger.EachNote(ctx, f.Book, notes.HeadPrefix) {
			if err != nil {
				return heads, err
			}
			heads[note.Key] = notes.Count(note.Value)
		}
		return heads, nil
	})
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case polled := <-poll:
		return polled.Val.(map[string]int64)[log.Head()], polled.Err
	}
}

func (r *Follower) read(ctx context.Context, last int64) (items []Item, _ error) {
	log := events.LogOf(r.tenant)
	page, err := r.feed.Book.Find(ctx, notes.Query{Prefix: log.Entries(), From: log.Entry(r.At.Number + 1), Limit: pageSize})
	if err != nil {
		return nil, err
	}
	reach := func(number int64, event events.Event) {
		if number > r.At.Number {
			r.At.Number = number
			items = append(items, Item{event, r.At})
		}
	}
	if len(page.Notes) == 0 {
		reach(last, events.Event{Type: events.Gap})
	}
	for _, note := range page.Notes {
		event, err := events.Read(note)
		if err != nil {
			return nil, err
		}
		reach(log.Number(note.Key)-1, events.Event{Type: events.Gap})
		reach(log.Number(note.Key), event)
	}
	return items, nil
}

// Expired returns deletions of the oldest entries of each log that are past their time.
func Expired(ctx context.Context, from ledger.Finder, now time.Time) (deletions []notes.Note, _ error) {
	for head, err := range ledger.EachNote(ctx, from, notes.HeadPrefix) {
		if err != nil {
			return nil, err
		}
		for note, err := range ledger.EachNote(ctx, from, notes.Log(head.Key[len(notes.HeadPrefix):]).Entries()) {
			if err != nil {
				return nil, err
			}
			if event, _ := events.Read(note); now.Sub(event.At) < Kept {
				break
			}
			deletions = append(deletions, notes.Note{Key: note.Key})
		}
	}
	return deletions, nil
}
