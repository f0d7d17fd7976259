package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Seconds is a time as a scenario writes it.
type Seconds float64

// Duration converts it.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Millis is a time in milliseconds.
type Millis float64

// Duration converts it.
func (m Millis) Duration() time.Duration {
	return time.Duration(float64(m) * float64(time.Millisecond))
}

// Range is a uniform range, written [low, high].
type Range[T ~float64] []T

// Draw picks a value.
func (r Range[T]) Draw(random *rand.Rand) T { return r[0] + T(random.Float64())*(r[1]-r[0]) }

// Skew gives the first item TopShare, and weights the rest by rank^-Zipf. The zero Skew is even.
type Skew struct {
	TopShare float64 `yaml:"top_share"`
	Zipf     float64 `yaml:"zipf"`
}

// Weights returns the shares of n items, which add up to 1.
func (s Skew) Weights(n int) []float64 {
	weights := make([]float64, n)
	first, rest := 0, 1.0
	if s.TopShare > 0 && n > 1 {
		weights[0], first, rest = s.TopShare, 1, 1-s.TopShare
	}
	var sum float64
	for i := first; i < n; i++ {
		weights[i] = math.Pow(float64(i+1), -s.Zipf)
		sum += weights[i]
	}
	for i := first; i < n; i++ {
		weights[i] *= rest / sum
	}
	return weights
}

// Picker draws indexes in proportion to weights. It holds their running totals.
type Picker []float64

// NewPicker takes weights of any sum above zero.
func NewPicker(weights []float64) Picker {
	picker := make(Picker, len(weights))
	var sum float64
	for i, weight := range weights {
		sum += weight
		picker[i] = sum
	}
	return picker
}

// Pick draws an index.
func (p Picker) Pick(random *rand.Rand) int {
	i, _ := slices.BinarySearch(p, (1-random.Float64())*p[len(p)-1])
	return i
}

// apportion deals total items out by weights that add up to 1, so that each count is within one of its share.
func apportion(total int, weights []float64) []int {
	counts := make([]int, len(weights))
	var share float64
	var dealt int
	for i, weight := range weights {
		share += weight
		counts[i] = int(math.Round(share*float64(total))) - dealt
		dealt += counts[i]
	}
	return counts
}

// deal returns total indexes of weights in random order, each as often as its share.
func deal(total int, weights []float64, random *rand.Rand) []int {
	dealt := make([]int, 0, total)
	for index, count := range apportion(total, weights) {
		dealt = append(dealt, slices.Repeat([]int{index}, count)...)
	}
	random.Shuffle(len(dealt), func(i, j int) { dealt[i], dealt[j] = dealt[j], dealt[i] })
	return dealt
}
