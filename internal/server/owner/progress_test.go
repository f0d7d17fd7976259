package owner

import (
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/call"
)

func TestTimersNeitherPassAnEventNorWaitForGood(t *testing.T) {
	const longestQueue = 6
	random, now := rand.New(rand.NewPCG(1, 1)), time.Unix(1e9, 0)
	b := progress{takenUntil: now}
	var arrivals []time.Time
	for range 10000 {
		for len(arrivals) == 0 || len(arrivals) < longestQueue && random.IntN(5) < 3 {
			arrivals = append(arrivals, now)
		}
		now = now.Add(time.Second)
		if random.IntN(3) == 0 && b.take(call.Counted{}, len(arrivals), now) < now.Sub(arrivals[0]) {
			t.Fatal("the outcome of a save let timers pass an event")
		}
		arrivals = arrivals[1:]
		behind := b.take(call.Received{}, len(arrivals), now)
		if len(arrivals) == 0 && behind != 0 || len(arrivals) > 0 && behind < now.Sub(arrivals[0]) || behind > 2*longestQueue*time.Second {
			t.Fatalf("at %v timers are %v behind, with events of %v waiting", now, behind, arrivals)
		}
	}
}
