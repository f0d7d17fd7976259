package directory

import (
	"cmp"

	"stayline/internal/base/limit"
)

// Room is a conference room.
type Room struct {
	Extension string `yaml:"extension" json:"extension"`
	// PIN lets a caller in, and ModeratorPIN does so with the right to lock the room and to mute and remove others. Each stays if omitted.
	PIN          string         `yaml:"pin,omitempty" json:"pin,omitempty"`
	ModeratorPIN string         `yaml:"moderator_pin,omitempty" json:"moderator_pin,omitempty"`
	MaxParties   limit.Positive `yaml:"max_parties,omitempty" json:"max_parties,omitempty" minimum:"1"`
	// JoinMuted mutes all but moderators as they come in.
	JoinMuted bool `yaml:"join_muted,omitempty" json:"join_muted,omitempty"`
}

// TenantRoom is a room in a listing.
type TenantRoom struct {
	Tenant string `json:"tenant"`
	Room
}

// MaxParties is the most that a room can have.
const MaxParties = 200

// Seats is how many parties the room takes.
func (r Room) Seats() int { return cmp.Or(int(r.MaxParties), MaxParties) }

// Room implements Directory.
func (s *Snapshot) Room(tenant, extension string) (Room, bool) {
	return decode[Room](s.get(KindRoom, tenant, extension))
}

func (r Room) name() string                       { return r.Extension }
func (r Room) addTo(t *Tenant)                    { t.Rooms = append(t.Rooms, r) }
func (Room) destinations() map[string]Destination { return nil }

func (r Room) listed(tenant string) any { return TenantRoom{tenant, r.withoutPINs()} }

func (r Room) withoutPINs() Room {
	r.PIN, r.ModeratorPIN = "", ""
	return r
}

func (r Room) check(e *edit, at place) { e.positive(at, "max_parties", r.MaxParties, MaxParties) }

// roomPINs checks a room's PINs, and returns it with those that it keeps.
func (e *edit) roomPINs(at place, tenant string, r Room) Room {
	old, _ := e.base.Room(tenant, r.Extension)
	kept := func(field, given, old string) string {
		if given != "" && !pin.fits(given) {
			e.fail(at, field, "%s must be %s", field, pin.wanted)
		}
		return cmp.Or(given, e.kept(field, old))
	}
	r.PIN, r.ModeratorPIN = kept("pin", r.PIN, old.PIN), kept("moderator_pin", r.ModeratorPIN, old.ModeratorPIN)
	if r.ModeratorPIN != "" && (r.PIN == "" || r.PIN == r.ModeratorPIN) {
		e.fail(at, "moderator_pin", "a room with a moderator_pin needs a different pin for everybody else")
	}
	return r
}
