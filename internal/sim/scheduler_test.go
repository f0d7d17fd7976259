package sim

import (
	"slices"
	"testing"
	"time"
)

func TestNothingOvertakesTheRestOfAFrozenHandler(t *testing.T) {
	var (
		clock scheduler
		order []string
	)
	note := func(what string) func() { return func() { order = append(order, what) } }
	loop := &thread{scheduler: &clock}
	loop.freeze(time.Second)
	loop.finish(note("rest"))
	loop.Post(note("posted"))
	loop.Hurry(note("hurried"))
	for len(clock.events) > 0 {
		clock.step()
	}
	if !slices.Equal(order, []string{"rest", "hurried", "posted"}) {
		t.Errorf("the order was %v", order)
	}
}
