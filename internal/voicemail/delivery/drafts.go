package delivery

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

const (
	// settleTime is how long a recording must stay the same after its call has ended. Its last chunk may be on the way.
	settleTime = time.Second
	// leadersTurn is how long the other members leave a draft to the leader.
	leadersTurn = 5 * time.Second
	// uploadTime is longer than the API lets any request take.
	uploadTime  = 15 * time.Minute
	overdueTime = 30 * time.Second
	// draftsAtOnce and sealsAtOnce bound the drafts in hand, and those of them whose sound is in memory.
	draftsAtOnce, sealsAtOnce = 256, 8
)

const undelivered trouble.Kind = "messages_undelivered"

// deliverer closes the drafts whose calls have ended.
type deliverer struct {
	Config
	tasks *sync.WaitGroup
	ended map[sounds.ID]time.Time // When each was first seen so.
	seals chan struct{}

	mu      sync.Mutex
	closing map[sounds.ID]bool
	failure error // The last.
}

func (d *deliverer) round(ctx context.Context) error {
	if d.seals == nil {
		d.seals, d.closing = make(chan struct{}, sealsAtOnce), map[sounds.ID]bool{}
	}
	ended, overdue := map[sounds.ID]time.Time{}, 0
	for note, err := range ledger.EachNote(ctx, d.Copy, sounds.DraftPrefix) {
		if err != nil {
			return err
		}
		draft := mailbox.ReadDraft(note)
		if draft == nil || !d.abandoned(*draft) {
			continue
		}
		since, known := d.ended[draft.ID]
		if !known {
			since = time.Now()
		}
		if ended[draft.ID] = since; time.Since(since) > overdueTime {
			overdue++
		}
		if d.Leads() || time.Since(since) > leadersTurn {
			d.begin(ctx, *draft)
		}
	}
	d.ended = ended
	waitingDrafts.Set(float64(len(ended)))
	d.mu.Lock()
	defer d.mu.Unlock()
	if overdue == 0 || d.failure == nil {
		return nil
	}
	d.Troubles.Raise(undelivered, fmt.Sprintf("%d messages wait to be delivered: %v", overdue, d.failure))
	return d.failure
}

// abandoned reports whether nobody else will close a draft. A call is in the ledger from before its draft.
func (d *deliverer) abandoned(draft mailbox.Draft) (gone bool) {
	if draft.Upload {
		return d.Now().Sub(draft.At) > uploadTime
	}
	_ = d.Copy.Look(func(s *ledger.State) { // A copy that has gone back lacks the draft too.
		stored := ledger.Inspect(s, new(ledger.FindNotes(notes.Named(sounds.DraftKey(draft.ID)))))
		gone = len(stored.Notes) > 0 && s.CallIsOver(draft.ID.Call)
	})
	return gone
}

func (d *deliverer) begin(ctx context.Context, draft mailbox.Draft) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closing[draft.ID] || len(d.closing) == draftsAtOnce {
		return
	}
	d.closing[draft.ID] = true
	d.tasks.Go(func() {
		err := d.close(ctx, draft)
		if err != nil {
			clock.Pause(ctx, settleTime)
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.closing, draft.ID)
		d.failure = err
	})
}

func (d *deliverer) close(ctx context.Context, draft mailbox.Draft) error {
	var file sounds.File
	if !draft.Greeting && !draft.Upload {
		for seen, settled := (*sounds.File)(nil), false; !settled; seen = new(file) {
			if seen != nil && !clock.Pause(ctx, settleTime) {
				return ctx.Err()
			}
			var err error
			if file, settled, err = d.sealIfSame(ctx, draft.ID, seen); err != nil {
				return err
			}
		}
	}
	done, err := d.commit(ctx, draft.Close(file))
	if done && file.Length() >= mailbox.Shortest {
		delivered.Inc()
	}
	return err
}

// sealIfSame returns the file that a recording would make, and stores it if that is the one seen before.
func (d *deliverer) sealIfSame(ctx context.Context, id sounds.ID, seen *sounds.File) (file sounds.File, same bool, _ error) {
	d.seals <- struct{}{}
	defer func() { <-d.seals }()
	audio, err := d.Recordings.Join(ctx, id)
	if err != nil && !errors.Is(err, sounds.ErrEmpty) {
		return file, false, err
	}
	if file = sounds.NewFile(id, audio); seen == nil || *seen != file {
		return file, false, nil
	}
	if file.Length() < mailbox.Shortest {
		return file, true, nil
	}
	return file, true, d.Mailboxes.Files.Save(ctx, file, audio)
}
