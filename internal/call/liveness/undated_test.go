package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A starved end or a congested line makes each copy late by its own amount.
func TestCopiesThatComeLateNeverDateAByeOutsideItsDoubt(t *testing.T) {
	t.Parallel()
	const sent = 60
	for seed := uint64(0); seed < 5000 && !t.Failed(); seed++ {
		r := rand.New(rand.NewPCG(seed, 0))
		var came []float64
		lossy := seed%2 == 1
		for i, age := range []float64{0, 0.5, 1.5, 3.5, 7.5} {
			if i == 0 {
				came = append(came, sent)
			} else if !lossy || r.IntN(2) == 0 {
				came = append(came, sent+age+0.9*r.Float64())
			}
		}
		slices.Sort(came)
		s := &story{Watch: new(NewWatch(start))}
		s.CalleeAnswered(start)
		s.answers(sent - 2 - 25*r.Float64())
		s.bye(came[0], false)
		for _, c := range came[1:] {
			if s.awaitsCopy(at(c)) {
				s.HungUpAgain(Arrival{At: at(c)}, at(c))
			}
		}
		bill := s.Bill()
		if miss := bill.Length() - sent*time.Second; miss.Abs() > max(bill.Doubt(), Precision) || !lossy && miss < -thirdCopy {
			t.Errorf("seed %d: copies at %.2f give %v with a doubt of %v", seed, came, bill.Length(), bill.Doubt())
		}
	}
}
