// Package logbuffer keeps a log that nobody reads, or whose disk hangs, from stopping the program that writes it.
package logbuffer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/base/queue"
	"stayline/internal/base/trouble"
)

// Blocked says that the log's destination takes nothing.
const Blocked trouble.Kind = "log_blocked"

// maxLines may wait, and as many be on their way out. Later ones are dropped.
const maxLines = 10000

var droppedLines = promauto.NewCounter(prometheus.CounterOpts{
	Name: "stayline_log_dropped_lines_total", Help: "Lines of the log that were dropped because standard error took none.",
})

// Buffer is a writer that never waits. Each Write is one line.
type Buffer struct {
	lines   *queue.Queue[[]byte]
	writing atomic.Pointer[time.Time] // Since when the destination has had its present line.
	stop    context.CancelFunc
	done    chan struct{}
}

// New passes lines on to out until Close.
func New(out io.Writer) *Buffer {
	ctx, stop := context.WithCancel(context.Background())
	b := &Buffer{lines: queue.New[[]byte](), stop: stop, done: make(chan struct{})}
	go b.run(ctx, out)
	go b.watch(ctx)
	return b
}

// Write implements io.Writer.
func (b *Buffer) Write(line []byte) (int, error) {
	if !b.lines.Add(bytes.Clone(line), maxLines) {
		droppedLines.Inc()
	}
	return len(line), nil
}

// Stall returns how long the destination has been busy with one line.
func (b *Buffer) Stall() time.Duration {
	if since := b.writing.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Close waits, but no longer than patience, for the lines that are left.
func (b *Buffer) Close(patience time.Duration) {
	b.stop()
	select {
	case <-b.done:
	case <-time.After(patience):
	}
}

func (b *Buffer) run(ctx context.Context, out io.Writer) {
	defer close(b.done)
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-b.lines.Ready():
		}
		for _, line := range b.lines.Take(nil) {
			b.writing.Store(new(time.Now()))
			if _, err := out.Write(line); err != nil {
				droppedLines.Inc()
			}
		}
		b.writing.Store(nil)
	}
}

func (b *Buffer) watch(ctx context.Context) {
	for clock.Pause(ctx, time.Second) {
		if stall := b.Stall(); stall > time.Second {
			trouble.Node.Raise(Blocked, fmt.Sprintf("its standard error has taken nothing for %v, so its log waits or is dropped", stall.Round(time.Second)))
		}
	}
}
