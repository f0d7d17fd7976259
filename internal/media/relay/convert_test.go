package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/zaf/g711"

	"stayline/internal/media"
	"stayline/internal/media/keypad"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
	"stayline/internal/media/spoken"
)

func TestSpeechAndKeysPassBetweenOpusAndG711(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	wide, narrow := s.call(x, y, func(a, b *media.Spec) {
		a.Codecs, b.Codecs = media.Codecs{Play: media.Opus, Opus: 111, Keypad: [3]uint8{110}}, media.Codecs{Play: media.PCMU, Keypad: [3]uint8{keypadType}}
		a.Mix, b.Mix = roomAt(x, "a"), roomAt(x, "a")
		a.Mix.Peer, b.Mix.Peer = b.Codecs, a.Codecs
	})
	speech, sent := must(spoken.Packets("goodbye")), 0
	gets := func(e *end, what string, also []byte, wanted func(packet.RTP) bool) (last packet.RTP) {
		eventually(t, what, func() bool {
			sent++
			narrow.speak()
			wide.send(append(packet.NewRTP(nil, 111, false, uint16(2*sent), uint32(960*sent), wide.ssrc), speech[sent%len(speech)]...), wide.spec.Anchor)
			if also != nil {
				wide.send(append(packet.NewRTP(nil, 110, false, uint16(2*sent+1), 960, wide.ssrc), also...), wide.spec.Anchor)
			}
			time.Sleep(music.FrameTime)
			for last, _ = e.receive(time.Millisecond); last != nil && !wanted(last); {
				last, _ = e.receive(time.Millisecond)
			}
			return last != nil
		})
		return last
	}
	voice := gets(narrow, "speech in G.711", nil, func(p packet.RTP) bool {
		if p.PayloadType() != media.TypePCMU {
			t.Fatalf("an end with G.711 got the payload type %d", p.PayloadType())
		}
		return g711.DecodeUlawFrame(p.Payload()[80]) > 1000
	})
	gets(wide, "Opus", nil, func(p packet.RTP) bool { return p.PayloadType() == 111 })
	key := gets(narrow, "a key", keypad.Event('7', 4800, true), func(p packet.RTP) bool { return p.PayloadType() == keypadType })
	if !bytes.Equal(key.Payload(), keypad.Event('7', 800, true)) || key.SSRC() != voice.SSRC() {
		t.Errorf("the key came as %x", key)
	}
}

func TestAConvertedKeyKeepsItsLengthAndIsNotBegunAgainByAnHeir(t *testing.T) {
	for _, c := range []struct {
		allocated, marked bool
		since             time.Duration
		passes            bool
	}{{true, false, 0, true}, {false, true, 0, true}, {false, false, time.Second, true}, {false, false, 1950 * time.Millisecond, false}} {
		a, w := &anchor{}, &worker{}
		a.seat, a.player, a.allocated, w.now = &seat{since: c.since}, &music.Player{}, c.allocated, 2*time.Second
		a.spec.Codecs = media.Codecs{Play: media.PCMU, Keypad: [3]uint8{keypadType}}
		a.spec.Mix.Peer = media.Codecs{Play: media.Opus, Opus: 111}
		a.spec.Mix.Peer.AddKeypad(110, 8000)
		out := a.convertedKey(append(packet.NewRTP(nil, 110, c.marked, 1, 1, 1), keypad.Event('7', 800, true)...), w)
		if c.passes != (out != nil) || c.passes && !bytes.Equal(out.Payload(), keypad.Event('7', 800, true)) {
			t.Errorf("%+v: %x", c, out)
		}
	}
}
