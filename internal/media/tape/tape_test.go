package tape

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/media/spoken"
)

const frameSize = 160

// store takes chunks unless it is full or hung.
type store struct {
	media.Files
	full, hung, refusesFirst atomic.Bool
	mu                       sync.Mutex
	chunks, marks            []media.Chunk
	silences                 []int64
}

func (s *store) Put(ctx context.Context, chunk media.Chunk) error {
	if s.hung.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	if s.full.Load() || s.refusesFirst.Load() && chunk.Offset == 0 {
		return errors.New("full")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case len(chunk.Audio) > 0:
		s.chunks = append(s.chunks, chunk)
	case strings.HasSuffix(chunk.File, ".1"):
		s.silences = append(s.silences, chunk.Offset)
	default:
		s.marks = append(s.marks, chunk)
	}
	return nil
}

func (s *store) file(t *testing.T) (audio []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	slices.SortFunc(s.chunks, func(a, b media.Chunk) int { return int(a.Offset - b.Offset) })
	for _, c := range s.chunks {
		if int(c.Offset) < len(audio) || time.Duration(len(c.Audio))*sampleTime > media.ChunkTime {
			t.Fatalf("a chunk of %d at %d follows %d", len(c.Audio), c.Offset, len(audio))
		}
		audio = slices.Concat(audio, bytes.Repeat([]byte{media.Quiet}, int(c.Offset)-len(audio)), c.Audio)
	}
	return audio
}

type session struct {
	*Recording
	store
	spec media.Spec
	news chan struct{}
}

func record(t *testing.T) *session {
	s := &session{spec: media.Spec{Tap: media.Tap{File: "f", From: media.InstantOf(clock.Now())}}, news: make(chan struct{}, 2)}
	recorder := NewRecorder(t.Context(), &s.store, slog.New(slog.DiscardHandler))
	s.Recording = recorder.Start(&s.spec, 1, func() { s.news <- struct{}{} })
	t.Cleanup(recorder.Wait)
	return s
}

func (s *session) finished() media.Taped {
	s.spec.Tap.Until = media.InstantOf(clock.Now())
	for s.Follow(&s.spec); !s.Taped().Done; {
		<-s.news
	}
	return s.Taped()
}

// speech is loud, and tells its frames apart.
func speech(frame int) []byte { return bytes.Repeat([]byte{byte(frame % 64)}, frameSize) }

func (s *session) talk(first, frames int, ssrc, timestamp uint32) {
	for i := range frames {
		time.Sleep(packetTime)
		s.Hear(append(packet.NewRTP(nil, 0, false, uint16(first+i), timestamp+uint32(i*frameSize), ssrc), speech(first+i)...), media.PCMU)
	}
}

func TestJitterLossAndSuppressedSilenceShiftNothing(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			s, r := record(t), rand.New(rand.NewPCG(seed, 0))
			var want []byte
			sequence, timestamp, pause := uint16(65500), r.Uint32(), 0
			for frame := range 600 {
				time.Sleep(packetTime)
				if pause--; frame > 9 && frame < 400 && r.IntN(100) == 0 {
					pause = 10 + r.IntN(100)
				}
				if pause <= 0 {
					sequence++
				}
				if pause > 0 || frame > 0 && frame < 599 && r.IntN(30) == 0 {
					want = append(want, bytes.Repeat([]byte{media.Quiet}, frameSize)...)
					continue
				}
				want = append(want, speech(frame)...)
				p := append(packet.NewRTP(nil, 0, false, sequence, timestamp+uint32(frame*frameSize), 7), speech(frame)...)
				for range 1 + r.IntN(20)/19 {
					time.AfterFunc(min(time.Duration(frame), 1)*time.Duration(r.IntN(45))*time.Millisecond, func() { s.Hear(p, media.PCMU) })
				}
			}
			time.Sleep(time.Second)
			if taped, got := s.finished(), s.file(t); !bytes.Equal(got, want) || taped.Spoke != 12*time.Second || taped.Lost != 0 {
				t.Errorf("seed %d: the file has %d samples of %d, or others; %+v", seed, len(got), len(want), taped)
			}
		})
	}
}

func TestANewStreamOrClockIsPlacedByItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		s.talk(0, 100, 1, 5000)
		s.talk(100, 100, 2, 1<<31)
		s.talk(200, 100, 2, 0)
		s.finished()
		for frame, got := range slices.Collect(slices.Chunk(s.file(t), frameSize)) {
			if !bytes.Equal(got, speech(frame)) {
				t.Fatalf("frame %d is %x", frame, got)
			}
		}
		if s.Taped().Stored != 6*time.Second {
			t.Errorf("%+v", s.Taped())
		}
	})
}

func TestAFloodMakesNoFileLongerThanItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		for i := range 30_000 {
			time.Sleep(packetTime / 300)
			s.Hear(append(packet.NewRTP(nil, 0, false, uint16(i), uint32(i*frameSize), uint32(i/99)), speech(i)...), media.PCMU)
		}
		if s.finished(); len(s.file(t)) > 3*media.SampleRate+frameSize {
			t.Errorf("2 s made %d samples", len(s.file(t)))
		}
	})
}

