package music

import (
	"math"
	"sync"
)

// BuiltIn returns the default music: broken chords on a soft bell, in a loop of 12.8 s. Callers do not change it.
var BuiltIn = sync.OnceValue(func() []int16 {
	const (
		beat     = rate * 2 / 5
		ring     = 4 * beat
		attack   = rate / 100
		loudness = 3000
	)
	// C major, A minor, F major and G major, as MIDI notes within the telephone's band.
	chords := [...][4]float64{{72, 76, 79, 84}, {69, 72, 76, 81}, {65, 69, 72, 77}, {67, 71, 74, 79}}
	pattern := [...]int{0, 1, 2, 3, 2, 1, 2, 1}

	samples := make([]int16, len(chords)*len(pattern)*beat)
	for note := range len(chords) * len(pattern) {
		pitch := 440 * math.Exp2((chords[note/len(pattern)][pattern[note%len(pattern)]]-69)/12)
		for i := range ring {
			phase := 2 * math.Pi * pitch * float64(i) / rate
			left := 1 - float64(i)/ring
			envelope := min(float64(i)/attack, 1) * left * left * left
			// The last notes ring on into the first, so that the loop has no seam.
			samples[(note*beat+i)%len(samples)] += int16(loudness * envelope * (math.Sin(phase) + left*math.Sin(2*phase)/4))
		}
	}
	return samples
})
