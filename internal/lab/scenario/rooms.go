package scenario

import (
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/provision/directory"
)

const (
	// Room is the extension of each tenant's conference room.
	Room     = "498"
	roomArea = 298
)

// RoomNumber is the public number of a tenant's Room.
func RoomNumber(tenant int) string { return publicNumber(roomArea, tenant) }

// provisionRooms adds what conferences and supervisors need to the tenant with that index.
func (s *Scenario) provisionRooms(tenant *directory.Tenant, index int, sound func(cue.Cue, time.Duration) string) {
	if s.CallMix.Conference == 0 && s.Actions.Listen == 0 {
		return
	}
	if tenant.Prompts == nil {
		tenant.Prompts = map[string]string{}
	}
	for prompt, c := range map[string]cue.Cue{
		"room_first": cue.Welcome, "room_joined": cue.Welcome, "listening": cue.Welcome, "muted": cue.Muted, "whispering": cue.Whispering, "joined_call": cue.Joined,
	} {
		tenant.Prompts[prompt] = sound(c, PromptTime)
	}
	tenant.Rooms = []directory.Room{{Extension: Room}}
	tenant.Numbers = append(tenant.Numbers, directory.Number{Number: RoomNumber(index), Destination: Room})
	if s.Actions.Listen > 0 {
		for i := range tenant.Phones {
			tenant.Phones[i].Supervisor = &directory.Supervisor{Agents: []string{"*"}}
		}
	}
}
