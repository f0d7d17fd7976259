package leg

import (
	"slices"

	"stayline/internal/call/coding"
	"stayline/internal/media"
)

// Player returns the cluster itself as the end's far end.
func (l *Leg) Player() Far {
	far := Far{Source: Player, Answered: true}
	far.Session.Remote.Codecs = coding.ForPlayer(&l.Session)
	return far
}

// Deaf reports whether the end has named its codecs, and the player has none of them.
func (l *Leg) Deaf() bool {
	return l.Session.Remote.Known() && coding.Playable(l.Session.Named()) == nil
}

// PlayerCodecs returns the agreed codecs, for an anchor that plays and listens. An end that numbers one otherwise than our
// offer did is sent it under its own number, and sends its keys under ours.
func (l *Leg) PlayerCodecs() (codecs media.Codecs) {
	agreed := l.Session.Codecs()
	for _, codec := range agreed {
		codecs.Add(codec.Type, codec.Format())
	}
	// Keys should have the rate of the speech (RFC 4733 §2.1), and many ends send them at 8 kHz whatever that is.
	keypads := slices.Concat(agreed.Keypad(), l.Session.Local.Codecs.Keypad())
	for _, rate := range []uint32{codecs.Play.ClockRate(), media.SampleRate, 0} {
		for _, keypad := range keypads {
			if rate == 0 || keypad.ClockRate() == rate {
				codecs.AddKeypad(keypad.Type, keypad.ClockRate())
			}
		}
	}
	return codecs
}

// PresumeKeypad has DTMF offered to an end that could not name it, since it has only answered an offer without it.
func (l *Leg) PresumeKeypad() {
	if s := &l.Session; l.Ours && s.Remote.Known() && len(s.Local.Codecs.Keypad())+len(s.Named().Keypad()) == 0 {
		s.Unoffered = s.Unoffered.With(s.Named().WithRenumbered(coding.Own.Keypad()).Keypad())
	}
}
