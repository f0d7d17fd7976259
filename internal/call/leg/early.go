package leg

import (
	"slices"

	"stayline/internal/sip/sdp"
)

// maxReplaced bounds the descriptions that are remembered. The first is always among them.
const maxReplaced = 8

// early tells a description that a response to our first INVITE only repeats from one that is news. An end may repeat
// its answer in every response, also after an UPDATE has replaced it (RFC 6337 §3.1.1).
type early struct {
	// Updated holds the tags of the early dialogs in which the end has made an offer.
	Updated []string `cbor:"1,keyasint,omitempty"`
	// Replaced holds the descriptions of the end that others have followed.
	Replaced []sdp.Description `cbor:"2,keyasint,omitempty"`
}

// noteOffer comes before the leg takes the offer.
func (e *early) noteOffer(l *Leg, offer sdp.Description) {
	if !slices.Contains(e.Updated, l.RemoteTag) {
		e.Updated = append(e.Updated[max(0, len(e.Updated)-maxForks):], l.RemoteTag)
	}
	e.replace(l.Session.Remote, offer)
}

func (e *early) replace(old, next sdp.Description) {
	if !old.Known() || old.Equal(&next) || e.replaced(old) {
		return
	}
	if e.Replaced = append(e.Replaced, old); len(e.Replaced) > maxReplaced {
		e.Replaced = slices.Delete(e.Replaced, 1, 2)
	}
}

func (e *early) replaced(d sdp.Description) bool {
	return slices.ContainsFunc(e.Replaced, func(old sdp.Description) bool { return old.Equal(&d) })
}

// takeAnswer takes the description in a response to a first INVITE, and reports whether the leg now has a usable answer.
// RFC 3261 §13.2.1 would have us ignore all but the first. But ends do move their audio with a later one.
func (o *Outgoing) takeAnswer(s Side, d sdp.Description) bool {
	offer, version, old := o.Offer, o.Version, s.Session.Remote
	updated := old.Known() && slices.Contains(o.Early.Updated, s.RemoteTag)
	// A description that cannot answer what an UPDATE has agreed is an answer to the INVITE's own offer.
	local := &s.Session.Local
	reverts := updated && offer.Known() && (d.Codecs.Shared(local.Codecs) == nil || d.Direction|local.Direction.Mirror() != d.Direction)
	if updated && !reverts {
		offer, version = *local, s.Session.Origin.Version
	}
	if offer.Crypto.Suite == "" {
		d.Crypto = sdp.Crypto{} // As the session keeps it.
	}
	taken := (!updated || !o.Early.replaced(d)) && s.offers().takeAnswer(offer, version, d)
	if taken {
		o.Early.replace(old, s.Session.Remote)
		s.Reinvite.Wanted = s.Reinvite.Wanted || reverts // The end may still hold us to our answer to the UPDATE.
	}
	return taken || updated && d.Known()
}
