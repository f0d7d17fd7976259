package leg

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/inet"
	"stayline/internal/call/routing"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster"
	"stayline/internal/media"
	"stayline/internal/sip"
)

const (
	// lookAgain is when a lookup without an answer is taken for lost.
	lookAgain = 6 * time.Second
	// namePatience is how long an answered call goes on with an end whose audio can neither be addressed nor heard.
	namePatience = 5 * time.Second
)

// Destination is where an end's audio goes when the address in its description cannot be used as it stands. The zero
// Destination is that of any other end.
type Destination struct {
	// Service is the service address of ours that the description names.
	Service netip.Addr `cbor:"1,keyasint,omitzero"`
	// Host is the name in the description, and Addresses are the first few that it has.
	Host      string                           `cbor:"2,keyasint,omitempty"`
	Addresses [1 + media.MaxAliases]netip.Addr `cbor:"3,keyasint,omitzero"`

	lookAt time.Time
	giveUp time.Time // Set by the first lookup that fails in an answered call.
}

func (d *Destination) settle(s Side) {
	remote := &s.Session.Remote
	if host := s.named().Host; d.Host != host {
		*d = Destination{Host: host}
	}
	if d.Service = (netip.Addr{}); s.Audio.Forbidden {
		d.Service = serviceAddress(s.View, remote.RTP.Addr())
	}
	switch {
	case d.Host == "" || d.Addresses[0].IsValid() || s.State == Clearing:
		d.lookAt = time.Time{}
	case !d.lookAt.After(s.Now):
		s.Hosts, d.lookAt = append(s.Hosts, d.lookup()), s.Now.Add(lookAgain)
	}
}

// lookup has some port, so that no SRV record is asked for.
func (d *Destination) lookup() sip.Host { return sip.HostAt(d.Host, 9, sip.UDP) }

// Resolved takes the addresses of a name. They are held to the same rules as one that a description gives itself.
func (d *Destination) Resolved(s Side, host sip.Host, remotes []netip.AddrPort) {
	if d.lookAt.IsZero() || host != d.lookup() {
		return
	}
	var usable []netip.Addr
	anchor := cmp.Or(s.Audio.Anchor, s.Path.Flow.Local).Addr()
	for _, remote := range remotes {
		described := s.Session.Remote
		if described.RTP = netip.AddrPortFrom(remote.Addr(), described.Named.Port); inet.SameFamily(remote.Addr(), anchor) && !s.offers().forbids(&described) {
			usable = append(usable, remote.Addr())
		}
	}
	if copy(d.Addresses[:], slices.Compact(usable)) > 0 {
		s.Note(Learnt)
	} else {
		d.failed(s)
	}
}

// failed ends a call that would be billed in silence. A phone behind NAT may give a name that only it knows, and is
// found by its packets as if it had given its private address.
func (d *Destination) failed(s Side) {
	if s.Audio.Learnt.Source.IsValid() {
		d.lookAt, d.giveUp = s.Now.Add(time.Minute), time.Time{}
		return
	}
	switch d.lookAt = s.Now.Add(askAgain); {
	case s.State != Up || s.Audio.Breaks != 0 || s.Call.Status().Emergency:
		d.giveUp = time.Time{}
	case d.giveUp.IsZero():
		d.giveUp = s.Now.Add(namePatience)
	case !s.TakenUntil().Before(d.giveUp):
		s.Call.End(routing.AudioLost, s.Now)
	}
}

// giveUpUnfound ends the call of an end that has never been heard, and cannot hear. It lasted until audio for that end first had
// nowhere to go, and is not billed if that was as it answered. An emergency service still learns who is calling.
func (a *Audio) giveUpUnfound(s Side, unfound time.Duration) {
	everHeard := a.Quality.Packets > 0 || a.Learnt.Source.IsValid()
	if start := s.Life.Start(); s.State == Up && !everHeard && min(unfound, s.Now.Sub(start)) >= namePatience && !s.Call.Status().Emergency {
		if lost := s.Now.Add(-unfound); lost.Sub(start) >= namePatience {
			start = lost
		}
		s.Call.Departed(s.Leg, routing.AudioLost, wiretime.Arrival(start))
	}
}

// aim fills in where the end's description asks for audio.
func (l *Leg) aim(spec *media.Spec) {
	remote, d := l.Session.Remote, &l.Audio.Destination
	switch {
	case d.Service.IsValid():
		remote.RTP, remote.RTCPPort, remote.RTCPHost, spec.Direct = netip.AddrPortFrom(d.Service, remote.RTP.Port()), 0, netip.Addr{}, true
	case d.Addresses[0].IsValid():
		remote.RTP, spec.Aliases = netip.AddrPortFrom(d.Addresses[0], remote.Named.Port), [media.MaxAliases]netip.Addr(d.Addresses[1:])
	case !remote.RTP.IsValid() || l.Audio.Forbidden || !inet.SameFamily(remote.RTP.Addr(), l.Audio.Anchor.Addr()):
		return
	}
	spec.Remote, spec.RemoteRTCP = remote.RTP, remote.RTCP()
}

// serviceAddress returns the one that ends know by the given address, if there is one.
func serviceAddress(view *cluster.View, known netip.Addr) netip.Addr {
	for ip := range view.Addresses {
		if view.Advertised(ip) == known {
			return ip
		}
	}
	return netip.Addr{}
}
