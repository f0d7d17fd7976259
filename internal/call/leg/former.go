package leg

import (
	"net/netip"
	"time"

	"stayline/internal/media"
)

const (
	// A former anchor is asked every formerAskEvery whether its end still sends to it, and is dropped after formerAsks.
	formerAskEvery = 750 * time.Millisecond
	formerAsks     = 3
)

// former is the anchor that an end has just left in a drain. Some ends send to wherever their audio last came from, and
// that anchor went on sending until we had the end's 200. So it passes the end's audio on for a moment, and an end
// that still sends there is told again. It is not stored: an heir's own re-INVITE or probe does as much.
type former struct {
	anchor netip.AddrPort
	askAt  time.Time
	asks   int
	told   bool
}

func (f *former) settle(s Side) {
	switch {
	case !f.anchor.IsValid():
	case s.State != Up || !s.View.Reachable(f.anchor.Addr()) || f.asks == formerAsks && !f.askAt.After(s.Now):
		*f = former{}
	case !f.askAt.After(s.Now):
		f.asks, f.askAt, s.Reports = f.asks+1, s.Now.Add(formerAskEvery), append(s.Reports, f.anchor)
	}
}

// Left reports whether the end has just left the anchor.
func (a *Audio) Left(anchor netip.AddrPort) bool { return a.former.anchor == anchor }

// ReportOfFormer takes a report of the anchor that the end has just left.
func (a *Audio) ReportOfFormer(s Side, r media.Report) {
	switch f := &a.former; {
	case f.asks == 0:
	case !r.Flowing():
		*f = former{}
	case !f.told && s.State == Up:
		f.told = true
		s.offers().want(0)
	}
}
