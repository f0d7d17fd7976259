package ledger

import (
	"context"
	"errors"
	"iter"
	"path"

	"stayline/internal/ledger/notes"
	"stayline/internal/store/replica"
)

// notesPerPage keeps a long list from holding up the calls' commands.
const notesPerPage = 500

// Finder answers queries about notes.
type Finder interface {
	Find(ctx context.Context, query notes.Query) (notes.Page, error)
}

// EachNote yields the notes under a prefix, and stops after an error. It sees each note that exists all the while.
func EachNote(ctx context.Context, finder Finder, prefix string) iter.Seq2[notes.Note, error] {
	return func(yield func(notes.Note, error) bool) {
		for query := (notes.Query{Prefix: prefix, From: prefix, Limit: notesPerPage}); query.From != ""; {
			page, err := finder.Find(ctx, query)
			if err != nil {
				yield(notes.Note{}, err)
				return
			}
			for _, note := range page.Notes {
				if !yield(note, nil) {
					return
				}
			}
			query.From = page.Next
		}
	}
}

// Notebook reads and changes notes outside any call or session.
type Notebook struct{ Log replica.Log }

// Find implements Finder. Its answer reflects every transaction whose result anyone had.
func (n Notebook) Find(ctx context.Context, query notes.Query) (notes.Page, error) {
	found, err := Get(ctx, n.Log, new(FindNotes(query)))
	return notes.Page(found), err
}

// Commit applies or fails each transaction by itself. Each may be applied again later, and the result may be that of such
// a repeat, so it needs a condition that it makes false.
func (n Notebook) Commit(ctx context.Context, txns ...notes.Txn) ([]notes.Result, error) {
	if len(txns) == 0 {
		return nil, nil
	}
	committed, err := Do(ctx, n.Log, &Commit{Txns: txns})
	return committed.Results, err
}

var errBehind = errors.New("the member's copy of the ledger is behind")

// Copy is a member's own copy of the ledger. Reading it costs the leader nothing, but it may be behind.
type Copy struct {
	State *State
	Local replica.Local

	least Status
}

// Look calls look while nothing is applied, unless the copy is not open or is older than Current found it.
func (c Copy) Look(look func(*State)) (err error) {
	c.Local.Inspect(func(replica.Index) {
		if err = c.check(); err == nil {
			look(c.State)
		}
	})
	return err
}

func (c Copy) check() error {
	if now := c.State.status(); !now.Open || c.least.Open && (now.Fork() != c.least.Fork() || now.Serial < c.least.Serial) {
		return errBehind
	}
	return nil
}

// Find implements Finder.
func (c Copy) Find(_ context.Context, query notes.Query) (page notes.Page, err error) {
	err = c.Look(func(s *State) { page = notes.Page((*FindNotes)(&query).answer(s)) })
	return page, err
}

// Current waits until the copy has every Commit that was confirmed before. What it returns fails rather than answer from
// an older state, as it would while the member rejoins.
func (c Copy) Current(ctx context.Context, log replica.Log) (_ Copy, err error) {
	if c.least, err = Get(ctx, log, &GetStatus{}); err != nil || !c.least.Open {
		return c, errors.Join(err, errBehind)
	}
	for {
		more := c.Local.Inspect(func(replica.Index) { err = c.check() })
		if err == nil {
			return c, nil
		}
		select {
		case <-more:
		case <-ctx.Done():
			return c, err
		}
	}
}

// Founding is a random word that tells this ledger from any other, even from one that the same members began after losing this.
func (s *State) Founding() string {
	if len(s.forks) == 0 {
		return ""
	}
	return path.Base(s.forks[0].Name)
}
