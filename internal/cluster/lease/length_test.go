package lease

import (
	"testing"
	"time"

	"stayline/internal/base/clock"
)

func TestRenewalsSlowDownWithTheRoundTripButNotWithOneLateAnswer(t *testing.T) {
	l, now := length{configured: Default}, clock.Boot(time.Hour)
	for _, c := range []struct{ took, lasting, interval time.Duration }{
		{time.Millisecond, time.Second, Default / 4},
		{time.Second, time.Millisecond, Default / 4},
		{70 * time.Millisecond, 2 * stretchFor, Cautious / 10},
		{time.Millisecond, time.Millisecond, Default / 4},
	} {
		for until := now.Add(c.lasting); now < until; now = now.Add(l.interval()) {
			l.answered(now, c.took)
		}
		if l.interval() != c.interval {
			t.Errorf("after %v of round trips of %v, it renews every %v", c.lasting, c.took, l.interval())
		}
	}
}
