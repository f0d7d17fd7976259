package keypad

import (
	"slices"

	"stayline/internal/media/packet"
)

// Follower tells an end's presses apart, for whoever passes them on in another stream.
type Follower struct {
	recent [2]event // Newest first.
}

// Follow takes a packet of an event. It returns for how many ticks the key has been down, and whether the packet begins a press.
// Current is false for a late packet of an earlier press, which would count as a further one.
func (f *Follower) Follow(p packet.RTP) (ticks uint32, begins, current bool) {
	e, ok := parseEvent(p)
	last := &f.recent[0]
	known, newer := slices.IndexFunc(f.recent[:], func(r event) bool { return r.includes(e) }), int16(e.sequence-last.sequence)
	switch {
	case !ok || known > 0 || known < 0 && last.Key != 0 && last.SSRC == e.SSRC && newer < 0 && newer > -maxMisorder:
		return 0, false, false
	case known < 0:
		f.recent = [2]event{e, *last}
		return uint32(e.duration), true, true
	}
	if ticks = uint32(e.duration); e.Continues(last.Press) {
		ticks += e.timestamp - last.Timestamp
	}
	last.extend(e)
	return ticks, false, true
}
