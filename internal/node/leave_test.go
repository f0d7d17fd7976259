package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/cluster/address"
)

func TestAStopWaitsForCarriersTurns(t *testing.T) {
	for name, c := range map[string]struct{ turns, overAfter, want time.Duration }{
		"the drain is stuck":          {0, time.Hour, drainTime},
		"the last turn is late":       {time.Minute, time.Minute, time.Minute},
		"it is stuck after the turns": {time.Minute, time.Hour, time.Minute + afterTurns},
		"the turns have no end":       {time.Hour, time.Hour, longestDrain},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			over := awaitDrain(t.Context(), func(context.Context) (bool, time.Duration) {
				return time.Since(began) >= c.overAfter, max(0, c.turns-time.Since(began))
			})
			if took := time.Since(began); took != c.want || over != (c.want == c.overAfter) {
				t.Errorf("%s: the stop took %v, not %v; over: %t", name, took, c.want, over)
			}
		})
	}
}

func TestADrainedServerPassesAudioOnUntilItsHeirHasAnnouncedTwice(t *testing.T) {
	if linger := lingerFor(config.ModeARP); linger <= address.LastRepeat {
		t.Errorf("it stops after %v", linger)
	}
}
