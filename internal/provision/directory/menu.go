package directory

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/limit"
)

// Menu is an extension that answers, plays a greeting and takes a key. One without keys is an announcement.
type Menu struct {
	Extension string `yaml:"extension" json:"extension"`
	Greeting  string `yaml:"greeting" json:"greeting,omitempty"` // A WAV file; once stored, the name of its audio.
	// Keys says where each of 0 to 9, * and # leads.
	Keys           map[string]Destination `yaml:"keys,omitempty" json:"keys,omitempty"`
	TimeoutSeconds limit.Positive         `yaml:"timeout_s,omitempty" json:"timeout_s,omitempty" minimum:"1"`
	Retries        *int                   `yaml:"retries,omitempty" json:"retries,omitempty"`
	// NoInput takes a caller who has used up the tries. Without it the call ends.
	NoInput        Destination `yaml:"no_input,omitempty" json:"no_input,omitempty"`
	DialExtensions bool        `yaml:"dial_extensions,omitempty" json:"dial_extensions,omitempty"`
	Hours          *Hours      `yaml:"hours,omitempty" json:"hours,omitempty"`
}

// TenantMenu is a menu in a listing.
type TenantMenu struct {
	Tenant string `json:"tenant"`
	Menu
}

const (
	defaultMenuTimeout = 5
	maxMenuTimeout     = 60
	defaultRetries     = 2
	maxRetries         = 10
	maxMenuKeys        = 12
)

var menuKey = newForm(`[0-9*#]`, `one of 0 to 9, * and #`)

// IsAnnouncement reports whether the menu takes no key. It plays once, and goes on to NoInput without a wait.
func (m Menu) IsAnnouncement() bool { return len(m.Keys) == 0 && !m.DialExtensions }

// Timeout is how long the menu waits for a first key after its greeting.
func (m Menu) Timeout() time.Duration {
	return time.Duration(cmp.Or(m.TimeoutSeconds, defaultMenuTimeout)) * time.Second
}

// Tries is how often the greeting plays to a caller who gives no valid key.
func (m Menu) Tries() int {
	switch {
	case m.Retries != nil:
		return 1 + *m.Retries
	case m.IsAnnouncement():
		return 1
	}
	return 1 + defaultRetries
}

// Menu implements Directory.
func (s *Snapshot) Menu(tenant, extension string) (Menu, bool) {
	return decode[Menu](s.get(KindMenu, tenant, extension))
}

func (m Menu) name() string             { return m.Extension }
func (m Menu) addTo(t *Tenant)          { t.Menus = append(t.Menus, m) }
func (m Menu) listed(tenant string) any { return TenantMenu{Tenant: tenant, Menu: m} }

func (m Menu) destinations() map[string]Destination {
	all := map[string]Destination{}
	for key, to := range m.Keys {
		all["keys."+key] = to
	}
	if m.NoInput != "" {
		all["no_input"] = m.NoInput
	}
	return m.Hours.with(all)
}

func (m Menu) check(e *edit, at place) {
	if m.Greeting == "" {
		e.fail(at, "greeting", "greeting is missing; name a WAV file")
	}
	e.positive(at, "timeout_s", m.TimeoutSeconds, maxMenuTimeout)
	e.within(at, "retries", m.Tries()-1, maxRetries)
	e.checkHours(at, m.Hours)
	if e.listed(at, "keys", len(m.Keys), 0, maxMenuKeys); e.hopeless() {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(m.Keys)) {
		e.match(at, "keys."+key, key, menuKey)
	}
}

// unasked returns where an extension sends its callers without a key from them, and without ringing anybody.
func (s *Snapshot) unasked(ref Ref) map[string]Destination {
	switch thing := s.thing(ref).(type) {
	case Menu:
		thing.Keys = nil
		return thing.destinations()
	case Group:
		return thing.Hours.with(map[string]Destination{})
	case Queue:
		return thing.Hours.with(map[string]Destination{})
	case Phone:
		if thing.Forward != nil {
			return map[string]Destination{"forward.always": thing.Forward.Always}
		}
	}
	return nil
}

// checkLoops refuses a menu to which a caller who presses nothing would return for ever. A key may lead back.
func (e *edit) checkLoops(next *Snapshot, tenant string) {
	cleared := map[Ref]bool{}
	var follow func(way []Ref, fields []string)
	follow = func(way []Ref, fields []string) {
		from := way[len(way)-1]
		onward := next.unasked(from)
		for _, field := range slices.Sorted(maps.Keys(onward)) {
			to, inside := next.Named(tenant, string(onward[field]))
			if start := slices.Index(way, to); start >= 0 {
				e.failLoop(way[start:], append(fields, field)[start:])
			} else if inside && !cleared[to] {
				follow(append(way, to), append(fields, field))
			}
		}
		cleared[from] = true
	}
	for menu := range next.Refs(KindMenu, tenant, "") {
		if !cleared[menu] {
			follow([]Ref{menu}, nil)
		}
	}
}

// failLoop blames a menu of the loop, if possible one that the change gives. Routing itself ends a loop of forwards.
func (e *edit) failLoop(loop []Ref, fields []string) {
	blamed := slices.IndexFunc(loop, func(ref Ref) bool { _, given := e.featuresAt[ref]; return given && ref.Kind == KindMenu })
	if blamed < 0 {
		blamed = slices.IndexFunc(loop, func(ref Ref) bool { return ref.Kind == KindMenu })
	}
	if blamed < 0 {
		return
	}
	var names []string
	for i := range len(loop) + 1 {
		names = append(names, loop[(blamed+i)%len(loop)].Name)
	}
	e.failAt(loop[blamed], fields[blamed], "a caller who presses nothing would go round the loop %.200s; end it at a phone or a mailbox", strings.Join(names, ", "))
}
