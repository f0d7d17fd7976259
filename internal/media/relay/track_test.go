package relay

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
	"stayline/internal/media/spoken"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

// studio keeps the chunks of one Track.
type studio struct {
	media.Files
	draft  recording.Draft
	mu     sync.Mutex
	chunks []sounds.Chunk
}

func newStudio(s *site) (*studio, *server) {
	st := &studio{}
	st.draft.At = media.InstantOf(time.Now())
	return st, s.server(func(c *Config) { c.Files = st })
}

func (st *studio) Put(_ context.Context, chunk media.Chunk) error {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.chunks = append(st.chunks, sounds.ChunkOf(chunk))
	return nil
}

func (st *studio) record(e *end) {
	e.spec.Track = media.Track{File: "f", From: st.draft.At}
	e.install()
}

func (st *studio) nowMS() int64 { return int64(media.InstantOf(time.Now()) - st.draft.At) }

// heard returns the second channel so far, and its gaps.
func (st *studio) heard() (audio []byte, gaps []recording.Gap) {
	st.mu.Lock()
	defer st.mu.Unlock()
	assembly := st.draft.Assemble(time.Now())
	own := bytes.Repeat([]byte{media.Quiet, media.Absent}, int(assembly.Length().Milliseconds())*media.SampleRate/1000) // So that it has none.
	for both := range slices.Chunk(assembly.Join(st.draft.ID, append(slices.Clone(st.chunks), sounds.Chunk{Audio: own})), media.Channels) {
		audio = append(audio, both[1])
	}
	for _, note := range assembly.Close(time.Now(), false).Put {
		if made, is := recording.Read(note); is {
			gaps = made.Gaps
		}
	}
	return audio, gaps
}

func (st *studio) voices() (all int) {
	audio, _ := st.heard()
	for _, code := range audio {
		all |= voicesIn(code)
	}
	return all
}

// lists reports whether a gap covers an instant, and sound follows it.
func (st *studio) lists(ms int64) bool {
	audio, gaps := st.heard()
	last := int64(len(bytes.TrimRight(audio, string(rune(media.Absent))))) * 1000 / media.SampleRate
	return last > ms && slices.ContainsFunc(gaps, func(g recording.Gap) bool { return g.FromMS < ms && ms < g.UntilMS })
}

func TestSpeechIsRecordedWhileARingingToneEnds(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	st, x := newStudio(s)
	caller, callee := s.call(x, x, func(a, _ *media.Spec) { a.Music.Tone = media.European })
	caller.receive(patience)
	a := x.anchors.Get(caller.spec.Anchor)
	a.mu.Lock()
	a.ringing.until += time.Hour // However slow the machine is.
	a.mu.Unlock()
	caller.spec.Music = media.Music{}
	st.record(caller)
	var said [][]byte
	eventually(t, "the callee's speech in the recording", func() bool {
		said = append(said, callee.speak()[12:])
		time.Sleep(music.FrameTime)
		audio, _ := st.heard()
		return slices.ContainsFunc(said, func(payload []byte) bool { return bytes.Contains(audio, payload) })
	})
}

func TestARoomIsRecordedWhileAPromptPlays(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	st, x := newStudio(s)
	tb := &table{t: t}
	listener, speaker := tb.seat(s, x, roomAt(x, "a")), tb.seat(s, x, roomAt(x, "a"))
	listener.spec.Prompt = promptOf(1, media.Sounds(bytes.Repeat([]byte(spoken.Pause), 400)))
	st.record(listener)
	eventually(t, "the speech in the recording", func() bool {
		speaker.speak()
		time.Sleep(music.FrameTime)
		return st.voices() != 0
	})
}

func TestARoomIsRecordedWithoutAnUnrecordedParty(t *testing.T) {
	t.Parallel()
	s, tb := newSite(t), &table{t: t}
	st, x := newStudio(s)
	y := s.server()
	secret := roomAt(y, "a")
	secret.Speaks |= media.Unrecorded
	first := tb.seat(s, x, roomAt(y, "a"))
	tb.seat(s, y, secret)
	tb.hears(0b10, 0b01)
	st.record(first)
	tb.seat(s, y, roomAt(y, "a"))
	eventually(t, "the third party in the recording", func() bool {
		tb.hears(0b110, 0b101, 0b011)
		return st.voices() != 0
	})
	if st.voices() != 0b100 {
		t.Errorf("the recording has the parties %b", st.voices())
	}
}

