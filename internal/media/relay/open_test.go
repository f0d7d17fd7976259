//go:build open

package relay

import "testing"

// See journal/bug-srtp-replay-without-witnesses.md.
func TestNothingCanBeReplayedThoughTheWitnessesAreLostToo(t *testing.T) {
	c := newSecretCall(t)
	for range 5 { // The stored position is from before these.
		c.recorded = append(c.recorded, c.speak())
	}
	c.clock.pass(tick)
	c.lose([]int{0, nearWitness, farWitness}, noWitness)
	for _, sealed := range c.recorded {
		c.secret.send(sealed, c.secret.spec.Anchor)
	}
	c.speak()
}
