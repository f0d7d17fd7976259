//go:build open

package sim

import "testing"

// See journal/bug-late-transfer-of-a-lenient-phone.md.
func TestNoTransferIsMadeLateForAPhoneThatAcceptsAnyNotify(t *testing.T) {
	tellIn(t, Plan{Seed: 2, Connected: true}, func(s *stage) {
		s.bob.Quirks.AcceptsAnyNotify = true
		loseAcceptedRefer(s)
	})
}