func TestARoomsRecordingListsWhatItLacksOfAnotherParty(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"packets", "anchor", "mixer"} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			s, tb := newSite(t), &table{t: t}
			st, x := newStudio(s)
			mixing, other := s.server(), s.server()
			st.record(tb.seat(s, x, roomAt(mixing, "a")))
			speaker := s.answered(other, func(spec *media.Spec) { spec.Call, spec.Mix = "other", roomAt(mixing, "a") })
			tb.ends = append(tb.ends, speaker)
			tb.hears(0b10, 0b01)
			if mixing.gate.closed.Store(lost == "mixer"); lost == "anchor" {
				other.Close()
			}
			time.Sleep(400 * time.Millisecond)
			middle := st.nowMS()
			time.Sleep(400 * time.Millisecond)
			speaker.sequence += 40
			if mixing.gate.closed.Store(false); lost == "anchor" {
				s.takeOver(speaker, x)
			}
			eventually(t, "a listed gap", func() bool {
				tb.hears(0b10, 0b01)
				return st.lists(middle)
			})
		})
	}
}

func TestG711UnderADynamicTypeIsRecordedAndHasMusic(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	st, x := newStudio(s)
	caller, callee := s.call(x, x, func(a, _ *media.Spec) {
		a.Track = media.Track{File: "f", From: st.draft.At}
		a.Track.Add(1, 96, "PCMU/8000")
	})
	eventually(t, "the callee's speech in the recording", func() bool {
		p := callee.next()
		p[1] = 96
		callee.send(p, callee.spec.Anchor)
		caller.receive(music.FrameTime)
		time.Sleep(music.FrameTime)
		return st.voices() != 0
	})
	caller.spec.Music = media.Music{On: true, PayloadType: 97, Dynamic: media.PCMA}
	caller.install()
	eventually(t, "music", func() bool {
		p, _ := caller.receive(hush)
		return len(p) == 172 && p[1] == 97
	})
}

func TestAnEmptyKeepAliveIsNoLostSpeech(t *testing.T) {
	a, w := &anchor{}, &worker{}
	a.spec.Mix, a.seat, w.routes = media.Mix{Speaks: media.Floor}, &seat{}, &routes{}
	a.seat.routes = w.routes
	a.speak(append(packet.NewRTP(nil, media.TypePCMU, false, 1, 160, 1), make([]byte, 160)...), w)
	a.speak(packet.NewRTP(nil, media.TypePCMU, false, 2, 32000, 1), w)
	if count := a.seat.account.Frame().Timestamp; count != 1 {
		t.Errorf("%d packets were taken for speech", count)
	}
}

func TestAConvertedPeerIsRecordedDuringAWhisper(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	st, x := newStudio(s)
	agent, wide := s.call(x, x, func(a, b *media.Spec) {
		a.Codecs, b.Codecs = media.Codecs{Play: media.PCMU}, media.Codecs{Play: media.Opus, Opus: 111}
		a.Mix, b.Mix = roomAt(x, "a"), roomAt(x, "a")
		a.Mix.Peer, b.Mix.Peer = b.Codecs, a.Codecs
		a.Mix.Hears |= media.Whisper
	})
	st.record(agent)
	speech, sent := must(spoken.Packets("goodbye")), 0
	eventually(t, "the peer's speech in the recording", func() bool {
		sent++
		wide.send(append(packet.NewRTP(nil, 111, false, uint16(sent), uint32(960*sent), wide.ssrc), speech[sent%len(speech)]...), wide.spec.Anchor)
		time.Sleep(music.FrameTime)
		audio, _ := st.heard()
		return slices.ContainsFunc(audio, func(code byte) bool { return g711.DecodeUlawFrame(code) > 1000 })
	})
}

func TestARoomsRecordingListsAPartyThatNeverReturns(t *testing.T) {
	t.Parallel()
	s, tb := newSite(t), &table{t: t}
	st, x := newStudio(s)
	s.change(func(v *cluster.View) { v.Level = level.Four })
	listener := tb.seat(s, x, roomAt(x, "a"))
	tb.ends = append(tb.ends, s.answered(x, func(spec *media.Spec) { spec.Call, spec.Mix = "other", roomAt(x, "a") }))
	st.record(listener)
	tb.hears(0b10, 0b01)
	eventually(t, "a loss that is marked when the recording stops", func() bool {
		time.Sleep(10 * music.FrameTime)
		listener.spec.Track.Paused = !listener.spec.Track.Paused
		listener.install()
		st.mu.Lock()
		defer st.mu.Unlock()
		return slices.ContainsFunc(st.chunks, func(c sounds.Chunk) bool { return media.MarksLoss(c.Audio) && len(c.Audio) > 2*media.SampleRate })
	})
}
