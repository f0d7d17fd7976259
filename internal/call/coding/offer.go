package coding

import (
	"slices"

	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// Callee is what bears on the codecs that an end is first offered.
type Callee struct {
	Phone, Browser, Emergency bool
	// Convertible says that a mixer has room to convert for it.
	Convertible bool
	// Listed, if set, names the codecs to which its trunk keeps.
	Listed []string
}

// Needs is what the call wants of that offer.
type Needs struct {
	// Offer says that there must be one, even if the waiting end has made none.
	Offer bool
	// Renegotiable says that the waiting end can be offered another codec afterwards.
	Renegotiable bool
	// Recordable puts first the codecs that can be recorded.
	Recordable bool
	// Widest adds all to which a mixer can convert, even if the waiting end has G.711.
	Widest bool
}

// FirstOffer returns the codecs, with their numbers, of the INVITE by which an end is called for a waiting one. With none it has no offer.
func FirstOffer(waiting *session.Session, callee Callee, needs Needs) sdp.Codecs {
	codecs := waiting.Remote.Codecs
	if needs.Renegotiable {
		codecs = waiting.Wants().With(G711)
		if waiting.Trial.Codecs != nil { // A queue has moved it from a codec that may be the agent's only one.
			codecs = codecs.With(waiting.Named())
		}
		if len(codecs.Keypad()) > 0 { // Keys must have the rate of the speech (RFC 4733 §2.1).
			codecs = codecs.WithRenumbered(Own.Keypad())
		}
	}
	if len(codecs) == 0 && needs.Offer {
		codecs = sdp.Common
	}
	if first := ownSpeech(codecs); needs.Recordable { // The others stay, since the callee may have none of those.
		codecs = slices.Concat(first, codecs.Without(first))
	}
	if needs.Widest || callee.listsNone(codecs) || !slices.ContainsFunc(codecs, callee.knowsAsG711) {
		return callee.widest(codecs)
	}
	return codecs
}

// LateOffer returns the codecs for a caller whose INVITE had no offer. It gets no second one, so where a trunk's list
// may have cut the far end's, it is offered G.711 after them.
func LateOffer(far *session.Session, caller Callee, farListed bool) sdp.Codecs {
	switch codecs := far.Remote.Codecs.With(far.Local.Codecs); {
	case len(codecs) == 0: // It picks up a call that made no offer either.
		return sdp.Common
	case len(caller.Listed) > 0 && caller.Convertible:
		return caller.widest(codecs)
	case farListed && caller.Convertible && Playable(codecs) != nil:
		return codecs.WithRenumbered(G711)
	default:
		return codecs
	}
}

// listsNone reports whether the end's trunk has a list, and none of the codecs is on it.
func (c Callee) listsNone(codecs sdp.Codecs) bool {
	return len(c.Listed) > 0 && !codecs.HasNamed(c.Listed)
}

// Bars reports whether the end's trunk rules out all the wanted codecs, and a mixer could convert to them from those in use.
func (c Callee) Bars(inUse, wanted sdp.Codecs) bool {
	return c.listsNone(wanted) && c.Convertible && inUse.Shared(wanted) == nil && Playable(inUse) != nil && Playable(wanted) != nil
}

// knowsAsG711 allows for Chromium, which knows G.711 only by its static numbers.
func (c Callee) knowsAsG711(codec sdp.Codec) bool {
	return slices.ContainsFunc(G711, func(law sdp.Codec) bool { return codec.Is(law) && (!c.Browser || codec.Type == law.Type) })
}

// widest adds the codecs to which a mixer can convert. It leaves Opus out for a carrier without a list, unless the call is an emergency.
func (c Callee) widest(codecs sdp.Codecs) sdp.Codecs {
	switch {
	case Playable(codecs) == nil || !c.Convertible:
		return codecs
	case (c.Phone || len(c.Listed) > 0) && !codecs.Has(sdp.Opus):
		return codecs.WithRenumbered(Own).WithRenumbered(opusKeypad)
	case c.Phone || c.Emergency || len(c.Listed) > 0:
		return codecs.WithRenumbered(Own)
	}
	return codecs.WithRenumbered(Own.Without(opus))
}
