package call

import (
	"cmp"

	"stayline/internal/call/leg"
	"stayline/internal/call/order"
	"stayline/internal/call/room"
	"stayline/internal/media"
)

// seat gives an end its place at a mixer, if it is in a room, supervises or is supervised.
func (c *call) seat(l *leg.Leg, spec *media.Spec) {
	switch {
	case l.State != leg.Up:
	case c.Script.has(l):
		spec.Mix = cmp.Or(c.Script.Program.Party.Mix(), c.Script.Program.Supervisor.Mix())
	case c.Watch != nil && c.peer(l) != nil:
		if spec.Codecs, spec.Mix = l.PlayerCodecs(), c.Watch.Seat(l.ID); spec.Music.On {
			spec.Mix.Speaks = 0 // Whoever is on hold expects that nobody hears them.
		}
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
	if cut {
		s.Script.Cut()
	}
	return refusal
}
