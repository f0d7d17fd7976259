package music

import (
	"math"
	"sync"

	"stayline/internal/media"
)

// Ringing returns one period of a ringing tone (ITU-T E.180). Callers do not change it.
func Ringing(tone media.Tone) []int16 {
	switch tone {
	case media.NorthAmerican:
		return northAmerican()
	case media.British:
		return british()
	default:
		return european()
	}
}

var (
	northAmerican = cadence([]float64{440, 480}, 2000, 4000)
	british       = cadence([]float64{400, 450}, 400, 200, 400, 2000)
	european      = cadence([]float64{425}, 1000, 4000)
)

// cadence sounds the pitches for the first length, pauses for the second, and so on.
func cadence(hertz []float64, milliseconds ...int) func() []int16 {
	loudness := 5000 / float64(len(hertz)) // About -13 dBm0 for one pitch, or -19 for each of two.
	return sync.OnceValue(func() (samples []int16) {
		for n, length := range milliseconds {
			part := make([]int16, length*rate/1000)
			for i := 0; n%2 == 0 && i < len(part); i++ {
				for _, pitch := range hertz {
					part[i] += int16(loudness * math.Sin(2*math.Pi*pitch*float64(i)/rate))
				}
			}
			samples = append(samples, part...)
		}
		return samples
	})
}
