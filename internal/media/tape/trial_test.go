package tape

import (
	"bytes"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
)

// The retry is due after 2 s, and its write takes 3 s.
func TestARefusedRecordingHasTheSoundFromItsRetryHoweverLateThatIsStored(t *testing.T) {
	for _, accepted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			files, near := &store{}, &sender{ssrc: 1}
			recorder := NewRecorder(t.Context(), files, slog.New(slog.DiscardHandler))
			running := media.Track{File: "f", From: media.InstantOf(time.Now())}
			refused := running
			refused.Paused, refused.Retry = true, media.InstantOf(time.Now().Add(2*time.Second))
			c := recorder.Converse(&media.Spec{Track: refused}, 1)
			for frame := range 250 {
				time.Sleep(packetTime)
				near.code = 0x20 + byte(frame/50)
				c.Said(near.next(frame, media.TypePCMU, frameSize))
			}
			if synctest.Wait(); len(files.chunks)+len(files.marks) > 0 || !c.Records(refused) {
				t.Error("it has stored sound without a draft, or has not kept its track")
			}
			if accepted && !c.Records(running) {
				t.Error("it does not go on")
			}
			c.Stop()
			recorder.Wait()
			for second, frames := range map[byte]int{0: 0, 2: 50, 3: 50, 4: 50} {
				stored := 0
				for _, chunk := range files.chunks {
					stored += bytes.Count(chunk.Audio, []byte{0x20 + second})
				}
				if accepted && stored != frames*frameSize || !accepted && stored+len(files.marks) > 0 {
					t.Errorf("accepted %t: %d samples of second %d are stored", accepted, stored, second)
				}
			}
			if !recorder.unstored.TryAcquire(maxUnstored) {
				t.Error("it still counts sound as unstored")
			}
		})
	}
}
