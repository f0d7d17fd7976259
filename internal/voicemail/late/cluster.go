package late

import (
	"context"
	"errors"
	"slices"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/disk"
	"stayline/internal/store/probe"
	"stayline/internal/store/replica"
)

// Cluster implements spool.Cluster for one server.
type Cluster struct {
	*client.Client
	Ledger replica.Log
	Server ident.NodeName
	// Unsaved reports whether a call has gone on past what the ledger has of it, which may then lack its drafts.
	Unsaved func(ident.CallID) bool
	// Own takes the place of a member of level 4, which cannot merge.
	Own Merger
}

func (c Cluster) book() ledger.Notebook { return ledger.Notebook{Log: c.Ledger} }

// Takes implements spool.Cluster.
func (c Cluster) Takes() bool {
	return c.Agree(c.Members(), client.Inquiry{}, func(s client.Standing) bool { return s.Takes })
}

// Announce implements spool.Cluster.
func (c Cluster) Announce(ctx context.Context, calls []ident.CallID) error {
	note := sounds.Waiting{At: clock.Now(), Calls: calls}.Note(c.Server)
	if len(calls) == 0 {
		if stored, err := c.book().Find(ctx, notes.Named(note.Key)); err != nil || len(stored.Notes) == 0 {
			return err
		}
	}
	_, err := c.book().Commit(ctx, notes.Txn{Put: []notes.Note{note}})
	return err
}

// Stage implements spool.Cluster.
func (c Cluster) Stage(ctx context.Context, id sounds.ID) (sounds.Stage, error) {
	unsaved := c.Unsaved(id.Call) // Afterwards, the ledger's answer could be older.
	f, err := find(ctx, c.book(), id)
	if unsaved && f.stage == sounds.Gone {
		return sounds.Drafted, err
	}
	return f.stage, err
}

// Merge implements spool.Cluster.
func (c Cluster) Merge(ctx context.Context, id sounds.ID, chunks []sounds.Chunk) error {
	if err := c.Client.Merge(ctx, id, chunks); !errors.Is(err, probe.ErrUnknownMethod) {
		return err
	}
	return c.Own.merge(ctx, id, chunks)
}

// History implements spool.Cluster.
func (c Cluster) History(ctx context.Context) (disk.History, error) {
	status, err := ledger.Get(ctx, c.Ledger, &ledger.GetStatus{})
	if err != nil {
		return disk.History{}, err
	}
	page, err := c.book().Find(ctx, notes.Named(sounds.ChangesKey))
	return disk.History{Fork: status.Fork(), Changes: notes.Count(page.Value(sounds.ChangesKey))}, err
}

// Awaited reports whether the ledger says that some of a call's sound waits on a server.
func Awaited(ctx context.Context, book ledger.Finder, call ident.CallID) bool {
	for note, err := range ledger.EachNote(ctx, book, sounds.WaitingPrefix) {
		if err == nil && slices.Contains(sounds.WaitingCalls(note.Value, clock.Now()), call) {
			return true
		}
	}
	return false
}
