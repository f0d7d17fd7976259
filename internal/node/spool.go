package node

import (
	"context"
	"path/filepath"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/sounds"
	"stayline/internal/sounds/client"
	"stayline/internal/sounds/spool"
)

func (n *node) startSpool() *spool.Spool {
	return spool.Start(spool.Config{
		Dir: filepath.Join(n.cfg.DataDir, "unsent"), Put: n.sounds.Put, Announce: n.announceSound, Log: n.log,
		Takes: func() bool {
			return n.sounds.Agree(n.sounds.Members(), client.Inquiry{}, func(s client.Standing) bool { return s.Takes })
		},
	})
}

func (n *node) announceSound(ctx context.Context, calls []ident.CallID) error {
	if n.store.Level() < level.Four {
		return nil
	}
	note := sounds.Waiting{At: clock.Now(), Calls: calls}.Note(n.cfg.Name)
	book := ledger.Notebook{Log: n.ledger}
	if len(calls) == 0 {
		if stored, err := book.Find(ctx, notes.Named(note.Key)); err != nil || len(stored.Notes) == 0 {
			return err
		}
	}
	_, err := book.Commit(ctx, notes.Txn{Put: []notes.Note{note}})
	return err
}

// awaitSpool gives the members drainTime to take the sound that waits. What they do not is sent after the next start.
func (n *node) awaitSpool(ctx context.Context) {
	waiting := n.spool.Load()
	if waiting == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, drainTime)
	defer cancel()
	for len(waiting.Calls()) > 0 {
		if !clock.Pause(ctx, pollEvery) {
			n.log.Warn("stopping with sound that the members have not taken; start this node again soon", "calls", len(waiting.Calls()))
			return
		}
	}
}
