// Package catalog reads and deletes finished recordings, as the API and the members do.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"io"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

// ErrNone says that there is no such recording, or no longer.
var ErrNone = errors.New("there is no such recording")

// Files loads finished sound files.
type Files interface {
	Load(ctx context.Context, file sounds.File) ([]byte, error)
}

// Catalog is every recording of the cluster. It needs level 2.
type Catalog struct {
	ledger.Notebook
	Files Files
}

// Get finds a recording by its id.
func (c Catalog) Get(ctx context.Context, id sounds.ID) (recording.Recording, error) {
	found, err := c.Named(ctx, id.String())
	if len(found) == 0 {
		return recording.Recording{}, cmp.Or(err, ErrNone)
	}
	return found[0], nil
}

// Named finds the recordings of a call, given its id, or one given its own.
func (c Catalog) Named(ctx context.Context, id string) (found []recording.Recording, _ error) {
	for file, err := range ledger.EachNote(ctx, c, sounds.FilePrefix+id+"-") {
		if err != nil {
			return nil, err
		}
		if r, err := c.At(ctx, sounds.Entry(file.Value).User()); err == nil {
			found = append(found, r)
		} else if !errors.Is(err, ErrNone) {
			return nil, err
		}
	}
	return found, nil
}

// At reads a recording by its key.
func (c Catalog) At(ctx context.Context, key string) (recording.Recording, error) {
	page, err := c.Find(ctx, notes.Named(key))
	if r, is := recording.Read(notes.Note{Key: key, Value: page.Value(key)}); is {
		return r, nil
	}
	return recording.Recording{}, cmp.Or(err, ErrNone)
}

func (c Catalog) laterParts(ctx context.Context, r recording.Recording) ([]notes.Note, error) {
	query, some := r.LaterParts()
	if !some {
		return nil, nil
	}
	page, err := c.Find(ctx, query)
	return page.Notes, err
}

// Deletion returns the transaction that deletes a recording with all of its parts.
func (c Catalog) Deletion(ctx context.Context, r recording.Recording) (notes.Txn, error) {
	later, err := c.laterParts(ctx, r)
	return r.Delete(later), err
}

// Delete returns once the recording is gone.
func (c Catalog) Delete(ctx context.Context, r recording.Recording) error {
	for {
		txn, err := c.Deletion(ctx, r)
		if err == nil {
			_, err = c.Commit(ctx, txn)
		}
		if err == nil {
			r, err = c.At(ctx, r.Key()) // Late sound may have changed it.
		}
		if errors.Is(err, ErrNone) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Open returns a recording's WAV file. It has loaded the first part, and loads the others as they are read.
func (c Catalog) Open(ctx context.Context, r recording.Recording) (*io.SectionReader, error) {
	later, err := c.laterParts(ctx, r)
	if err != nil {
		return nil, err
	}
	first, err := c.Files.Load(ctx, r.File)
	if _, some := r.LaterParts(); some && err == nil { // Parts that have just been deleted would pass for silence.
		_, err = c.At(ctx, r.Key())
	}
	return r.WAV(func(part uint32) ([]byte, error) {
		if part == 0 {
			return first, nil
		}
		for _, note := range later {
			if file := recording.FileOf(note); file != nil && file.ID.Part == part {
				return c.Files.Load(ctx, *file)
			}
		}
		return nil, nil
	}), err
}
