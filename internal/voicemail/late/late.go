// Package late merges the sound that waited on a server into a message or recording that was finished without it.
//
// The merged file takes the place of the old one in one write, as any file takes that of its draft. So the lists, the
// members' disks, S3 and later backups follow by themselves.
package late

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/voicemail"
	"stayline/internal/voicemail/mailbox"
)

const (
	// mergesAtOnce bounds the files in a member's memory.
	mergesAtOnce   = 4
	ledgerPatience = 10 * time.Second
)

var errChanged = errors.New("the message or recording has just changed")

// found is what the ledger has of a recording.
type found struct {
	stage sounds.Stage
	// user is the key of the note that uses its first file, and empty the note of a message that had no sound.
	user  string
	empty notes.Note
}

// find reads in the order in which a recording passes through the notes, and so cannot miss it.
func find(ctx context.Context, book ledger.Finder, id sounds.ID) (f found, _ error) {
	id.Part = 0
	drafts, err := book.Find(ctx, notes.Named(sounds.DraftKey(id)))
	if err != nil || len(drafts.Notes) > 0 && !isUpload(drafts.Notes[0]) {
		return found{stage: sounds.Drafted}, err
	}
	empties, err := book.Find(ctx, notes.Named(mailbox.EmptyKey(id)))
	if err != nil {
		return f, err
	}
	switch files, err := book.Find(ctx, notes.Query{Prefix: sounds.FilePrefix + id.String() + "-", Limit: 1}); {
	case err != nil:
		return f, err
	case len(files.Notes) > 0:
		return found{stage: sounds.Made, user: sounds.Entry(files.Notes[0].Value).User()}, nil
	case len(empties.Notes) > 0:
		return found{stage: sounds.Made, empty: empties.Notes[0]}, nil
	case len(drafts.Notes) > 0: // It is being restored.
		return found{stage: sounds.Drafted}, nil
	}
	return found{stage: sounds.Gone}, nil
}

func isUpload(note notes.Note) bool {
	draft := mailbox.ReadDraft(note)
	return draft != nil && draft.Upload
}

// Merger is a member's part.
type Merger struct {
	Mailboxes voicemail.Mailboxes
	Level     func() level.Level
	Now       func() time.Time
}

// Serve adds client.AskMerge to the member's probe port.
func (m Merger) Serve(mux *http.ServeMux) {
	turns := semaphore.NewWeighted(mergesAtOnce)
	client.AskMerge.ServeUpTo(mux, 3*sounds.MaxSamples, func(ctx context.Context, asked client.Merging) (client.Done, error) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return client.Done{}, err
		}
		defer turns.Release(1)
		return client.Done{}, m.merge(ctx, asked.ID, asked.Chunks)
	})
}

func (m Merger) merge(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	reading, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	f, err := find(reading, m.Mailboxes, id)
	if err != nil || f.stage != sounds.Made {
		return cmp.Or(err, errChanged)
	}
	if f.user == "" {
		return m.revive(ctx, f.empty, chunks)
	}
	page, err := m.Mailboxes.Find(reading, notes.Named(f.user))
	if len(page.Notes) == 0 {
		return cmp.Or(err, errChanged)
	}
	if message, is := mailbox.ReadMessage(page.Notes[0]); is {
		return m.intoMessage(ctx, message, chunks)
	}
	if r, is := recording.Read(page.Notes[0]); is {
		parts, err := m.Mailboxes.Find(reading, notes.Named(r.KeyOf(id)))
		if err != nil {
			return err
		}
		return m.intoRecording(ctx, page.Notes[0], recording.FileOf(notes.Note{Key: r.KeyOf(id), Value: parts.Value(r.KeyOf(id))}), id, chunks)
	}
	return nil // A greeting stays as its owner chose to keep it.
}

func (m Merger) intoRecording(ctx context.Context, note notes.Note, file *sounds.File, id sounds.ID, chunks []sounds.Chunk) (err error) {
	var stored []byte
	if file != nil {
		if stored, err = m.Mailboxes.Files.Load(ctx, *file); err != nil {
			return err
		}
	}
	r, _ := recording.Read(note)
	merged := r.Merge(m.Level(), id, file, stored, chunks)
	if merged == nil {
		return nil
	}
	return m.store(ctx, merged.File, merged.Audio, merged.Txn(note, m.Now()))
}

func (m Merger) intoMessage(ctx context.Context, message mailbox.Message, chunks []sounds.Chunk) error {
	stored, err := m.Mailboxes.Files.Load(ctx, message.File)
	if err != nil {
		return err
	}
	audio, end := sounds.Merge(stored, message.File.End, chunks)
	if bytes.Equal(audio, stored) {
		return nil
	}
	file := sounds.NewFile(message.File.ID, audio)
	file.End = end
	return m.store(ctx, file, audio, message.Replace(file, m.Now(), m.Level()))
}

// revive makes the message of which the members had too little sound. If that is still so, it is none.
func (m Merger) revive(ctx context.Context, empty notes.Note, chunks []sounds.Chunk) error {
	draft := mailbox.ReadDraft(empty)
	if draft == nil {
		return errors.New("the message's note cannot be read")
	}
	audio := sounds.Join(chunks)
	file := sounds.NewFile(draft.ID, audio)
	if file.Length() < mailbox.Shortest {
		return nil
	} else if m.Level() >= level.Five {
		file.End = sounds.EndOf(chunks)
	}
	return m.store(ctx, file, audio, draft.Revive(file, m.Now()))
}

// store saves a file under a draft of its own, and then commits the transaction that names it.
func (m Merger) store(ctx context.Context, file sounds.File, audio []byte, txn notes.Txn) error {
	begin := mailbox.Draft{ID: file.ID, At: m.Now(), Upload: true}.Begin(0, 0)
	if err := m.commit(ctx, begin, voicemail.ErrUnavailable); err != nil {
		return err
	}
	if err := m.Mailboxes.Files.Save(ctx, file, audio); err != nil {
		return err
	}
	draft := begin.Put[0] // Had it ended meanwhile, the members might have deleted the file.
	txn.If, txn.Put = append(txn.If, notes.Condition{Key: draft.Key, Value: draft.Value}), append(txn.Put, notes.Note{Key: draft.Key})
	return m.commit(ctx, txn, errChanged)
}

func (m Merger) commit(ctx context.Context, txn notes.Txn, refusal error) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	results, err := m.Mailboxes.Commit(ctx, txn)
	if err == nil && !results[0].Done {
		return refusal
	}
	return err
}
