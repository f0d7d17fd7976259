package tape

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/base/nettest"
	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

// sender numbers one direction's packets.
type sender struct {
	ssrc     uint32
	sequence uint16
	code     byte
}

func (s *sender) next(frame int, payloadType uint8, size int) packet.RTP {
	s.sequence++
	return append(packet.NewRTP(nil, payloadType, false, s.sequence, uint32(frame*frameSize), s.ssrc), bytes.Repeat([]byte{s.code}, size)...)
}

// converse records five seconds, in which the callee always speaks, and returns the recording with its sound.
func converse(t *testing.T, caller func(frame int, from *sender, said func(packet.RTP))) (recording.Recording, []byte) {
	return converseUnless(t, func(int) bool { return false }, caller)
}

// converseUnless loses some of the callee's frames.
func converseUnless(t *testing.T, lost func(frame int) bool, caller func(frame int, from *sender, said func(packet.RTP))) (recording.Recording, []byte) {
	near, far := &sender{ssrc: 1, code: 0x20}, &sender{ssrc: 2, code: media.Absent}
	return recordFrames(t, func(frame int, c *Conversation) {
		caller(frame, near, c.Said)
		if p := far.next(frame, media.TypePCMU, frameSize); !lost(frame) {
			c.Heard(p)
		}
	})
}

// recordFrames records what it is given at each frame of five seconds.
func recordFrames(t *testing.T, each func(frame int, c *Conversation)) (recording.Recording, []byte) {
	draft, files := recording.Draft{Heading: recording.Heading{At: media.InstantOf(time.Now())}}, &store{}
	recorder := NewRecorder(t.Context(), files, slog.New(slog.DiscardHandler))
	c := recorder.Converse(&media.Spec{Track: media.Track{File: "f", From: draft.At}}, 1)
	for frame := range 250 {
		time.Sleep(packetTime)
		each(frame, c)
	}
	draft.Mark(time.Now(), recording.Stopped)
	c.Stop()
	recorder.Wait()
	var chunks []sounds.Chunk
	for _, chunk := range append(files.chunks, files.marks...) {
		chunks = append(chunks, sounds.ChunkOf(chunk))
	}
	assembly := draft.Assemble(time.Now())
	assembly.Level = level.Highest
	if !assembly.Ended(chunks) || assembly.Ended(chunks[:len(files.chunks)]) {
		t.Error("the mark does not say when the chunks have ended")
	}
	audio := assembly.Join(draft.ID, chunks)
	for _, note := range assembly.Close(time.Now(), false).Put {
		if made, is := recording.Read(note); is {
			return made, audio
		}
	}
	t.Fatal("no recording was stored")
	return recording.Recording{}, nil
}

func TestAConversationTellsSilenceFromLoss(t *testing.T) {
	var late []packet.RTP
	// burst holds packets back, and then sends so many at a time.
	burst := func(held, atOnce int) func(int, *sender, func(packet.RTP)) {
		return func(frame int, from *sender, said func(packet.RTP)) {
			if late = append(late, from.next(frame, 0, frameSize)); len(late) == held || frame == 149 {
				for range min(atOnce, len(late)) {
					said(late[0])
					late = late[1:]
				}
			}
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(frame int, from *sender, said func(packet.RTP)) // From 1 s to 3 s.
		gaps      string
		frames    int
	}{
		"lost packets":           {func(frame int, from *sender, _ func(packet.RTP)) { from.next(frame, 0, frameSize) }, "[{1000 2000 lost caller}]", 150},
		"suppressed silence":     {func(int, *sender, func(packet.RTP)) {}, "[]", 150},
		"a key":                  {func(frame int, from *sender, said func(packet.RTP)) { said(from.next(frame, 101, 4)) }, "[]", 150},
		"another codec":          {func(frame int, from *sender, said func(packet.RTP)) { said(from.next(frame, 9, frameSize)) }, "[{1000 2000 lost caller}]", 150},
		"bursts":                 {burst(25, 25), "[]", 250},
		"a burst of two seconds": {burst(100, 100), "[]", 250},
	} {
		synctest.Test(t, func(t *testing.T) {
			made, audio := converse(t, func(frame int, from *sender, said func(packet.RTP)) {
				if frame >= 50 && frame < 150 {
					c.meanwhile(frame, from, said)
				} else {
					said(from.next(frame, media.TypePCMU, frameSize))
				}
			})
			if gaps, frames := fmt.Sprint(made.Shown().Gaps), bytes.Count(audio, []byte{0x20, media.Quiet})/frameSize; gaps != c.gaps || frames != c.frames {
				t.Errorf("%s: it has %d frames and the gaps %s", name, frames, gaps)
			}
			load := func(uint32) ([]byte, error) { return audio, nil }
			file, err := io.ReadAll(made.WAV(load))
			nettest.Must(t, err)
			if name == "lost packets" {
				nettest.Must(t, iotest.TestReader(made.WAV(load), file))
			}
			if labelled := bytes.Contains(file, []byte("lost (caller)")); !bytes.HasPrefix(file[44:], sounds.WAV(audio)[44:]) || labelled != (c.gaps != "[]") {
				t.Errorf("%s: the file has other sound, or its label is %v", name, labelled)
			}
		})
	}
}

func TestSpeechThatComesTooLateForItsPlaceLeavesAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late []packet.RTP
		made, audio := converse(t, func(frame int, from *sender, said func(packet.RTP)) {
			late = append(late, from.next(frame, media.TypePCMU, frameSize))
			for ; len(late) > 0 && (frame < 25 || frame >= 200 || len(late) > 100); late = late[1:] {
				said(late[0])
			}
		})
		if lacks := int64(5000 - bytes.Count(audio, []byte{0x20})/8); made.Shown().LostMS < lacks {
			t.Errorf("it lacks %d ms, and lists %v", lacks, made.Shown().Gaps)
		}
	})
}

