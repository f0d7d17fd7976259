package node

import (
	"context"
	"path/filepath"

	"stayline/internal/base/clock"
	"stayline/internal/base/trouble"
	"stayline/internal/sounds/spool"
	"stayline/internal/voicemail/late"
)

func (n *node) startSpool() *spool.Spool {
	return spool.Start(spool.Config{
		Dir: filepath.Join(n.cfg.DataDir, "unsent"), KeepFree: int64(n.cfg.Sounds.KeepFreeMB) << 20, Troubles: &trouble.Node, Log: n.log,
		Cluster: late.Cluster{Client: n.sounds, Ledger: n.ledger, Server: n.cfg.Name, Unsaved: n.unsaved.Has, Own: n.merger()},
	})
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
