package routing

import (
	"math/rand/v2"
	"slices"
)

// Share puts the target's trunks in the order in which this call tries them. Each place is drawn by weight from the
// trunks that are left, and those without a weight follow as they are listed.
func (t *Target) Share(random *rand.Rand) {
	if len(t.weights) == 0 {
		return
	}
	left, total := slices.Clone(t.Trunks), 0
	for _, trunk := range left {
		total += t.weights[trunk]
	}
	var drawn []string
	for total > 0 {
		i := 0
		for lot := random.IntN(total); lot >= t.weights[left[i]]; i++ {
			lot -= t.weights[left[i]]
		}
		drawn, total = append(drawn, left[i]), total-t.weights[left[i]]
		left = slices.Delete(left, i, i+1)
	}
	t.Trunks = slices.Concat(drawn, left)
}
