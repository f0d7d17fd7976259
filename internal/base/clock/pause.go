package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Pause waits for d, or until ctx ends, and reports whether ctx is still live.
func Pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// phase keeps the beats of different processes apart.
var phase = rand.N(time.Hour)

// Beat is Pause until the next multiple of the period. Goroutines that poll by it share their wake-ups, each of which
// costs far more than a look.
func Beat(ctx context.Context, period time.Duration) bool { return Pause(ctx, UntilBeat(period)) }

// UntilBeat returns how long Beat would wait.
func UntilBeat(period time.Duration) time.Duration {
	return period - (time.Duration(time.Now().UnixNano())+phase)%period
}
