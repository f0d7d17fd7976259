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

func TestSpeechThatNeverReachedAMixerIsListed(t *testing.T) {
	for _, spoke := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			draft, files := recording.Draft{Heading: recording.Heading{At: media.InstantOf(time.Now())}}, &store{}
			recorder := NewRecorder(t.Context(), files, slog.New(slog.DiscardHandler))
			c := recorder.Converse(&media.Spec{Track: media.Track{File: "f", From: draft.At}}, 1)
			peer, mixer := &sender{ssrc: 1, code: 0x20}, &sender{ssrc: 2}
			for frame := range 150 {
				time.Sleep(packetTime)
				if mixer.code = media.Quiet; frame < 50 || frame >= 100 {
					c.Beside(peer.next(frame, media.TypePCMU, frameSize))
					mixer.code = peer.code
				} else if spoke {
					peer.sequence++
				}
				c.Mixed(mixer.next(frame, media.TypePCMU, frameSize))
			}
			c.Stop()
			recorder.Wait()
			var chunks []sounds.Chunk
			for _, chunk := range files.chunks {
				chunks = append(chunks, sounds.ChunkOf(chunk))
			}
			audio := draft.Assemble(time.Now()).Join(draft.ID, chunks)
			for frame := 55; frame < 149; frame++ {
				if lost := audio[media.Channels*frame*frameSize+1] == media.Absent; lost != (spoke && frame < 100) {
					t.Fatalf("the peer spoke: %t; frame %d is lost: %t", spoke, frame, lost)
				}
			}
		})
	}
}
