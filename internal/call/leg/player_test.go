package leg

import (
	"testing"

	"stayline/internal/sip/sdp"
)

func TestKeysAreReadAtTheRateOfTheSpeechAndAt8kHzHoweverManyAreListed(t *testing.T) {
	keypads := sdp.Codecs{
		{Type: 112, Name: "telephone-event/32000"}, {Type: 113, Name: "telephone-event/16000"},
		{Type: 110, Name: "telephone-event/48000"}, {Type: 126, Name: "telephone-event/8000"},
	}
	for voice, sent := range map[sdp.Codec]uint8{sdp.PCMU: 126, sdp.Opus: 110} {
		var l Leg
		l.Session.Remote.Codecs = sdp.Codecs{voice}.With(keypads)
		codecs := l.PlayerCodecs()
		if codecs.Keypad[0] != sent || !codecs.IsKeypad(126) || codecs.KeypadRate(126) != 8000 || codecs.KeypadRate(sent) != voice.ClockRate() {
			t.Errorf("%s: %+v", voice.Format(), codecs)
		}
	}
}
