package delivery

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

const (
	// leadersTurn is how long the other members leave a draft to the leader, and turnPerDraft how much longer for each that
	// waits with it. They would only repeat its work.
	leadersTurn, turnPerDraft = 5 * time.Second, 20 * time.Millisecond
	// uploadTime is longer than the API lets any request take.
	uploadTime  = 15 * time.Minute
	overdueTime = 30 * time.Second
	// draftsAtOnce bounds the drafts in hand, and sealsAtOnce the length of those whose sound is in memory. Each counts
	// as at least lightestSeal and at most heaviestSeal.
	draftsAtOnce, sealsAtOnce  = 2048, int64(8 * heaviestSeal)
	lightestSeal, heaviestSeal = 30 * time.Second, 4 * time.Minute
	// Fewer of those of over longTime are read at once, since on a slow link they would all run out of time together.
	longAtOnce, longTime = 1, 10 * time.Minute
)

const undelivered trouble.Kind = "messages_undelivered"

// deliverer closes the drafts whose calls have ended.
type deliverer struct {
	Config
	tasks     *sync.WaitGroup
	ended     map[sounds.ID]time.Time // When each was first seen so.
	seals     *semaphore.Weighted
	longSeals chan struct{}

	// cramped is held while a recording of several parts is finished on full disks.
	cramped sync.Mutex

	mu       sync.Mutex
	closing  map[sounds.ID]bool
	failures map[sounds.ID]error // The last of each.
}

func (d *deliverer) round(ctx context.Context) error {
	if d.seals == nil {
		d.longSeals = make(chan struct{}, longAtOnce)
		d.seals, d.closing, d.failures = semaphore.NewWeighted(sealsAtOnce), map[sounds.ID]bool{}, map[sounds.ID]error{}
	}
	awaited, err := d.awaited(ctx)
	if err != nil {
		return err
	}
	ended := map[sounds.ID]time.Time{}
	for note, err := range ledger.EachNote(ctx, d.Copy, sounds.DraftPrefix) {
		if err != nil {
			return err
		}
		draft := d.read(note)
		if !d.abandoned(draft) {
			continue
		}
		since := cmp.Or(d.ended[draft.ID], time.Now())
		ended[draft.ID] = since
		if reason := awaited.reason(draft.ID, recording.IsDraft(note)); reason != nil {
			d.mu.Lock()
			d.failures[draft.ID] = reason
			d.mu.Unlock()
		} else if d.Leads() || time.Since(since) > leadersTurn+time.Duration(len(d.ended))*turnPerDraft {
			d.begin(ctx, draft)
		}
	}
	d.ended = ended
	waitingDrafts.Set(float64(len(ended)))
	return d.report()
}

// report raises a trouble if drafts are overdue and have failed.
func (d *deliverer) report() (failure error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	overdue := 0
	for id, err := range d.failures {
		if since, waits := d.ended[id]; !waits {
			delete(d.failures, id)
		} else if err != nil && time.Since(since) > overdueTime {
			overdue, failure = overdue+1, err
		}
	}
	if overdue > 0 {
		d.Troubles.Raise(undelivered, fmt.Sprintf("%d messages or recordings wait to be stored: %v", overdue, failure))
	}
	return failure
}

// anyDraft is a mailbox's or a recorded call's.
type anyDraft struct {
	ID         sounds.ID
	uploadedAt time.Time // Zero if its sound comes from a call.
	close      func(ctx context.Context) error
}

func (d *deliverer) read(note notes.Note) anyDraft {
	id, _ := sounds.ParseID(strings.TrimPrefix(note.Key, sounds.DraftPrefix))
	if recording.IsDraft(note) {
		return anyDraft{ID: id, close: func(ctx context.Context) error { return d.finish(ctx, note.Key) }}
	}
	draft := mailbox.ReadDraft(note)
	if draft == nil {
		return anyDraft{ID: id, close: func(context.Context) error { return unreadable(note.Key) }}
	}
	read := anyDraft{ID: id, close: func(ctx context.Context) error { return d.close(ctx, *draft) }}
	if draft.Upload {
		read.uploadedAt = draft.At
	}
	return read
}

// abandoned reports whether nobody else will close a draft. A call is in the ledger from before its draft.
func (d *deliverer) abandoned(draft anyDraft) (gone bool) {
	if !draft.uploadedAt.IsZero() {
		return d.Now().Sub(draft.uploadedAt) > uploadTime
	}
	_ = d.Copy.Look(func(s *ledger.State) { // A copy that has gone back lacks the draft too.
		stored := ledger.Inspect(s, new(ledger.FindNotes(notes.Named(sounds.DraftKey(draft.ID)))))
		gone = len(stored.Notes) > 0 && s.CallIsOver(draft.ID.Call)
	})
	return gone
}

func (d *deliverer) begin(ctx context.Context, draft anyDraft) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closing[draft.ID] || len(d.closing) == draftsAtOnce {
		return
	}
	d.closing[draft.ID] = true
	d.tasks.Go(func() {
		err := d.guard(func() error { return draft.close(ctx) })
		if err != nil {
			clock.Pause(ctx, settleTime)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.closing, draft.ID)
		d.failures[draft.ID] = err
	})
}

func (d *deliverer) close(ctx context.Context, draft mailbox.Draft) error {
	if draft.Greeting || draft.Upload {
		_, err := d.commit(ctx, draft.Discard())
		return err
	}
	var end int64
	var whole bool
	join := func(chunks []sounds.Chunk) []byte {
		start, between := sounds.Unaccounted(chunks)
		end, whole = sounds.EndOf(chunks), sounds.Ended(chunks, 0) && start <= sounds.UsualStart && between == 0
		return sounds.Join(chunks)
	}
	ended := func(chunks []sounds.Chunk) bool { return sounds.Ended(chunks, 0) }
	file, err := d.seal(ctx, material{id: draft.ID, join: join, ended: ended, awaits: d.awaits(false)})
	if err != nil {
		return err
	}
	if d.level() >= level.Five {
		file.End = end
	}
	txn := draft.Close(file)
	if file.Length() < mailbox.Shortest && !whole {
		txn = draft.Shelve()
	}
	done, err := d.commit(ctx, txn)
	if done && file.Length() >= mailbox.Shortest {
		delivered.Inc()
	}
	return err
}
