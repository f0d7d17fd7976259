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

// former is the anchor that an end has just left in a drain or a Trial. Some ends send to wherever their audio last came from, and
// that anchor went on sending until we had the end's 200. So it passes the end's audio on for a moment, and an end
// that still sends there is told again. An heir must know of it, or it would go on recording through a pause.
type former struct {
	Anchor netip.AddrPort `cbor:"1,keyasint" level:"2"`
	AskAt  time.Time      `cbor:"2,keyasint" level:"2"`
	Told   bool           `cbor:"3,keyasint,omitempty" level:"2"`
	asks   int
}

func leaving(anchor netip.AddrPort, now time.Time) former {
	if !anchor.IsValid() {
		return former{}
	}
	return former{Anchor: anchor, AskAt: now.Add(formerAskEvery)}
}

func (f *former) settle(s Side) {
	switch {
	case !f.Anchor.IsValid():
	case s.State != Up || f.Anchor == s.Audio.Anchor || !s.View.Reachable(f.Anchor.Addr()) || f.asks == formerAsks && !f.AskAt.After(s.Now):
		f.drop(s)
	case s.Audio.Trial != NoTrial && f.AskAt.IsZero():
	case !f.AskAt.After(s.Now):
		f.asks, f.AskAt, s.Reports = f.asks+1, s.Now.Add(formerAskEvery), append(s.Reports, f.Anchor)
	}
}

func (f *former) drop(s Side) {
	*f = former{}
	s.Note(Learnt)
}

// Left reports whether the end has just left the anchor.
func (a *Audio) Left(anchor netip.AddrPort) bool { return a.Former.Anchor == anchor }

// ReportOfFormer takes a report of the anchor that the end has just left.
func (a *Audio) ReportOfFormer(s Side, r media.Report) {
	switch f := &a.Former; {
	case a.Trial != NoTrial && a.Onward.IsValid():
	case a.Trial == Away:
		a.trials.stayed = r.Flowing()
	case a.Trial == Back && !r.Flowing(), a.Trial == NoTrial && f.asks == 0:
	case !r.Flowing():
		f.drop(s)
	case !f.Told && s.State == Up:
		f.Told = true
		s.offers().want(0)
	}
}
