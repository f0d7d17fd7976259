// Package coding chooses codecs: those of a first offer, those in which the cluster plays and records, and whether two ends
// need a conversion. It has only pure functions of the ends' sessions and the call's needs. Package sdp says when two codecs
// are the same, and package session how a later offer or answer follows the peer.
package coding

import (
	"slices"

	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

var (
	// G711 is what nearly every end has.
	G711 = sdp.Codecs{sdp.PCMU, sdp.PCMA}
	// Own are the codecs that the cluster itself can play, record and mix, with DTMF.
	Own = sdp.Codecs{sdp.PCMU, sdp.PCMA, sdp.Opus, {Type: 101}}
	// StandIn is for the first end of a call that nobody has dialled. It has keys for each of its codecs.
	StandIn = slices.Concat(Own, opusKeypad)

	opus = sdp.Codecs{sdp.Opus}
	// opusKeypad has keys at the rate of Opus (RFC 4733 §2.1).
	opusKeypad = sdp.Codecs{{Type: 110, Name: "telephone-event/48000"}}
)

// ownSpeech returns those of the codecs that the cluster prefers of its own, or nil. G.711 comes before Opus, since whoever
// the end is put through to will have it.
func ownSpeech(codecs sdp.Codecs) sdp.Codecs {
	if shared := codecs.Shared(G711); shared != nil {
		return shared
	}
	return codecs.Shared(opus)
}

// Playable returns those of the codecs in which the cluster is to play and record, with DTMF, or nil if it has none.
func Playable(codecs sdp.Codecs) sdp.Codecs {
	return codecs.Shared(slices.Concat(ownSpeech(codecs), codecs.Keypad()))
}

// ForPlayer returns the codecs that the cluster has as the far end of a session.
func ForPlayer(end *session.Session) sdp.Codecs {
	if agreed := Playable(end.Wants()); agreed != nil {
		return agreed
	}
	switch named := Playable(end.Named()); {
	case named != nil:
		return named
	case end.Remote.Known():
		return Own
	}
	return Own.With(sdp.Common) // An end that finds no codec in our offer would hang up, and it may be calling for help.
}

// Decodable reports whether the cluster has the codec in which an end speaks: the one that it last sent, if that is known
// and still agreed, and else the first.
func Decodable(agreed sdp.Codecs, sent *sdp.Codec) bool {
	if sent != nil && agreed.Has(*sent) {
		return Own.Has(*sent)
	}
	first := slices.IndexFunc(agreed, sdp.Codec.Voice)
	return first >= 0 && Own.Has(agreed[first])
}

// Convertible reports whether two ends share no codec, and a mixer could convert between theirs.
func Convertible(a, b *session.Session) bool {
	ours, theirs := a.Codecs(), b.Codecs()
	return ours.Shared(theirs) == nil && Playable(ours) != nil && Playable(theirs) != nil
}
