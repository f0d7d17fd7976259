package delivery

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/trouble"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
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
		draft := d.read(note)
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
	d.Troubles.Raise(undelivered, fmt.Sprintf("%d messages or recordings wait to be stored: %v", overdue, d.failure))
	return d.failure
}

// anyDraft is a mailbox's or a recorded call's.
type anyDraft struct {
	ID         sounds.ID
	uploadedAt time.Time // Zero if its sound comes from a call.
	close      func(context.Context) error
}

func (d *deliverer) read(note notes.Note) *anyDraft {
	if id, _ := sounds.ParseID(strings.TrimPrefix(note.Key, sounds.DraftPrefix)); recording.IsDraft(note) {
		return &anyDraft{ID: id, close: func(ctx context.Context) error { return d.finish(ctx, note.Key) }}
	}
	draft := mailbox.ReadDraft(note)
	if draft == nil {
		return nil
	}
	read := &anyDraft{ID: draft.ID, close: func(ctx context.Context) error { return d.close(ctx, *draft) }}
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
		err := draft.close(ctx)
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
		var err error
		file, err = d.seal(ctx, draft.ID, true, func() ([]byte, error) {
			chunks, err := d.Recordings.Chunks(ctx, draft.ID)
			return sounds.Join(chunks), err
		})
		if err != nil {
			return err
		}
	}
	done, err := d.commit(ctx, draft.Close(file))
	if done && file.Length() >= mailbox.Shortest {
		delivered.Inc()
	}
	return err
}

// seal stores what join returns. If that may still grow, it first waits until it has stayed the same for settleTime.
func (d *deliverer) seal(ctx context.Context, id sounds.ID, mayGrow bool, join func() ([]byte, error)) (sounds.File, error) {
	for seen := (sounds.File{}); ; {
		file, sealed, err := d.sealIf(ctx, id, join, func(file sounds.File) bool { return !mayGrow || file == seen })
		if sealed || err != nil {
			return file, err
		}
		if seen = file; !clock.Pause(ctx, settleTime) {
			return file, ctx.Err()
		}
	}
}

func (d *deliverer) sealIf(ctx context.Context, id sounds.ID, join func() ([]byte, error), final func(sounds.File) bool) (file sounds.File, sealed bool, _ error) {
	d.seals <- struct{}{}
	defer func() { <-d.seals }()
	audio, err := join()
	if file = sounds.NewFile(id, audio); err != nil || !final(file) {
		return file, false, err
	}
	if len(audio) > 0 {
		err = d.Mailboxes.Files.Save(ctx, file, audio)
	}
	return file, true, err
}
