package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACalendarStepsAtOnceAndSlewsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCalendar()
		expect := func(after, want time.Duration) {
			t.Helper()
			if time.Sleep(after); time.Until(c.Now()) != want {
				t.Fatalf("it is ahead by %v, not %v", time.Until(c.Now()), want)
			}
		}
		c.Correct(time.Hour, -time.Second)
		expect(0, time.Hour)
		expect(1000*time.Second, time.Hour-time.Second/2)
		expect(time.Hour, time.Hour-time.Second)
		c.Correct(0, time.Second)
		expect(1000*time.Second, time.Hour-time.Second/2)
		c.Correct(0, 0)
		expect(time.Hour, time.Hour-time.Second/2)
	})
}
