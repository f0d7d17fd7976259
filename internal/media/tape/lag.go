package tape

import "slices"

// A backlog shows itself by gaining leastGain on its time in the second half of its first slip, and must then gain a packet in every longestLull.
const leastGain, longestLull = mostLead, 2 * slip

// lag tells a stalled link's backlog, which belongs where it was said, from a sender whose clock has paused. Both are far
// behind their timestamps, but only a backlog catches up.
type lag struct {
	held backlog
	// least is the smallest lateness of the present backlog, which it had at gainedAt.
	least, gainedAt int64
}

// pass takes a turn's packets, and returns those that can be placed. It sets the reel's catchingUp for them.
func (l *lag) pass(r *reel, packets backlog, now int64, more bool) backlog {
	if len(l.held) > 0 {
		packets, l.held = append(l.held, packets...), nil
	}
	follows := func(p heard) bool { return p.continues(r.last) && p.agreesWith(r.last) }
	late := func(p heard) int64 { return p.arrival - r.lastAt - p.aheadOf(r.last) }
	first := slices.IndexFunc(packets, func(p heard) bool { return follows(p) && late(p) > slip })
	if first < 0 {
		r.catchingUp = r.catchingUp && len(packets) == 0
		return packets
	}
	// The least lateness of all, and of those that came at once. Any link may bunch a few.
	began, last := packets[first].arrival, packets[first].arrival
	least, bunched := late(packets[first]), late(packets[first])
	for _, p := range packets[first:] {
		if follows(p) {
			if least, last = min(least, late(p)), p.arrival; p.arrival-began <= slip/2 {
				bunched = least
			}
		}
	}
	switch {
	case late(packets[first]) > longestStall:
		r.catchingUp = false
	case least <= slip && late(packets[first])-least > leastGain, bunched-least > leastGain, r.catchingUp && least <= l.least-packetLength:
		r.catchingUp, l.least, l.gainedAt = true, least, last
	case r.catchingUp:
		r.catchingUp = last-l.gainedAt < longestLull
	case more && last-began < slip && now-began < longestLull:
		packets, l.held = packets[:first], slices.Clone(packets[first:])
	}
	return packets
}
