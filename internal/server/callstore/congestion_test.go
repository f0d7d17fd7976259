package callstore

import (
	"testing"
	"time"
)

func TestOnlyAStandingQueueAtTheStoreCountsAsCongestion(t *testing.T) {
	var c congestion
	now := time.Unix(1000, 0)
	saves := func(lasting, each time.Duration) {
		for end := now.Add(lasting); now.Before(end); now = now.Add(50 * time.Millisecond) {
			c.noteSave(now.Add(-each), now)
		}
	}
	expect := func(when string, want bool) {
		t.Helper()
		if c.congested(now) != want {
			t.Errorf("%s, congested is %v", when, !want)
		}
	}
	saves(time.Minute, time.Second)
	expect("with a slow disk", false)
	for range 2 {
		now = now.Add(10 * time.Second)
		saves(200*time.Millisecond, 10*time.Second)
		expect("after an outage", false)
	}
	saves(3*time.Second, 3*time.Second)
	expect("with a standing queue", true)
	saves(time.Millisecond, time.Second)
	expect("once a save is quicker", false)
	saves(3*time.Second, 3*time.Second)
	now = now.Add(slowSave)
	expect("with nothing left to save", false)
}