func TestUnderASecondIsEverUnstored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		for frame := range 300 {
			s.talk(frame, 1, 1, uint32(frame*frameSize))
			if behind := time.Duration((frame+1)*frameSize-len(s.file(t))) * sampleTime; behind > 900*time.Millisecond {
				t.Fatalf("%v at frame %d", behind, frame)
			}
		}
		if s.finished(); len(s.chunks) > 9 {
			t.Errorf("%d chunks for 6 s", len(s.chunks))
		}
	})
}

func TestDoneWaitsForTheStoreAndOwnsToWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		s.full.Store(true)
		s.talk(0, 100, 1, 0)
		began := time.Now()
		time.AfterFunc(3*time.Second, func() { s.full.Store(false) })
		if taped := s.finished(); time.Since(began) < 3*time.Second || taped.Stored != 2*time.Second || taped.Lost != 0 {
			t.Errorf("a store that was full for a while: %+v after %v", taped, time.Since(began))
		}

		s = record(t)
		s.hung.Store(true)
		s.talk(0, 100, 1, 0)
		time.AfterFunc(time.Hour, func() { s.hung.Store(false) })
		if taped := s.finished(); taped.Stored != 2*time.Second || taped.Lost != 0 {
			t.Errorf("a store that hung for an hour: %+v", taped)
		}

		s = record(t)
		s.recorder.unstored.TryAcquire(maxUnstored)
		s.talk(0, 100, 1, 0)
		began = time.Now()
		if taped := s.finished(); time.Since(began) > media.StoreTime || taped.Stored != 0 || taped.Lost != 2*time.Second {
			t.Errorf("no room to wait: %+v after %v", taped, time.Since(began))
		}
	})
}

func TestAChunkThatIsAlwaysRefusedIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		s.refusesFirst.Store(true)
		s.talk(0, 3000, 1, 0)
		if taped := s.finished(); taped.Lost == 0 || taped.Lost > media.ChunkTime {
			t.Errorf("%+v", taped)
		}
	})
}

func TestTheMachinesWallClockShiftsNothing(t *testing.T) {
	for _, off := range []time.Duration{-6 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			clock.Node.Correct(off, 0)
			defer clock.Node.Correct(-off, 0)
			s := record(t)
			s.talk(0, 200, 1, 0)
			began := time.Now()
			if taped := s.finished(); taped.Stored != 4*time.Second || len(s.file(t)) != 200*frameSize || time.Since(began) > turnTime {
				t.Errorf("%v off: %+v after %v, in %d samples", off, taped, time.Since(began), len(s.file(t)))
			}
		})
	}
}

func TestTheEndIsMarkedOnlyAfterTheLastChunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := record(t)
		s.hung.Store(true)
		s.talk(0, 100, 1, 0)
		s.hung.Store(false)
		s.Stop()
		synctest.Wait()
		s.store.mu.Lock()
		if len(s.marks) > 0 {
			t.Error("it is marked while chunks are offered")
		}
		s.store.mu.Unlock()
		if s.recorder.Wait(); len(s.marks) != 1 || s.marks[0].Offset < 100*frameSize {
			t.Errorf("the marks are %+v", s.marks)
		}
	})
}

func TestOpusAndALawAreDecoded(t *testing.T) {
	packets, err := spoken.Packets("mailbox_menu")
	nettest.Must(t, err)
	var first []byte
	for _, codec := range []media.Codec{media.Opus, media.PCMA} {
		synctest.Test(t, func(t *testing.T) {
			s := record(t)
			for i, payload := range packets {
				step := 960
				if time.Sleep(packetTime); codec == media.PCMA {
					step, payload = frameSize, g711.Ulaw2Alaw(first[i*frameSize:][:frameSize])
				}
				s.Hear(append(packet.NewRTP(nil, 96, false, uint16(i), uint32(i*step), 1), payload...), codec)
			}
			length := spoken.Length("mailbox_menu")
			if taped := s.finished(); taped.Stored != length || length-taped.Spoke < 200*time.Millisecond || length-taped.Spoke > 500*time.Millisecond {
				t.Fatalf("codec %d: %+v of %v", codec, taped, length)
			}
			first = s.file(t)
		})
	}
}

func FuzzReel(f *testing.F) {
	packets, _ := spoken.Packets("beep")
	f.Add(packets[12], packets[13], uint32(960))
	f.Add([]byte{0xf8, 0xff, 0xfe}, []byte{0x7f, 0x83, 1}, uint32(1<<31))
	f.Fuzz(func(t *testing.T, first, second []byte, timestamp uint32) {
		var r reel
		r.add(heard{codec: media.Opus, arrival: 160, payload: first})
		r.add(heard{codec: media.Opus, arrival: 320, payload: second, sequence: 1, timestamp: timestamp})
		if r.end() > 320+slip {
			t.Errorf("the reel ends at %d", r.end())
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	packets, _ := spoken.Packets("mailbox_menu")
	for name, codec := range map[string]media.Codec{"PCMA": media.PCMA, "Opus": media.Opus} {
		b.Run(name, func(b *testing.B) {
			var r reel
			for i := 0; b.Loop(); i++ {
				p := heard{codec, 1, uint32(i * 960), uint16(i), int64(i * frameSize), packets[i%len(packets)]}
				if codec == media.PCMA {
					p.timestamp, p.payload = uint32(i*frameSize), speech(i)
				}
				r.add(p)
				r.cut(true)
			}
		})
	}
}
