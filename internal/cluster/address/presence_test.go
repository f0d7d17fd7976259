package address

import (
	"testing"
	"time"
)

func TestTheTimeInWhichAnAddressWasMissing(t *testing.T) {
	at := func(ms int) time.Time {
		if ms == 0 {
			return time.Time{}
		}
		return time.Unix(1e9, 0).Add(time.Duration(ms) * time.Millisecond)
	}
	putBack := func(p *presence, ms int) {
		p.foundGone()
		p.found(at(ms-1), at(ms))
	}
	for name, c := range map[string]struct {
		story    func(*presence)
		from, to int
	}{
		"it stays":            {func(p *presence) { p.found(at(1500), at(1501)) }, 0, 0},
		"it is still missing": {func(p *presence) { p.removed(at(1400)) }, 1400, 0},
		"it is deleted":       {func(p *presence) { p.removed(at(1400)); putBack(p, 2900) }, 1400, 2900},
		"it expires unseen":   {func(p *presence) { p.removed(at(5500)); putBack(p, 5510) }, 4000, 5510},
		"no notice comes":     {func(p *presence) { putBack(p, 1500) }, 1000, 1500},
		"the notice is late":  {func(p *presence) { putBack(p, 2500); p.removed(at(2501)); p.found(at(2502), at(2503)) }, 1000, 2503},
		"it is deleted again": {func(p *presence) { putBack(p, 2500); p.removed(at(2900)); putBack(p, 2902) }, 2900, 2902},
		"a short one follows": {func(p *presence) { putBack(p, 2500); p.removed(at(2550)); putBack(p, 2552) }, 1000, 2500},
		"it is deleted often": {func(p *presence) {
			for ms := 1100; ms <= 2000; ms += 150 {
				p.removed(at(ms))
				putBack(p, ms+2)
			}
		}, 2000, 2002},
		"it is given up": {func(p *presence) { p.removed(at(1400)); p.end(at(2000)) }, 1400, 2000},
		"it is released": {func(p *presence) { p.end(at(1200)); p.removed(at(1500)) }, 0, 0},
	} {
		var p presence
		p.found(at(1000), at(1001))
		c.story(&p)
		if from, to := p.missing(); !from.Equal(at(c.from)) || !to.Equal(at(c.to)) {
			t.Errorf("%s: missing from %v to %v, want %v to %v", name, from, to, at(c.from), at(c.to))
		}
	}
}
