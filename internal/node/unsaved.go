package node

import (
	"context"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"stayline/internal/base/chore"
	"stayline/internal/base/ident"
	"stayline/internal/records/archive"
	"stayline/internal/records/unsaved"
)

// keepUnsaved keeps the records of emergency calls that the store has not taken, and stores those that earlier incarnations left.
func (n *node) keepUnsaved(ctx context.Context, group *errgroup.Group) {
	n.unsaved = unsaved.New(filepath.Join(n.cfg.DataDir, "unsaved"), n.log)
	recovery := chore.Chore{Name: "unsaved_records", Every: unsaved.RecoverEvery, Do: func(ctx context.Context) error {
		return n.unsaved.Recover(ctx, archive.NewReader(n.store, n.ledger), func(id ident.CallID, file []byte) error {
			outcome := make(chan error, 1)
			if in := n.running.Load(); in == nil || !in.ask(ctx, func() { outcome <- in.server.RecoverRecord(id, file) }) {
				return nil // The next round has an incarnation.
			}
			return <-outcome
		})
	}}
	group.Go(func() error {
		n.unsaved.Write(ctx)
		return nil
	})
	group.Go(func() error {
		recovery.Repeat(ctx, n.log)
		return nil
	})
}
