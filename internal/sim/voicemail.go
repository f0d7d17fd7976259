package sim

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/recording"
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

func (w *world) chunksOf(id files.ID) (chunks []files.Chunk) {
	for _, chunk := range w.sounds.chunks {
		if chunk.File == id.String() {
			chunks = append(chunks, files.ChunkOf(chunk))
		}
	}
	return chunks
}

func (w *world) sealed(id files.ID) (files.File, error) {
	audio := files.Join(w.chunksOf(id))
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
			r.deliver(note)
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

func (r *replicas) deliver(note notes.Note) {
	w := r.world
	id, _ := files.ParseID(strings.TrimPrefix(note.Key, files.DraftPrefix))
	if _, known := r.drafts[id]; !known || !r.ledger.CallIsOver(id.Call) || w.now < w.sounds.hungUntil || !r.hasMajority() {
		r.drafts[id] = w.now + settleTime
	}
	switch call, isCall := recording.ReadDraft(note); {
	case w.now < r.drafts[id]:
	case isCall:
		w.finishRecording(call)
	default:
		file, _ := w.sealed(id) // One that is empty is too short.
		w.note("the members close draft %v of %v", id, file.Length())
		r.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{mailbox.ReadDraft(note).Close(file)}}))
	}
}
