//go:build open && slow

package interop

import (
	"testing"

	"stayline/internal/base/config"
)

// See journal/bugs/stock-jssip-loses-crossed-hold.md.
func TestAnOrdinaryPageWhoseHoldCrossesTheHeirsReinvite(t *testing.T) {
	withEachBrowser(t, config.ModeARP, func(s *site, m *model) {
		ann, bob := s.newPhone(m, setup{server: 0}), s.newPhone(baresip, setup{server: 1})
		ann.call(bob)
		ann.say("unguard")
		ann.say("cross")
		ann.expect("> cross")
		s.strikeHolder(ann, lose)
		if outcome := ann.expect("call is held|call 0 ended.*"); outcome != "call is held" {
			s.t.Errorf("BUG: the hold failed: %s", outcome)
		}
	})
}
