package leg

import (
	"net/netip"
	"slices"

	"stayline/internal/base/inet"
	"stayline/internal/call/liveness"
	"stayline/internal/media"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
)

// audioOverIPv6 says which family the end's anchor needs. An answer has that of its offer (RFC 6157 §4.1), if the
// cluster has any such address, and otherwise the signalling decides. A browser's description says nothing of what it can reach.
func (s Side) audioOverIPv6() bool {
	asked := s.Session.Remote.RTP.Addr()
	if asked.IsValid() && !s.Audio.Forbidden && s.Path.Flow.Transport != sip.WSS && inet.SameFamily(s.Home.For(asked).Addr(), asked) {
		return asked.Is6()
	}
	return s.Path.Flow.Local.Addr().Is6()
}

// Translated says from where the end's audio may come, beside the addresses in its signalling.
func (l *Leg) Translated(emergency func() bool) media.Translated {
	switch remote := &l.Session.Remote; {
	case !remote.Known() || remote.WebRTC != nil:
		return media.Untranslated
	case remote.Crypto.Suite != "", l.sendsFromElsewhere() && l.IsPhone() && remote.RTP.Addr() != l.Path.Flow.Remote.Addr():
		return media.FromAnyPort
	case !remote.Direction.Mirror().Receives() && !l.sendsFromElsewhere(): // No source can be that of an end which sends nothing.
		return media.Untranslated
	case emergency():
		return media.FromAnyPort
	case l.In.Unanswered(): // Many callers send nothing before the answer.
		return media.Untranslated
	}
	return media.FromSamePort
}

// Absent reports whether the end is a phone that does not answer its signalling.
func (l *Leg) Absent() bool {
	return l.IsPhone() && l.State == Up && (l.Path.Lost() || l.Life.Touch() == liveness.Unresponsive)
}

// sendsFromElsewhere reports whether the end's audio has been found at an address that its signalling lacks.
func (l *Leg) sendsFromElsewhere() bool {
	ip := l.Audio.Learnt.Source.Addr()
	return ip.IsValid() && ip != l.Path.Flow.Remote.Addr() && ip != l.Session.Remote.RTP.Addr() && !slices.Contains(l.Audio.Destination.Addresses[:], ip)
}

// named returns what must be looked up before audio can be sent. An address that the anchor cannot reach counts as such a name.
func (l *Leg) named() sdp.Named {
	asked, anchor := l.Session.Remote.RTP, l.Audio.Anchor
	if asked.IsValid() && anchor.IsValid() && !inet.SameFamily(asked.Addr(), anchor.Addr()) && l.Path.Flow.Transport != sip.WSS {
		return sdp.Named{Host: sip.HostOf(asked.Addr()), Port: asked.Port()}
	}
	return l.Session.Remote.Named
}

// home returns this server's address for the end.
func (s Side) home() netip.AddrPort { return s.Home.For(s.Path.Flow.Remote.Addr()) }
