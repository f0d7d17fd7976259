package leg

import (
	"net/netip"

	"stayline/internal/call/coding"
	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
)

// Source is what an end can be connected to.
type Source uint8

// The sources.
const (
	Nothing Source = iota
	OtherEnd
	Player // The cluster itself.
)

// Far is all that a leg knows of what its end is connected to. It is a copy, so no leg can change another. The zero
// Far is that of an end that hears nothing.
type Far struct {
	Source Source
	// Answered says that it is there to be talked to, and does not only ring.
	Answered bool
	Session  session.Session
	// Offered are the codecs of its re-INVITE, while that waits for this end to take one of them.
	Offered sdp.Codecs
	// Asked says that an INVITE of ours to it is pending.
	Asked bool
	// Emergency says that it is an emergency service.
	Emergency bool
	// Anchor is set once its audio may pass. Spare is the one that it is moving to, or has just left.
	Anchor, Spare netip.AddrPort
	// Music is what it has this end hear while it holds; nil for the call's.
	Music *string
	// Tone is the ringing that it hears in place of this end.
	Tone media.Tone
}

// AsFar returns the leg as the other of a pair sees it.
func (l *Leg) AsFar() Far {
	far := Far{Source: OtherEnd, Answered: l.State == Up, Session: l.Session, Asked: l.Out != nil, Emergency: l.Place.Emergency, Music: l.Audio.Music, Tone: l.Audio.Tone}
	if l.In != nil {
		far.Offered = l.In.Offer.Codecs
	}
	if l.mayCarry() {
		if far.Anchor = l.Audio.Anchor; far.Answered {
			far.Spare = l.Audio.spare()
		}
	}
	return far
}

// waits reports whether its re-INVITE waits for this end.
func (f *Far) waits() bool { return len(f.Offered) > 0 }

// wish returns what the answer to an offer of this end's has to suit.
func (f *Far) wish(offer sdp.Description) session.Peer {
	if f.Source == Player && coding.Playable(offer.Codecs) != nil {
		return session.Peer{Codecs: coding.Playable(offer.Codecs), Ptime: offer.Ptime}
	}
	return session.Peer{Codecs: f.Session.Wants(), Ptime: f.Session.Remote.Ptime}
}

// News is a change in an end's codecs that bears on the far end.
type News uint8

// The news.
const (
	// WantsAnew says that what the far end has refused is no longer what is wanted of it.
	WantsAnew News = iota
	// TakesLead says that the end uses codecs which the far end has yet to take.
	TakesLead
)

func (s Side) far() Far { return s.Call.Far(s.Leg) }
