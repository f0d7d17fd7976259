package tape

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
)

func TestACallersSilenceLeavesAMarkEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		s.talk(0, 100, 1, 0)
		time.Sleep(7500 * time.Millisecond)
		s.finished()
		s.recorder.Wait()
		if len(s.silences) != 7 || slices.Max(s.silences) < 9*media.SampleRate || len(s.file(t)) != 100*frameSize {
			t.Errorf("the marks are at %v, and the message has %d samples", s.silences, len(s.file(t)))
		}
	})
}
