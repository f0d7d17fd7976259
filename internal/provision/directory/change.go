package directory

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/base/level"
)

// Change is applied whole or not at all.
type Change struct {
	// File adds things, and replaces those that it names. Omitted credentials stay, and so do the settings of
	// a tenant for which it gives none.
	File File `json:"file,omitzero"`
	// Prune deletes everything that the change does not name.
	Prune bool `json:"prune,omitempty"`
	// MoveNumbers lets a number pass from one tenant to another. Prune implies it.
	MoveNumbers bool `json:"move_numbers,omitempty"`
	// Restored says that File comes from a backup, and so may hold what only an earlier release accepted.
	Restored bool `json:"restored,omitempty"`
	// Unfinished says that more of that backup follows, which may hold what File refers to, and name its audio.
	Unfinished bool `json:"unfinished,omitempty"`
	// Phones and Numbers are rows of an import: they change only what they give.
	Phones  []PhoneRow  `json:"phones,omitempty"`
	Numbers []NumberRow `json:"numbers,omitempty"`
	// Exported says that Phones come from another system's export. Their numbers may be in the national format, and
	// a setting that cannot be used here is left out with a warning.
	Exported bool `json:"exported,omitempty"`
	// Settings come from phones, not through the API.
	Settings []Setting `json:"-"`
	// Delete removes things. A tenant takes all of its own with it.
	Delete []Ref `json:"delete,omitempty"`
	// Cleared names fields that File omits on purpose. They do not stay, though they otherwise would.
	Cleared []string `json:"-"`
	// CheckForward, if set, judges each new forward. One that leads nowhere gets a warning, unless RefuseDeadEnds is set.
	CheckForward   ForwardCheck `json:"-"`
	RefuseDeadEnds bool         `json:"-"`
	// Level is one that the cluster has reached.
	Level level.Level `json:"-"`
	// By is the tenant whose own token makes the change, if any.
	By string `json:"-"`
	// Abandoned, if set, returns an error once nobody waits for the change. The work on it then ends.
	Abandoned func() error `json:"-"`

	rehearsed bool // It is part of a Rehearsal, in which tenants come before their history.
}

// PhoneRow adds a phone or changes what it gives, and creates its tenant if need be.
type PhoneRow struct {
	Tenant    string `json:"tenant"`
	Domain    string `json:"domain"`
	Extension string `json:"extension"`
	Password  string `json:"password,omitempty"`
	AuthUser  string `json:"auth_user,omitempty"`
	Realm     string `json:"realm,omitempty"`
	HA1       string `json:"ha1,omitempty"`
	Name      string `json:"name,omitempty"`

	CallerID          string `json:"caller_id,omitempty"`
	EmergencyCallerID string `json:"emergency_caller_id,omitempty"`

	CountryCode  string     `json:"country_code,omitempty"` // The tenant's, as Domain is.
	Withhold     bool       `json:"withhold,omitempty"`
	DoNotDisturb bool       `json:"do_not_disturb,omitempty"`
	SRTP         bool       `json:"srtp,omitempty"`
	RingSeconds  int        `json:"ring_s,omitempty"`
	Forward      *Forward   `json:"forward,omitempty"`
	Voicemail    *Voicemail `json:"voicemail,omitempty" level:"2"`
	Record       Recording  `json:"record,omitempty" level:"2" doc:"always, on_demand or never."`
}

// NumberRow is a public number with its tenant.
type NumberRow struct {
	Tenant      string      `json:"tenant" cbor:"1,keyasint"`
	Number      string      `json:"number" cbor:"2,keyasint"`
	Destination Destination `json:"destination" cbor:"3,keyasint"`
	Name        string      `json:"name,omitempty" cbor:"4,keyasint,omitempty"`
	Hours       *Hours      `json:"hours,omitempty" cbor:"5,keyasint,omitempty"`
	Record      Recording   `json:"record,omitempty" cbor:"80,keyasint,omitempty" level:"2" doc:"always, on_demand or never."`
}

// Problem is one reason for refusing a Change.
type Problem struct {
	// Path is the place in the Change's JSON form, such as "file.tenants.0.domain" or "phones.17.password".
	Path    string `json:"path"`
	Message string `json:"message"`
}

// Problems are the first maxProblems reasons for refusing a Change.
type Problems []Problem

const maxProblems = 20

func (p Problems) Error() string {
	var lines []string
	for _, problem := range p {
		lines = append(lines, problem.Path+": "+problem.Message)
	}
	return strings.Join(lines, "\n")
}

