// Package chore repeats background work.
package chore

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
)

const maxPause, logEvery = 5 * time.Second, time.Minute

var failing = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: "stayline_task_failing", Help: "1 while one of a node's tasks for sound files, voicemail, queues or unsaved records fails.",
}, []string{"task"})

// Chore is one task.
type Chore struct {
	Name  string
	Every time.Duration // The pause between rounds.
	Do    func(context.Context) error
}

// Repeat runs rounds until ctx ends, and less often while they fail.
func (c Chore) Repeat(ctx context.Context, log *slog.Logger) {
	var logged time.Time
	gauge := failing.WithLabelValues(c.Name)
	for pause := time.Duration(0); clock.Pause(ctx, pause); {
		err := c.Do(ctx)
		if err == nil || ctx.Err() != nil {
			pause = c.Every
			gauge.Set(0)
			continue
		}
		pause = max(c.Every, min(pause*3/2, maxPause))
		if gauge.Set(1); time.Since(logged) > logEvery {
			logged = time.Now()
			log.Warn("a task fails, and is tried again", "task", c.Name, "error", err)
		}
	}
}

// Share returns a function to call after each piece of work. It rests so that the work takes one nth of the time, and
// reports whether ctx lasts.
func Share(ctx context.Context, n time.Duration) (rest func() bool) {
	const leastRest = 5 * time.Millisecond // A shorter sleep takes much longer than was asked.
	since := time.Now()
	return func() bool {
		if owed := min(time.Since(since)*(n-1), maxPause); owed >= leastRest {
			clock.Pause(ctx, owed)
			since = time.Now()
		}
		return ctx.Err() == nil
	}
}
