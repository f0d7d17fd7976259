package lease

import (
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
)

// LongLapse is the least time for which a majority must report a server as unheard before others may go on without it and
// without a fence. It outlasts an election, and a stall after which a server is likely to be lost.
//
// A server that has had no lease for so long cannot tell by itself whether it was cut off, or nobody had one. So each grantor
// says for how long it has made no such report. A majority that has made none since the lapse began meets any that could have.
const LongLapse = 3 * time.Second

// report notes that the grantor is telling a server that the incarnation has lapsed.
func (g *grant) report(now clock.Boot) {
	if g.heardAt == 0 || now.Sub(g.heardAt) >= LongLapse {
		g.reportedAt = now
	}
}

// unreported returns Status.Unreported. Of its earlier runs a grantor knows nothing.
func (c *GrantorCore) unreported(now clock.Boot, r Renewal) time.Duration {
	if r.Holding || c.view.Level < level.Five {
		return 0
	}
	if g := find(c.grants, r.Incarnation); g != nil {
		return now.Sub(max(c.started, g.reportedAt))
	}
	return 0
}

// resume ends a lapse that began at the given time.
func (c *HolderCore) resume(now, lapsed clock.Boot, effects *HolderEffects) {
	verdict, lapse := Verdict{Kind: Resumed, Incarnation: c.self}, now.Sub(lapsed)
	vouched := c.byMajority(func(g *grantorState) clock.Boot {
		if g.last.Unreported < lapse+ClockError(lapse) {
			return 0
		}
		return g.last.Echo
	})
	if vouched >= c.renewed && c.lapsedUnder == c.view.Members.Version {
		verdict.At, verdict.Lasted = now, lapse
	}
	c.state, effects.Verdicts = Resumed, append(effects.Verdicts, verdict)
}
