package sim

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	files "stayline/internal/sounds"
	"stayline/internal/voicemail/mailbox"
)

// The model of what members do for mailboxes. The drafts, messages and lamps are the real notes.

const (
	tendEvery  = 250 * time.Millisecond
	settleTime = time.Second // A draft whose call has ended waits this long for its last chunk.
)

// seal implements sounds.Sealer.
func (in *incarnation) seal(id files.ID, done func(files.File, error)) {
	w := in.world
	if w.now < w.sounds.hungUntil || in.node.cut() || !w.store.hasMajority() {
		in.loop.later(media.StoreTime, func() { done(files.File{}, errors.New("the store for sound does not answer")) })
		return
	}
	in.loop.later(w.delay(lateCommit), func() { done(w.sealed(id)) })
}

func (w *world) sealed(id files.ID) (files.File, error) {
	var chunks []files.Chunk
	for _, chunk := range w.sounds.chunks {
		if chunk.File == id.String() {
			chunks = append(chunks, files.ChunkOf(chunk))
		}
	}
	audio := files.Join(chunks)
	if len(audio) == 0 {
		return files.File{}, files.ErrEmpty
	}
	return files.NewFile(id, audio), nil
}

func (r *replicas) notes(prefix string) notes.Page {
	return notes.Page(ledger.Inspect(r.ledger, &ledger.FindNotes{Prefix: prefix, Limit: math.MaxInt}))
}

// tendMailboxes goes on while there are drafts to deliver or lamps to light.
func (r *replicas) tendMailboxes() {
	if r.drafts != nil {
		return
	}
	r.drafts = map[files.ID]time.Duration{}
	var tend func()
	tend = func() {
		drafts, changed := r.notes(files.DraftPrefix), r.notes(mailbox.LampPrefix)
		if len(drafts.Notes) == 0 && (len(changed.Notes) == 0 || !r.world.plan.Office) {
			r.drafts = nil
			return
		}
		for _, note := range drafts.Notes {
			r.deliver(mailbox.ReadDraft(note))
		}
		if live := slices.Sorted(maps.Keys(r.view.Servers)); len(live) > 0 && r.world.plan.Office {
			if in := r.world.incarnations[live[0]]; in != nil && in.loop.running() {
				in.lamps.Relight(changed, func() {})
			}
		}
		r.world.after(tendEvery, tend)
	}
	r.world.after(tendEvery, tend)
}

func (r *replicas) deliver(draft *mailbox.Draft) {
	w := r.world
	_, known := r.drafts[draft.ID]
	if !known || !r.ledger.CallIsOver(draft.ID.Call) || w.now < w.sounds.hungUntil || !r.hasMajority() {
		r.drafts[draft.ID] = w.now + settleTime
	}
	if w.now >= r.drafts[draft.ID] {
		file, _ := w.sealed(draft.ID) // One that is empty is too short.
		w.note("the members close draft %v of %v", draft.ID, file.Length())
		r.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{draft.Close(file)}}))
	}
}
