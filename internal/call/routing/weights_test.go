package routing

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTrunksAreDrawnByWeightAndSparesComeLast(t *testing.T) {
	random, orders, listed := rand.New(rand.NewPCG(1, 2)), map[string]int{}, []string{"spare", "a", "none", "b"}
	for range 4000 {
		target := Target{Trunks: listed, weights: map[string]int{"a": 3, "b": 1, "none": 0, "unfit": 5}}
		target.Share(random)
		orders[strings.Join(target.Trunks, " ")]++
	}
	if first, second := orders["a b spare none"], orders["b a spare none"]; first+second != 4000 || first < 2900 || first > 3100 {
		t.Errorf("the orders are %v", orders)
	}
}
