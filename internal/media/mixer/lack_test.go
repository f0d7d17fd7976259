package mixer

import (
	"net/netip"
	"testing"

	"stayline/internal/media"
)

func TestNobodyIsToldOfLostSpeechThatNoRecordingWouldHave(t *testing.T) {
	for speaks, want := range map[media.MixChannels]bool{media.Floor: true, media.Floor | media.Unrecorded: false} {
		m := meeting{Mixer: New()}
		listener, speaker := m.add(media.PCMU, 300), m.add(media.PCMU, 500)
		speaker.Speaks = speaks
		m.talk(5)
		for range 10 {
			m.tick()
		}
		account := Frame{ID: speaker.ID, Speaks: speaks, SSRC: 1, Timestamp: 15}
		m.Hear(speaker.anchor, here, account.AppendTo(nil))
		told := false
		m.Tick(m.frame+1, func(_ netip.Addr, to netip.AddrPort, f *Frame) {
			from, until := f.Lack()
			told = told || to == listener.anchor && from != until
		})
		if told != want {
			t.Errorf("a loss on the channels %b was told: %v", speaks, told)
		}
	}
}
