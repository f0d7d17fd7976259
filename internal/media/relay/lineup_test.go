package relay

import (
	"testing"
	"time"

	"stayline/internal/base/config"
)

// The port's holder has never had the stream's call: that was an earlier holder's, or ended before its end was heard.
func TestAStreamFromBeforeACallIsNoPartOfIt(t *testing.T) {
	for _, rests := range []bool{false, true} {
		s := newSite(t)
		x, y := s.server(func(c *Config) { c.Media = config.Media{FirstPort: 20000, LastPort: 20001} }), s.server()
		old, _ := s.call(x, y, behindNAT)
		if x.Remove(old.spec.Anchor, old.spec.Call, old.spec.Epoch); !rests {
			x.expire(x.anchorAt(old.spec.Anchor), x.now()+time.Hour)
		}
		old.strays()
		a, b := s.call(x, y, behindNAT)
		old.misses(b)
		b.misses(old)
		a.reaches(b)
		b.reaches(a)
	}
}

func TestAPortThatAStreamStillComesToIsGivenOutLast(t *testing.T) {
	s := newSite(t)
	x := s.server(func(c *Config) { c.Media = config.Media{FirstPort: 20000, LastPort: 20015} })
	var ends []*end
	for range 4 {
		a, b := s.call(x, x)
		ends = append(ends, a, b)
	}
	for _, e := range ends {
		x.Remove(e.spec.Anchor, e.spec.Call, e.spec.Epoch)
	}
	ends[0].strays()
	for range len(ends) - 1 {
		if must(x.Allocate(x.ip, "call")) == ends[0].spec.Anchor {
			t.Fatal("it was given out while others were free")
		}
	}
}

// strays sends to a port that has no call, until that has noticed.
func (e *end) strays() {
	eventually(e.t, "the stream is noticed", func() bool {
		e.speak()
		next := e.holder.lineup.ports.Get(e.spec.Anchor)
		return next != nil && next.stray.Load() != nil
	})
}