// Diff says what a Change does.
type Diff struct {
	Added   int `json:"added"`
	Updated int `json:"updated"`
	Deleted int `json:"deleted"`
	// Items are the first maxDiffItems differences, in order of kind and name.
	Items []Difference `json:"items"`
	// Warnings are about what is allowed, but unlikely to be meant.
	Warnings []string `json:"warnings,omitempty"`
	// Basis is a hash of the names of all that differs, and of what they held before, secrets too, and of which tenants they belong to.
	Basis []byte `json:"-" cbor:"-"`
}

const maxDiffItems = 1000

// Difference is what happens to one thing.
type Difference struct {
	Action string `json:"action"` // add, update or delete.
	Ref
	Fields []string `json:"fields,omitempty"` // Of an update.
	Owner  string   `json:"owner,omitempty" cbor:"-" doc:"The tenant that has a number after the change."`
}

// With returns the snapshot after the change. Its error is Problems.
func (s *Snapshot) With(change Change) (*Snapshot, Diff, error) {
	things, numbers := change.expected()
	e := &edit{base: s, writes: make(map[string][]byte, things+numbers), named: make(map[string]struct{}, things), tenants: map[string]Tenant{}, featuresAt: map[Ref]place{}, replaced: map[string]reference{}, rehashed: map[string]bool{}}
	e.moveNumbers, e.restored, e.cleared = change.MoveNumbers || change.Prune, change.Restored, change.Cleared
	e.rehearsed, e.parkings, e.abandoned = change.rehearsed, map[string]string{}, change.Abandoned
	e.file(change.File, change.Prune)
	var omitted Remarks
	if change.Exported {
		change.Phones, omitted = e.adapt(change.Phones)
	}
	for i, row := range change.Phones {
		if e.phoneRow(place{list: "phones", index: i}, row); e.hopeless() {
			break
		}
	}
	for i, row := range change.Numbers {
		if e.numberRow(place{list: "numbers", index: i}, row); e.hopeless() {
			break
		}
	}
	if e.hopeless() {
		return nil, Diff{}, e.problems
	}
	for i, setting := range change.Settings {
		e.setting(place{list: "settings", index: i}, setting)
	}
	e.checkExtensionStarts(change.Phones)
	for i, ref := range change.Delete {
		e.delete(place{list: "delete", index: i}, ref)
	}
	if change.Prune {
		e.prune()
	}
	e.indexDomains()
	e.countMailboxChanges(change.File.FormerMailboxes, change.Level)
	e.countDeletions(change.Level)
	finished := !change.Restored || !change.Unfinished
	if finished {
		e.dropUnusedSounds()
	} else {
		for name := range change.File.Audio {
			e.sound(place{"file.audio", alone}, name, name, change.File.Audio)
		}
	}
	for key, value := range e.writes {
		if old := s.table.Get(key); bytes.Equal(value, old) || kindNames[Kind(key[0])] != "" && codec.Same(value, old) {
			delete(e.writes, key)
		}
	}
	next := Open(s.table.With(e.writes))
	if !e.hopeless() && len(e.problems) == 0 && finished {
		e.checkReferences(next)
		if !change.Restored {
			e.checkSense(next, change)
		}
	}
	deadEnds := e.checkForwards(next, change)
	if len(e.problems) > 0 {
		return nil, Diff{}, e.problems
	}
	diff := e.diff(next)
	diff.Warnings = slices.Concat(omitted.Lines(), next.warnings(change, s), deadEnds.Lines(), e.surprises(next).Lines())
	return next, diff, nil
}

// expected returns about how many things the change gives, and how many of them are numbers, which also have an entry in an index.
func (c Change) expected() (things, numbers int) {
	const most = 1 << 20
	things, numbers = len(c.Phones), len(c.Numbers)
	for _, tenant := range c.File.Tenants {
		things, numbers = things+1+len(tenant.Phones)+len(tenant.Groups), numbers+len(tenant.Numbers)
	}
	return min(things+numbers, most), min(numbers, most)
}

// checkSense refuses things that are valid one by one, and do not work together. A backup is exempt: a cluster has run with it.
func (e *edit) checkSense(next *Snapshot, change Change) {
	if !e.fitsShare(next, change.By) {
		return
	}
	e.checkCallerIDs(next)
	e.checkCaptures(next, change)
	e.checkShortRoutes(next, change.File.Routes)
	e.checkReplacedSounds(next, change.File)
	touched := slices.Collect(maps.Keys(e.tenants))
	for _, row := range change.Numbers {
		touched = append(touched, row.Tenant)
	}
	slices.Sort(touched)
	for _, tenant := range slices.Compact(touched) {
		if e.hopeless() {
			return
		}
		e.checkSlots(next, tenant)
		e.checkAgents(next, tenant)
		e.checkLoops(next, tenant)
		e.checkSoundLimit(next, tenant)
	}
}

