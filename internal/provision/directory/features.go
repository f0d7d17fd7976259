package directory

import (
	"fmt"
	"slices"

	"stayline/internal/base/codec"
)

// feature is anything but a phone that has an extension of a tenant.
type feature interface {
	name() string
	destinations() map[string]Destination
	check(e *edit, at place)
	// listed returns it as listings show it, without secrets.
	listed(tenant string) any
	addTo(*Tenant)
}

// features has what reads each kind of feature. The tenant's field for it is in Tenant.eachFeature and Tenant.settings.
var features = map[Kind]func(value []byte) feature{
	KindGroup: decodeFeature[Group], KindMenu: decodeFeature[Menu], KindParking: decodeFeature[Parking],
	KindQueue: decodeFeature[Queue], KindRoom: decodeFeature[Room],
}

var (
	featureKinds   = []Kind{KindGroup, KindMenu, KindQueue, KindRoom, KindParking}
	extensionKinds = append([]Kind{KindPhone}, featureKinds...)
)

func decodeFeature[T feature](value []byte) feature {
	thing, _ := decode[T](value)
	return thing
}

func (t Tenant) eachFeature(at place, visit func(place, Ref, feature)) {
	one := func(kind Kind, field string, index int, f feature) {
		visit(place{at.path(field), index}, Ref{kind, t.Name, f.name()}, f)
	}
	for i, group := range t.Groups {
		one(KindGroup, groupsField, i, group)
	}
	for i, menu := range t.Menus {
		one(KindMenu, menusField, i, menu)
	}
	for i, queue := range t.Queues {
		one(KindQueue, queuesField, i, queue)
	}
	for i, room := range t.Rooms {
		one(KindRoom, roomsField, i, room)
	}
	if t.Parking != nil {
		one(KindParking, parkingField, alone, *t.Parking)
	}
}

func (e *edit) feature(at place, ref Ref, f feature) {
	e.match(at, "extension", ref.Name, extension)
	if f.check(e, at); e.hopeless() {
		return
	}
	for field, to := range f.destinations() {
		e.needsDestination(at, field, ref.Tenant, to)
	}
	switch thing := f.(type) {
	case Group:
		old, _ := e.base.Group(ref.Tenant, ref.Name)
		thing.Voicemail = e.mailbox(at, thing.Voicemail, old.Voicemail)
		f = thing
	case Room:
		f = e.roomPINs(at, ref.Tenant, thing)
	case Parking:
		if earlier := e.parkings[ref.Tenant]; earlier != "" && earlier != ref.Name {
			e.fail(at, "", givenTwice, "the parking of "+ref.Tenant)
		}
		e.parkings[ref.Tenant] = ref.Name
		e.deleteAll(prefix(KindParking, ref.Tenant)) // A tenant has one.
	}
	e.featuresAt[ref] = at
	e.unshared(at, ref)
	e.put(at, ref, codec.Encode(f))
}

// unshared keeps two things from having one extension.
func (e *edit) unshared(at place, ref Ref) {
	for _, kind := range extensionKinds {
		other := Ref{kind, ref.Tenant, ref.Name}
		if kind != ref.Kind && (e.gives(other) || e.base.holds(other)) {
			e.later = append(e.later, reference{at: at, field: "extension", target: other, mustNot: true})
		}
	}
}

// gives reports whether the change has given a phone or feature so far. Few things are features, so their own map is the quicker to ask.
func (e *edit) gives(ref Ref) bool {
	if _, given := e.featuresAt[ref]; !given && ref.Kind != KindPhone {
		return false
	}
	return e.writes[ref.key()] != nil
}

// failAt blames a field of a feature if the change gives it, and otherwise the change as a whole.
func (e *edit) failAt(ref Ref, field, message string, args ...any) {
	if at, given := e.featuresAt[ref]; given {
		e.fail(at, field, message, args...)
	} else if len(e.problems) < maxProblems {
		e.problems = append(e.problems, Problem{"file", fmt.Sprintf("%s: %s", ref, fmt.Sprintf(message, args...))})
	}
}

// Named returns the phone, group, menu or parking that has an extension as its name.
func (s *Snapshot) Named(tenant, extension string) (Ref, bool) {
	i := slices.IndexFunc(extensionKinds, func(kind Kind) bool { return s.get(kind, tenant, extension) != nil })
	if i < 0 {
		return Ref{}, false
	}
	return Ref{extensionKinds[i], tenant, extension}, true
}

// Continues implements Directory.
func (s *Snapshot) Continues(tenant, keys string) bool {
	for _, kind := range extensionKinds {
		same := Ref{kind, tenant, keys}.key()
		for key := range s.table.Scan(same, "") {
			if key != same {
				return true
			}
		}
	}
	return false
}

func (g Group) name() string    { return g.Extension }
func (g Group) addTo(t *Tenant) { t.Groups = append(t.Groups, g) }

func (g Group) listed(tenant string) any {
	g.Voicemail = g.Voicemail.withoutPIN()
	return TenantGroup{tenant, g}
}

func (g Group) check(e *edit, at place) {
	e.positive(at, "ring_s", g.RingSeconds, maxRingSeconds)
	e.checkHours(at, g.Hours)
	for i, member := range bounded(e, at, "members", g.Members, 1, maxGroupMembers) {
		if _, is := member.Mailbox(); is {
			e.fail(at, fmt.Sprint("members.", i), "a mailbox would answer before any phone rings; make it the group's no_answer")
		}
	}
}
