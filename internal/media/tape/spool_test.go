package tape

import (
	"testing"
	"testing/synctest"

	"stayline/internal/media"
)

// shelf counts the samples that are left to it.
type shelf struct{ left int }

func (s *shelf) Keep(chunk media.Chunk) func(bool) {
	return func(left bool) {
		if left {
			s.left += len(chunk.Audio)
		}
	}
}

func TestSoundForWhichMemoryHasNoRoomIsLeftToTheSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, spool := record(t), &shelf{}
		s.recorder.Spool = spool
		s.recorder.unstored.TryAcquire(maxUnstored)
		s.talk(0, 100, 1, 0)
		if taped := s.finished(); spool.left != 100*frameSize || taped.Stored != 0 {
			t.Errorf("the spool has %d samples; %+v", spool.left, taped)
		}
	})
}
