// Package menu is the program of a menu or an announcement. A nested menu is a destination like any other.
package menu

import (
	"maps"
	"slices"
	"strings"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

// Menu is a caller's place in one. It reads the directory at each step, so a change applies to callers who are there.
type Menu struct {
	Extension string `cbor:"1,keyasint"`
	// Tries counts the times that the greeting has begun. Leaving says that they are used up.
	Tries   int  `cbor:"2,keyasint,omitempty"`
	Leaving bool `cbor:"3,keyasint,omitempty"`
}

// Next implements script.Program.
func (m *Menu) Next(w script.World, last script.Outcome) []script.Verb {
	menu, exists := w.Directory.Menu(w.Tenant, m.Extension)
	switch {
	case !exists:
		return []script.Verb{script.Answer(), script.Play(spoken.Failure), script.HangUp(routing.NotFound)}
	case last.Of == script.Starts:
		return append([]script.Verb{script.Answer()}, m.greet(menu, "")...)
	case m.Leaving:
		return []script.Verb{script.Play(spoken.Unavailable + spoken.Goodbye), script.HangUp(last.Failure)}
	case last.Failed():
		return m.greet(menu, spoken.Unavailable)
	case last.Keys == "":
		return m.greet(menu, "")
	}
	if to, ahead := choose(w, menu, last.Keys); to != "" {
		return []script.Verb{script.Dial(to, ahead)}
	}
	if len(strings.TrimSuffix(last.Keys, "#")) > 1 {
		return m.greet(menu, spoken.NoSuchExtension)
	}
	return m.greet(menu, spoken.Invalid)
}

// greet begins the next try, after saying what became of the last.
func (m *Menu) greet(menu directory.Menu, news media.Sounds) (verbs []script.Verb) {
	if m.Tries < menu.Tries() {
		m.Tries++
		if !menu.IsAnnouncement() {
			return []script.Verb{script.Gather(media.Provisioned(menu.Greeting), menu.Timeout()).After(news)}
		}
		return []script.Verb{script.Play(media.Provisioned(menu.Greeting))}
	}
	if menu.NoInput == "" && !menu.IsAnnouncement() {
		news += spoken.Goodbye
	}
	if m.Leaving = true; news != "" {
		verbs = append(verbs, script.Play(news))
	}
	if menu.NoInput == "" {
		return append(verbs, script.HangUp(routing.Completed))
	}
	return append(verbs, script.Dial(menu.NoInput, ""))
}

// Complete implements script.Program. Keys that lead nowhere are taken to their end, so that the rest of a wrong number
// is not taken for the next choice.
func (m *Menu) Complete(w script.World, keys string) bool {
	menu, _ := w.Directory.Menu(w.Tenant, m.Extension)
	if !menu.DialExtensions || strings.HasSuffix(keys, "#") {
		return true
	}
	to, _ := choose(w, menu, keys)
	return to != "" && !w.Directory.Continues(w.Tenant, keys)
}

// choose returns where keys lead, if anywhere. Those that are no extension may be a key and the next menu's, typed ahead.
func choose(w script.World, menu directory.Menu, keys string) (to directory.Destination, ahead string) {
	if len(keys) > 1 {
		keys = strings.TrimSuffix(keys, "#")
	}
	if to, isKey := menu.Keys[keys]; isKey {
		return to, ""
	}
	if menu.DialExtensions && mayBeEntered(w, keys) {
		return directory.Destination(keys), ""
	}
	if len(keys) > 1 && !w.Directory.Continues(w.Tenant, keys[:2]) {
		if next, _ := w.Directory.Menu(w.Tenant, string(menu.Keys[keys[:1]])); next.Keys[keys[1:2]] != "" {
			return menu.Keys[keys[:1]], keys[1:]
		}
	}
	return "", ""
}

// mayBeEntered reports whether keys are an extension that any outside caller may reach.
func mayBeEntered(w script.World, keys string) bool {
	named, exists := w.Directory.Named(w.Tenant, keys)
	return exists && (named.Kind == directory.KindPhone || named.Kind == directory.KindGroup || named.Kind == directory.KindMenu) &&
		!routing.MayReachEmergency(w.Directory, routing.Follow(w.Directory, w.Tenant, directory.Destination(keys)))
}

// Bars reports whether a caller who is being put through to a destination must be kept from a target that this has led to.
// Only the menu's own destinations may lead to a room without a PIN, and no extension that the caller has entered.
func (m *Menu) Bars(dir directory.Directory, tenant string, to directory.Destination, reached routing.Target) bool {
	menu, _ := dir.Menu(tenant, m.Extension)
	if to == menu.NoInput || slices.Contains(slices.Collect(maps.Values(menu.Keys)), to) {
		return false
	}
	return routing.MayReach(dir, reached, func(t routing.Target) bool {
		room, _ := dir.Room(t.Tenant, t.Name)
		return t.Kind == routing.Room && t.Tenant == tenant && room.PIN == "" && t.Number == ""
	})
}
