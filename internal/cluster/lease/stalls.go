package lease

import (
	"slices"
	"time"

	"stayline/internal/base/clock"
)

// A server that is late while many others are is better waited for: its heirs would do no better, and a takeover adds to
// their load. So each renewal tells of its server's recent stalls, and the grantors wait in proportion to those that are
// common. Neither lengthens a grant, so no safety rests on them. See journal/common-stalls.md.

const (
	// Stalls are told in whole stallSteps. The lease's own length allows for shorter ones.
	stallStep = 100 * time.Millisecond
	// A stall is told of for half of stallsLast or more, and never for longer than that.
	stallsLast = 30 * time.Second
	// A silent server is waited for standsFactor times as long as machines have stood still, and no longer than Max.
	standsFactor = 2
	// The slack is starvesFactor times as long as servers have been kept from their cores, and no more than MaxSlack.
	// The factor is greater, since a process waits for the last of its threads.
	starvesFactor = 8
	// MaxSlack is the most by which past starvation puts off a server's replacement. It leaves time for a takeover within 5 s.
	MaxSlack = Max
	// Starvation that goes on, when no heir could work either, is waited for like a machine's stall, up to longestSlack.
	// It counts as going on for half of goesOnFor after its end, and never for longer than that.
	goesOnFor, longestSlack = MaxSlack, 8 * time.Second
)

// Stalls are the longest that a server has lately had.
type Stalls struct {
	// Stood is one of the holder itself, and so most likely of the whole machine.
	Stood time.Duration `cbor:"180,keyasint,omitzero" level:"2"`
	// Starved is one of the server's process while the holder ran, cut down to the part that counts starvesFactor times.
	Starved time.Duration `cbor:"181,keyasint,omitzero" level:"2"`
}

func stood(s Stalls) time.Duration   { return s.Stood }
func starved(s Stalls) time.Duration { return s.Starved }

// stallPeaks is what a holder remembers of stalls.
type stallPeaks struct{ stood, starved, starving peak }

func (p *stallPeaks) at(now clock.Boot) Stalls {
	past := min(p.starved.at(now, stallsLast).Truncate(stallStep), MaxSlack/starvesFactor)
	present := min(standsFactor*p.starving.at(now, goesOnFor), longestSlack) / starvesFactor
	return Stalls{
		Stood:   min(p.stood.at(now, stallsLast), Max/standsFactor).Truncate(stallStep),
		Starved: max(past, present.Truncate(stallStep)),
	}
}

// Starved says that the server's process has been kept from running for so long.
func (c *HolderCore) Starved(now clock.Boot, d time.Duration) {
	c.stalls.starved.note(now, stallsLast, d)
	c.stalls.starving.note(now, goesOnFor, d)
}

// Slack is how much longer than usual a server must seem to fail before it is replaced, because many have stalled.
func (c *HolderCore) Slack() time.Duration {
	if len(c.grantors) == 0 {
		return 0
	}
	return time.Duration(c.byMajority(func(g *grantorState) clock.Boot { return clock.Boot(g.last.Slack) }))
}

// sharedStall reports whether the holder has just stood still together with a majority of the grantors.
func (c *HolderCore) sharedStall(now clock.Boot) bool {
	woke := 0
	for i := range c.grantors {
		if s := &c.grantors[i].last; s.Woke && now.Sub(s.Echo) < Cautious {
			woke++
		}
	}
	return woke >= c.majority() && now.Sub(c.stoodAt) < Cautious
}

// woke reports whether the grantor is in a break in hearing servers, or in the grace that follows one.
func (c *GrantorCore) woke(now clock.Boot) bool {
	return now > c.witnessedUntil || now.Sub(c.witnessedFrom) < Cautious
}

// weighStalls follows each change of the servers, or of what one tells.
func (c *GrantorCore) weighStalls() {
	c.slack = max(starvesFactor*c.common(0, starved), standsFactor*c.common(0, stood))
	c.anyStood = slices.ContainsFunc(c.grants, func(g *grant) bool { return g.last.Stalls.Stood > 0 })
}

// waitFor returns how long a silent server is waited for. Only those that are heard now count, since machines that
// stood still together wake one by one, and know of it only then.
func (c *GrantorCore) waitFor(now clock.Boot) time.Duration {
	if !c.anyStood {
		return 0
	}
	return standsFactor * c.common(now.Add(-Cautious/2), stood)
}

// common returns the stall that over a third have had, of the servers heard since the given time. One server's is common
// only if there is no other.
func (c *GrantorCore) common(since clock.Boot, of func(Stalls) time.Duration) time.Duration {
	stalls := make([]time.Duration, 0, len(c.grants))
	for _, g := range c.grants {
		if !g.server.Fenced && g.heardAt > since {
			stalls = append(stalls, of(g.last.Stalls))
		}
	}
	if len(stalls) == 0 {
		return 0
	}
	slices.Sort(stalls)
	return stalls[max(0, len(stalls)-max(2, len(stalls)/3+1))]
}