// place is an item of a list in a Change.
type place struct {
	list  string
	index int
}

// alone is the index of a thing that is in no list.
const alone = -1

func (p place) path(field string) string {
	if p.index == alone {
		return strings.TrimSuffix(p.list+"."+field, ".")
	}
	return strings.TrimSuffix(fmt.Sprintf("%s.%d.%s", p.list, p.index, field), ".")
}

// edit is a Change being applied.
type edit struct {
	base       *Snapshot
	writes     map[string][]byte   // Nil deletes.
	named      map[string]struct{} // The keys of what the change names.
	tenants    map[string]Tenant   // Those that the change names, as they will be.
	featuresAt map[Ref]place
	parkings   map[string]string // The extension that the change gives each tenant's.
	domains    []domainClaim
	later      []reference
	forwards   []newForward
	problems   Problems

	// replaced has the stored sounds to which the change gives other audio, each with a field that names it.
	replaced map[string]reference

	// rehashed has the keys of the phones that keep their passwords under another realm or user name.
	rehashed map[string]bool

	oversized bool // A list is past its limit, so that no more work is spent on the change.
	abandoned func() error

	moveNumbers, restored, rehearsed bool
	cleared                          []string
}

// kept returns the old value of a field that is omitted, unless the change clears it.
func (e *edit) kept(field, old string) string {
	if slices.Contains(e.cleared, field) {
		return ""
	}
	return old
}

func (e *edit) fail(at place, field, message string, args ...any) {
	if len(e.problems) < maxProblems {
		e.problems = append(e.problems, Problem{at.path(field), fmt.Sprintf(message, args...)})
	}
}

// hopeless reports whether the change is refused, and nothing more need be said of it.
func (e *edit) hopeless() bool {
	if e.abandoned != nil && e.abandoned() != nil {
		e.problems = Problems{{Message: "the request has ended"}}
		return true
	}
	return e.oversized || len(e.problems) >= maxProblems
}

const givenTwice = "%s was given earlier with other values; remove one of the two"

// put refuses a thing that the change gives twice in different ways, since either might be the one meant.
func (e *edit) put(at place, ref Ref, value []byte) {
	key := ref.key()
	if _, twice := e.named[key]; twice && !bytes.Equal(e.writes[key], value) {
		e.fail(at, "", givenTwice, ref)
	}
	e.named[key], e.writes[key] = struct{}{}, value
}

func (e *edit) diff(next *Snapshot) Diff {
	keys := make([]string, 0, len(e.writes))
	for key := range e.writes {
		if kindNames[Kind(key[0])] != "" {
			keys = append(keys, key)
		}
	}
	sounding := map[Ref][]string{}
	for use := range e.replacedUses(next) {
		keys, sounding[use.by] = append(keys, use.by.key()), append(sounding[use.by], use.field)
	}
	slices.Sort(keys)
	diff, basis := Diff{Items: []Difference{}}, sha256.New()
	for _, key := range slices.Compact(keys) {
		item, old := Difference{Ref: refOf(key)}, e.base.table.Get(key)
		fmt.Fprintf(basis, "%d %d %s%s", len(key), len(old), key, old)
		if gone := e.base.DeletedAt(next.Owner(item.Ref)); !gone.IsZero() { // It tells a tenant from its namesakes.
			fmt.Fprintf(basis, " after %d ", gone.UnixNano())
		}
		switch {
		case sounding[item.Ref] == nil && next.table.Get(key) == nil:
			item.Action = "delete"
			diff.Deleted++
		case old == nil:
			item.Action = "add"
			diff.Added++
		default:
			item.Action = "update"
			diff.Updated++
		}
		if len(diff.Items) < maxDiffItems {
			if item.Action == "update" {
				item.Fields = changedFields(e.base.thing(item.Ref), next.thing(item.Ref), sounding[item.Ref])
			}
			if item.Kind == KindNumber {
				item.Owner = next.Owner(item.Ref)
			}
			diff.Items = append(diff.Items, item)
		}
	}
	diff.Basis = basis.Sum(nil)
	return diff
}
