package node

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"stayline/internal/base/loop"
	"stayline/internal/base/panics"
)

// A loop hangs when it makes no progress for hungLooks looks. One that is behind, however far, still finishes functions or their parts.
// Looks are counted and not time, so that a stall of the whole process counts once.
const (
	lookEvery = 100 * time.Millisecond
	hungLooks = 30
	// lastLooks are what a hung loop gets to return, once its incarnation has ended.
	lastLooks = 10
)

var errHung = errors.New("a loop of the server hangs, and only a restart can end it")

// runWatched runs the loops until ctx ends. While one hangs it asks for a replacement, and goes on: the audio
// still flows, and there may be no other server. It returns errHung if it has to leave one running.
func runWatched(ctx context.Context, askReplacement func(), log *slog.Logger, loops ...*loop.Real) error {
	var running sync.WaitGroup
	for _, l := range loops {
		running.Go(func() {
			defer panics.Exit() // The runtime would first print every goroutine.
			l.Run(ctx)
		})
	}
	returned := make(chan struct{})
	go func() {
		running.Wait()
		close(returned)
	}()
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for left := lastLooks; left > 0; {
		select {
		case <-returned:
			return nil
		case <-ticker.C:
		}
		runtime.Gosched() // A timer puts it ahead of the goroutines that wait for a processor, as a loop may.
		stuck := 0
		for _, l := range loops {
			stuck = max(stuck, l.Look())
		}
		if stuck == hungLooks {
			go logHang(log) // The log may be what hangs.
		}
		if stuck >= hungLooks {
			if askReplacement(); ctx.Err() != nil {
				left--
			}
		}
	}
	return errHung
}

func logHang(log *slog.Logger) {
	log.Error("a loop of the server hangs; asking to be replaced", "stacks", loop.Stacks())
}
