package mixer

import (
	"maps"
	"net/netip"
)

// Times and lengths are in frames.
const (
	// shortestLack is more than a few lost packets.
	shortestLack, longestLack = 5, 6000
	// lackRepeats is how many of a listener's frames tell of a lack.
	lackRepeats = 10
)

type stretch struct{ from, until int }

func (s stretch) empty() bool { return s.from >= s.until }

func (s stretch) with(other stretch) stretch {
	if s.empty() {
		return other
	}
	return stretch{min(s.from, other.from), max(s.until, other.until)}
}

// tally compares the speech that has come from an anchor with its Account.
type tally struct {
	party uint32
	count uint32 // What the Account has, if nothing has been lost since it last came.
	size  int    // The samples of the last packet.
	// heardAt is when any frame last came, and spokeAt until when all speech is accounted for.
	heardAt, spokeAt int
	pauses           stretch // Covers those that have ended since the Account last came.
}

// tallies outlast their seats, since an anchor may be gone for longer.
type tallies map[netip.AddrPort]*tally

func (all tallies) of(anchor netip.AddrPort, now int) *tally {
	if all[anchor] == nil {
		maps.DeleteFunc(all, func(_ netip.AddrPort, t *tally) bool { return now-t.heardAt > longestLack })
		all[anchor] = &tally{size: frameSize}
	}
	return all[anchor]
}

func (t *tally) spoke(now, size int) {
	t.endPause(now)
	t.count, t.heardAt, t.size = t.count+1, now, max(size, frameSize/2)
}

func (t *tally) endPause(now int) {
	if now-t.spokeAt >= shortestLack {
		t.pauses = t.pauses.with(stretch{t.spokeAt, now})
	}
	t.spokeAt = now
}

// settle takes a frame with an Account, and returns where that shows speech to have been lost.
func (all tallies) settle(t *tally, f *Frame, now int) (lost stretch) {
	short := int(int32(f.Timestamp - t.count))
	switch t.party = f.SSRC; {
	case f.Timestamp == 0 || f.Speaks == 0:
		t.spokeAt = now
	case f.Timestamp == inherited && short != 0: // Nothing shows what was said while it had no anchor.
		lost, t.spokeAt = stretch{max(t.heardAt, all.elsewhere(t).heardAt), now}, now
	case max(short, -short)*t.size >= shortestLack*frameSize:
		t.endPause(now)
		lost = stretch{max(t.pauses.from, all.elsewhere(t).spokeAt), t.pauses.until}
	}
	t.count, t.heardAt, t.pauses = f.Timestamp, now, stretch{}
	return lost
}

// elsewhere returns the latest times of a party's other anchors.
func (all tallies) elsewhere(t *tally) (latest tally) {
	for _, other := range all {
		if other != t && other.party == t.party {
			latest.heardAt, latest.spokeAt = max(latest.heardAt, other.heardAt), max(latest.spokeAt, other.spokeAt)
		}
	}
	return latest
}
