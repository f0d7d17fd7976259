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

func (n *node) openUnsaved() {
	n.unsaved = unsaved.Open(filepath.Join(n.cfg.DataDir, "unsaved"), n.log)
}

// keepUnsaved keeps the files of emergency calls that the store has not taken. A server also stores those that earlier incarnations left.
func (n *node) keepUnsaved(ctx context.Context, group *errgroup.Group) {
	recovery := chore.Chore{Name: "unsaved_records", Every: unsaved.RecoverEvery, Do: func(ctx context.Context) error {
		return n.unsaved.Recover(ctx, archive.NewReader(n.store, n.ledger), func(id ident.CallID, file []byte) error {
			outcome := make(chan error, 1)
			if in := n.running.Load(); in == nil || !in.ask(ctx, func() { outcome <- in.server.RecoverRecord(id, file) }) {
				return nil // The next round has an incarnation, if this is a server.
			}
			return <-outcome
		})
	}}
	run := func(task func()) {
		group.Go(func() error {
			task()
			return nil
		})
	}
	run(func() { n.unsaved.Write(ctx) })
	run(func() { recovery.Repeat(ctx, n.log) })
	if !n.cfg.Server {
		return
	}
	run(func() { n.unsaved.Send(ctx, n.store.Probe(), n.view.Load) })
	for _, member := range n.view.Load().Members.List {
		run(func() { n.unsaved.Fetch(ctx, n.store.Probe(), member) })
	}
}
