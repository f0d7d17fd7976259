package harness

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/lab/scenario"
)

const (
	// shareNiceness puts the endpoints' signalling ahead of the nodes' ordinary threads and behind their audio. Real phones
	// do not slow down with a busy server, and a run in which they do is void.
	shareNiceness = -6
	// stormNiceness holds from a power cycle until stormTail after it, when the endpoints do the work of every phone's
	// own processor. At other times it would only make the servers' audio wait.
	stormNiceness, stormTail = -10, 5 * time.Second
)

// prioritize sets the niceness of a share's process until ctx ends. Without the privilege the share stays level
// with the nodes.
func (h *harness) prioritize(ctx context.Context, share int) {
	const every = 100 * time.Millisecond
	rank, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // It is 20 less the niceness.
	for last := 0; err == nil && ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(every)) {
		niceness, at := shareNiceness, time.Since(h.runStart)
		for _, b := range h.Scenario.Bursts {
			if b.Kind == scenario.PowerCycle && at > b.At.Duration()-every && at < (b.At+b.Off+b.Over).Duration()+stormTail {
				niceness = stormNiceness
			}
		}
		if niceness != last {
			renice(share, 20-rank+last, 20-rank+niceness)
			last = niceness
		}
	}
}

// renice changes those threads of a process that have a given niceness, and so leaves alone the audio's, which raise themselves.
func renice(process, from, to int) {
	eachThread(process, func(thread int) {
		if rank, err := unix.Getpriority(unix.PRIO_PROCESS, thread); err == nil && 20-rank == from {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread, to)
		}
	})
}
