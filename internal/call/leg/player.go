package leg

import (
	"slices"

	"stayline/internal/media"
	"stayline/internal/sip/sdp"
)

// PlayerOffer is what an end that has none of the player's codecs is asked to take.
var PlayerOffer = sdp.Codecs{sdp.PCMU, sdp.PCMA, sdp.Opus, {Type: 101}}

// Playable returns those of the codecs in which the cluster is to play and record, with DTMF, or nil if it has none.
// G.711 comes before Opus, since whoever the end is put through to will have it.
func Playable(codecs sdp.Codecs) sdp.Codecs {
	for _, voice := range []sdp.Codecs{PlayerOffer[:2], PlayerOffer[2:3]} {
		if shared := codecs.Shared(voice); shared != nil {
			return slices.DeleteFunc(slices.Clone(codecs), func(c sdp.Codec) bool { return !voice.Has(c) && !codecs.Keypad().Has(c) })
		}
	}
	return nil
}

// Player returns the cluster itself as the end's far end.
func (l *Leg) Player() Far {
	far := Far{Source: Player, Answered: true}
	codecs := Playable(l.Session.Wants())
	switch named := Playable(l.Session.Named()); {
	case codecs != nil:
	case named != nil:
		codecs = named
	case l.Session.Remote.Known():
		codecs = PlayerOffer
	default: // An end that finds no codec in our offer would hang up, and it may be calling for help.
		codecs = PlayerOffer.With(sdp.Common)
	}
	far.Session.Remote.Codecs = codecs
	return far
}

// Deaf reports whether the end has named its codecs, and the player has none of them.
func (l *Leg) Deaf() bool { return l.Session.Remote.Known() && Playable(l.Session.Named()) == nil }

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
		s.Unoffered = s.Unoffered.With(s.Named().WithRenumbered(PlayerOffer.Keypad()).Keypad())
	}
}
