package scenario

import (
	"fmt"
	"strconv"
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/provision/directory"
)

// Menus are each tenant's. Callers dial those of two digits, so that a lost or doubled digit leads to one of the others.
var Menus = []string{"77", "78", "87", "88", "7", "8", "777", "778", "787", "788", "877", "878", "887", "888"}

const (
	// DialledMenus is how many of the Menus callers dial.
	DialledMenus = 4
	// HomeKey leads back to the first, in which they begin.
	HomeKey = "*"
	// GreetingTime is the length of each menu's greeting.
	GreetingTime = 4 * time.Second
	// Mailbox is the extension that takes a tenant's messages. It has no device.
	Mailbox = "600"

	parkingExtension, firstSlot, maxSlots = "499", 500, 100
	// PromptTime is the length of the cues that stand for spoken prompts.
	PromptTime = time.Second
)

// MenuNumber is the public number of a tenant's first menu.
func MenuNumber(tenant int) string { return publicNumber(menuArea, tenant) }

// MailboxNumber is the public number of a tenant's Mailbox.
func MailboxNumber(tenant int) string { return publicNumber(mailboxArea, tenant) }

// Slots returns the slots in which a tenant's calls are parked.
func (t *Tenant) Slots() (slots []string) {
	for i := range min(len(t.Phones), maxSlots) {
		slots = append(slots, strconv.Itoa(firstSlot+i))
	}
	return slots
}

// provisionAnswered adds what the scenario's menus, messages and parked calls need.
func (p *Population) provisionAnswered(file *directory.File) {
	s := p.scenario
	sound := func(c cue.Cue, length time.Duration) string {
		name := fmt.Sprint("cue", c)
		if file.Audio == nil {
			file.Audio = map[string]string{}
		}
		if file.Audio[name] == "" {
			file.Audio[name] = c.Audio(length)
		}
		return name
	}
	for t := range file.Tenants {
		tenant := &file.Tenants[t]
		if s.CallMix.Menu > 0 {
			for i, extension := range Menus {
				tenant.Menus = append(tenant.Menus, directory.Menu{
					Extension: extension, Greeting: sound(cue.FirstMenu+cue.Cue(i), GreetingTime), Retries: new(10), DialExtensions: true,
					Keys: map[string]directory.Destination{HomeKey: directory.Destination(Menus[0])},
				})
			}
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: MenuNumber(t), Destination: directory.Destination(Menus[0])})
		}
		if s.CallMix.Voicemail > 0 {
			tenant.Prompts = map[string]string{"beep": sound(cue.Beep, PromptTime), "message_saved": sound(cue.Saved, PromptTime)}
			tenant.StorageMB = unlimited
			tenant.Phones = append(tenant.Phones, directory.Phone{
				Extension: Mailbox, Password: tenant.Phones[0].Password, Voicemail: &directory.Voicemail{MaxMessages: 10_000, MaxSeconds: 3600},
			})
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: MailboxNumber(t), Destination: "voicemail:" + Mailbox})
		}
		s.provisionRooms(tenant, t, sound)
		if s.Actions.Park > 0 {
			tenant.Parking = &directory.Parking{Extension: parkingExtension, Slots: p.Tenants[t].Slots(), ReturnSeconds: 3600}
		}
	}
}
