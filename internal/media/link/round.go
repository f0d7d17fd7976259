package link

import (
	"iter"
	"time"
)

// briskLinks is how many of a server's links are probed briskly at once. When all servers are late, every link misses
// probes, and a hundred servers would otherwise send half a million a second.
const briskLinks = 12

// Round yields the index of each meter whose probe is due, and the probe's number. Among links of the same need the
// earlier go first, so that each stays brisk until it is judged.
func Round(meters []*Meter, now, calm time.Duration) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		room := [...]int{inDoubt: briskLinks, dead: briskLinks, sound: 0}
		for _, m := range meters {
			if m.need(now) == inDoubt {
				room[dead]--
			}
		}
		for i, m := range meters {
			every, need := calm, m.need(now)
			if room[need]--; room[need] >= 0 {
				every = 0
			}
			if number, due := m.probe(now, every); due && !yield(i, number) {
				return
			}
		}
	}
}
