//go:build open

package sim

import "testing"

// journal/bugs/cut-off-server-is-tried-with-live-calls.md
func TestAServerWhoseEndsIgnorePingsGetsNoCallBackInACut(t *testing.T) {
	tell(t, func(s *stage) {
		if silence := s.triedInACut(); silence > 0 {
			t.Errorf("BUG: a trial silenced the call for %v", silence)
		}
	})
}
