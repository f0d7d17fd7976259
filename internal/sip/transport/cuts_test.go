package transport

import (
	"testing"
	"time"

	"stayline/internal/base/clock"
)

func TestAPeerMayBackOffAfterACutForAsLongAsThatLasted(t *testing.T) {
	at := func(seconds time.Duration) clock.Boot { return clock.Boot(time.Hour + seconds*time.Second) }
	var c cuts
	c.note(true, at(0))
	c.note(true, at(90))
	if since, again := c.note(false, at(91)), c.note(false, at(92)); since != at(0) || again != 0 {
		t.Errorf("its end is told as of a cut since %v, and then since %v", since, again)
	}
	if !c.excusesAt(at(180)) || c.excusesAt(at(180).Add(messageTimeout)) {
		t.Error("it does not excuse a peer for just 90 s and a message's time")
	}
}
