package member

import "testing"

func TestRaftIsKnownToHaveAppliedOnlyWhatPrecedesItsLastHandout(t *testing.T) {
	s := strides{from: 9000, to: 9000}
	for _, step := range []struct{ handed, doubtful uint64 }{
		{0, 0}, {9100, 100}, {9100, 100}, {15_000, 5900}, {15_000, 5900}, {15_001, 1},
	} {
		if got := s.note(step.handed); got != step.doubtful {
			t.Errorf("up to %d, %d entries are in doubt, not %d", step.handed, got, step.doubtful)
		}
	}
}
