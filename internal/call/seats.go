package call

import (
	"cmp"

	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/call/script"
	"stayline/internal/media"
)

// seat gives an end its place at a mixer, if it is in a room, supervises or is supervised, or needs its audio converted.
func (c *call) seat(l *leg.Leg, spec *media.Spec) {
	if c.Script.has(l) && l.State == leg.Up {
		spec.Mix = cmp.Or(c.Script.Program.Party.Mix(), c.Script.Program.Supervisor.Mix())
		if spec.Mix.Speaks&media.Floor != 0 && c.Recorders.forbid(c.Script.Target.Tenant) {
			spec.Mix.Speaks |= media.Unrecorded
		}
	}
	if c.Watch == nil && l.Audio.Conversion == nil || c.peer(l) == nil {
		return
	}
	if c.Watch != nil {
		spec.Mix = c.Watch.Seat(l.ID)
	}
	if peer := c.peer(l); l.Converted(peer) {
		spec.Mix = cmp.Or(spec.Mix, *l.Audio.Conversion)
		spec.Mix.Speaks, spec.Mix.Hears, spec.Mix.Peer = media.Floor, spec.Mix.Hears|media.Floor, peer.PlayerCodecs()
	}
	if spec.Mix.Seated() {
		spec.Codecs = l.PlayerCodecs()
	}
	if spec.Music.On {
		spec.Mix.Speaks = 0 // Whoever is on hold expects that nobody hears them.
	}
}

// party returns nil unless the script is that of a room.
func (p *scripted) party() *room.Party {
	if p == nil {
		return nil
	}
	return p.Program.Party
}

// obeyInRoom mutes, unmutes or removes a party, for the API or a moderator.
func (s *step) obeyInRoom(o order.Order) order.Refusal {
	party := s.Script.party()
	if party != nil && s.Script.Target.Tenant != o.Tenant {
		party = nil
	}
	cut, refusal := party.Obey(o)
	switch {
	case !cut:
	case s.Script.Doing() == script.Plays && o.Action != room.Remove: // It is being told that it is recorded.
		s.Script.Verbs = s.Script.Verbs[:1]
	default:
		s.Script.Cut()
	}
	return refusal
}
