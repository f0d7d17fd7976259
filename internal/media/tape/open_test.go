//go:build open

package tape

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/media"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

// It fails: see journal/bugs/pause-between-trunks-listed-as-lost.md.
func TestAPauseInWhichTheRecordingAnchorMovesIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		draft, files := recording.Draft{Heading: recording.Heading{At: media.InstantOf(time.Now())}}, &store{}
		recorder, spec := NewRecorder(t.Context(), files, slog.New(slog.DiscardHandler)), &media.Spec{Track: media.Track{File: "f", From: draft.At}}
		c, near, far := recorder.Converse(spec, 1), &sender{ssrc: 1, code: 0x20}, &sender{ssrc: 2, code: 0x30}
		for frame := range 250 {
			if time.Sleep(packetTime); frame == 150 {
				c.Stop()
				c = recorder.Converse(spec, 2)
			}
			if c.Heard(far.next(frame, media.TypePCMU, frameSize)); frame < 50 || frame >= 200 {
				c.Said(near.next(frame, media.TypePCMU, frameSize))
			}
		}
		draft.Mark(time.Now(), recording.Stopped)
		c.Stop()
		recorder.Wait()
		var chunks []sounds.Chunk
		for _, chunk := range files.chunks {
			chunks = append(chunks, sounds.ChunkOf(chunk))
		}
		assembly := draft.Assemble(time.Now())
		assembly.Join(draft.ID, chunks)
		for _, note := range assembly.Close(time.Now(), false).Put {
			if made, _ := recording.Read(note); len(made.Gaps) > 0 {
				t.Errorf("BUG: the gaps are %v", made.Gaps)
			}
		}
	})
}