type discard struct{ media.Files }

func (discard) Put(context.Context, media.Chunk) error { return nil }

// BenchmarkConversation is a server's work for one second of one recorded call, up to the store.
func BenchmarkConversation(b *testing.B) {
	c := &Conversation{recorder: NewRecorder(b.Context(), discard{}, slog.New(slog.DiscardHandler)), zero: time.Now()}
	c.channels[0].marksHoles, c.channels[1].marksHoles = true, true
	buffer, frame := make([]byte, 12+frameSize), 0
	for b.Loop() {
		for range time.Second / packetTime {
			frame++
			c.zero = time.Now().Add(-time.Duration(frame) * packetTime)
			p := packet.NewRTP(buffer[:0], media.TypePCMU, false, uint16(frame), uint32(frame*frameSize), 1)[:len(buffer)]
			c.Said(p)
			c.Heard(p)
		}
		c.turn(true)
	}
}

func TestSpeechThatIsMissingIsListed(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			// A fault loses the oldest packets or the newest, and holds the rest back. They then come so many at a time.
			from, length, pace := 10+random.IntN(40), 10+random.IntN(150), 1+random.IntN(8)*random.IntN(8)
			kept, keepsOldest, afterKey := random.IntN(2)*random.IntN(2*length), random.IntN(2) == 0, random.IntN(2) == 0
			var waiting []packet.RTP
			made, audio := converse(t, func(frame int, near *sender, said func(packet.RTP)) {
				if frame == from && afterKey {
					said(near.next(frame, 101, 4))
				}
				switch waiting = append(waiting, near.next(frame, media.TypePCMU, frameSize)); {
				case frame < from || frame >= from+length:
					for range min(pace, len(waiting)) {
						said(waiting[0])
						waiting = waiting[1:]
					}
				case keepsOldest:
					waiting = waiting[:min(kept, len(waiting))]
				default:
					waiting = waiting[max(0, len(waiting)-kept):]
				}
			})
			samples := bytes.Count(audio, []byte{0x20})
			for i := from * frameSize; afterKey && i < (from+1)*frameSize; i++ {
				if audio[media.Channels*i] == media.Quiet { // The key arrived, and is recorded as silence.
					samples++
				}
			}
			if lacks := int64(5000 - samples/8); lacks-made.Shown().LostMS >= 100 {
				t.Errorf("seed %d lacks %d ms, and lists %v", seed, lacks, made.Shown().Gaps)
			}
		})
	}
}

func TestSpeechThatBeginsInAnOutageAfterComfortNoiseIsListed(t *testing.T) {
	for _, speaks := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cut := func(frame int) bool { return frame >= 20 && frame < 230 }
			made, audio := converseUnless(t, cut, func(frame int, near *sender, said func(packet.RTP)) {
				switch {
				case frame == 10:
					said(near.next(frame, typeComfortNoise, 1))
				case frame < 10 || frame >= 230:
					said(near.next(frame, media.TypePCMU, frameSize))
				case speaks && frame >= 100:
					near.next(frame, media.TypePCMU, frameSize)
				}
			})
			// The callee's gap would hide the caller's in the list.
			if listed := audio[media.Channels*100*frameSize] == media.Absent; listed != speaks {
				t.Errorf("the gaps are %v", made.Gaps)
			}
		})
	}
}
