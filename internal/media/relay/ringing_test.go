package relay

import (
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
)

func TestToneSoundsOnlyWhileTheCalleeSendsNothing(t *testing.T) {
	const ms, start = time.Millisecond, time.Hour
	for _, test := range []struct {
		name                string
		sendsFrom, sendsTo  time.Duration
		ordered, wantedTone time.Duration
	}{
		{"no early media", 0, 0, 4000 * ms, 3700 * ms},
		{"early media with a pause", 100 * ms, 2000 * ms, 6000 * ms, 0},
		{"early media that comes late", 1000 * ms, 4000 * ms, 4000 * ms, 700 * ms},
		{"the end of an announcement", 0, 60 * ms, 4000 * ms, 3700 * ms},
		{"a prompt answer", 0, 0, 280 * ms, 0},
		{"an answer as the tone begins", 0, 0, 320 * ms, shortestTone},
	} {
		var r ringing
		var heard, tone time.Duration
		for at := time.Duration(0); at < 10*time.Second; at += music.FrameTime {
			if r.order(at < test.ordered, media.TypePCMU, start+at); test.sendsFrom <= at && at < test.sendsTo {
				heard = start + at
			}
			if r.sounds(heard, start+at) {
				tone += music.FrameTime
			}
		}
		if tone != test.wantedTone {
			t.Errorf("%s: the tone sounds for %v, not %v", test.name, tone, test.wantedTone)
		}
	}
}

func TestToneGivesWayToEarlyMedia(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	caller, callee := s.call(s.server(), s.server(), func(a, _ *media.Spec) { a.Music.Tone = media.European })
	if tone, _ := caller.receive(patience); len(tone) != 172 || tone[20] == tone[21] {
		t.Fatalf("the caller got %x", tone)
	}
	callee.isHeardBy(caller)
}

func TestToneGivesWayToEarlyMediaThatAMixerConverts(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	x := s.server()
	caller, callee := s.call(x, s.server(), func(a, b *media.Spec) {
		a.Music = media.Music{Tone: media.European, PayloadType: media.TypePCMU} // So that it can be told from the mix.
		a.Codecs, b.Codecs, a.Mix, b.Mix = media.Codecs{Play: media.PCMA}, media.Codecs{Play: media.PCMU}, roomAt(x, "a"), roomAt(x, "a")
		a.Mix.Peer, b.Mix.Peer = b.Codecs, a.Codecs
	})
	getsOnly := func(what string, payloadType uint8, meanwhile func()) {
		run := 0
		eventually(t, what, func() bool {
			meanwhile()
			if p, _ := caller.receive(music.FrameTime); p != nil && packet.Classify(p) == packet.IsRTP {
				if run++; packet.RTP(p).PayloadType() != payloadType {
					run = 0
				}
			}
			return run == 25
		})
	}
	getsOnly("the tone", media.TypePCMU, func() {})
	getsOnly("the early media", media.TypePCMA, func() { callee.speak() })
}
