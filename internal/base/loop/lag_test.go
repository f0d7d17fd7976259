package loop

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLagCoversWhatStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		go l.Run(t.Context())
		expect := func(lag time.Duration) func() {
			return func() {
				if l.Lag() != lag {
					t.Errorf("the lag is %v, not %v", l.Lag(), lag)
				}
			}
		}
		time.Sleep(time.Minute)
		l.Post(func() {
			l.Post(func() { time.Sleep(time.Second) })
			l.Post(expect(3 * time.Second))
			l.After(time.Second, expect(time.Second))
			time.Sleep(2 * time.Second)
		})
		time.Sleep(time.Minute)
		l.Post(expect(0))
		synctest.Wait()
	})
}
