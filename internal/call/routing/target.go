// Package routing decides where a call goes, whether it may, and who it appears to come from. Every
// decision is a pure function of the directory.
package routing

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/provision/directory"
)

// The limits that apply where the directory sets none.
const (
	DefaultMaxCall = 4 * time.Hour

	phoneRing    = 60 * time.Second
	forwardRing  = 20 * time.Second // Before a forward on no answer, and for each member of a group in order.
	groupRing    = 60 * time.Second
	outsideRing  = 180 * time.Second
	scriptRing   = 60 * time.Second // A script may have to wait for a transfer, a codec or an emergency service beside it.
	maxRedirects = 8
)

// Kind is a kind of Target.
type Kind uint8

// The kinds.
const (
	Refusal Kind = iota // Failure says why.
	Phone               // The devices of the extension Name.
	Forward             // The extension or public number Name sends all calls to Members[0].
	Group               // The Members of the group Name.
	Trunks              // The number Name, on the first of Trunks that takes it.
	URI                 // The SIP URI Name.
	// The cluster itself answers the rest.
	Menu       // The menu Name.
	Mailbox    // It takes a message for the extension Name.
	Login      // It lets an owner into a mailbox. Name is the code that was dialled.
	Parking    // It parks the caller in a free slot.
	Slot       // It parks a transferee in the slot Name, and gives any other caller the call that is there.
	Setting    // It carries out a Code.
	Queue      // It keeps the caller until an agent of the queue Name is free.
	Room       // The conference room Name.
	Supervised // It lets the caller listen to the call of the extension Name.
)

// Target is one step of a call's way.
type Target struct {
	Kind Kind `cbor:"1,keyasint,omitempty"`
	// Tenant owns the extension, or pays for the trunk.
	Tenant  string                  `cbor:"2,keyasint,omitempty"`
	Name    string                  `cbor:"3,keyasint,omitempty"`
	Members []directory.Destination `cbor:"4,keyasint,omitempty"`
	InOrder bool                    `cbor:"5,keyasint,omitempty"`
	Trunks  []string                `cbor:"6,keyasint,omitempty"`
	// Ring is how long the target may ring; in a group in order, each member.
	Ring      time.Duration `cbor:"7,keyasint,omitempty"`
	Emergency bool          `cbor:"8,keyasint,omitempty"`
	// Number is the cluster's own public number that led here, if one did.
	Number  string  `cbor:"9,keyasint,omitempty"`
	Failure Failure `cbor:"10,keyasint,omitzero"`
	// Label is the Name of Number.
	Label string `cbor:"11,keyasint,omitempty"`
	// Closed says that a Forward is that of a number or group outside its hours.
	Closed bool `cbor:"12,keyasint,omitempty"`
	// Feature says that Trunks is a feature server.
	Feature bool `cbor:"13,keyasint,omitempty"`
	// Intercom asks a Phone to answer by itself.
	Intercom bool `cbor:"36,keyasint,omitempty" level:"2"`

	// Until At has looked at them: the hours of its number and its own, and whether the tenant's night switch is on.
	numberHours, groupHours *directory.Hours
	night                   bool
	// weights are those of its route, for Share.
	weights map[string]int
}

// IsScripted reports whether the cluster itself answers the target.
func (t Target) IsScripted() bool { return t.Kind >= Menu }

// At returns the target as its opening hours leave it.
func (t Target) At(now time.Time) Target {
	closed := Target{Kind: Forward, Tenant: t.Tenant, Number: t.Number, Label: t.Label, Closed: true}
	switch {
	case t.numberHours != nil && (t.night || t.numberHours.IsClosed(now)):
		closed.Name, closed.Members = t.Number, []directory.Destination{t.numberHours.Closed}
	case t.groupHours != nil && (t.night || t.groupHours.IsClosed(now)):
		closed.Name, closed.Members = t.Name, []directory.Destination{t.groupHours.Closed}
	default:
		return t
	}
	return closed
}

// TakesOffers reports whether a queue may ring an agent. It follows no phone's forward, which could lead to another agent.
func TakesOffers(dir directory.Directory, tenant string, agent directory.Destination) bool {
	target := Follow(dir, tenant, agent)
	if target.Failure != (Failure{}) || target.IsScripted() {
		return false
	}
	if target.Tenant == tenant && target.Kind != Group {
		return !target.Emergency && target.Kind != Forward
	}
	return !MayReachEmergency(dir, Target{Kind: Group, Tenant: tenant, Members: []directory.Destination{agent}})
}

// NeedsPrompts reports whether a scripted target is of no use to a caller who cannot hear them.
func (t Target) NeedsPrompts() bool { return t.Kind < Parking || t.Kind == Room }

// Refuse returns a target that fails at once.
func Refuse(failure Failure) Target { return Target{Failure: failure} }

// Same reports whether two targets are one place, which on one path makes a loop.
func (t Target) Same(other Target) bool {
	return t.Kind != Refusal && t.Kind == other.Kind && t.Tenant == other.Tenant && t.Name == other.Name
}

// Dial routes what a tenant's phone dialled, transferred to or redirected to. Unlike a provisioned
// destination, that can never name a trunk or a host.
func Dial(dir directory.Directory, tenant, dialled string) Target {
	return router{dir, maxRedirects}.dial(tenant, visible(dialled))
}

// Devices rings an extension's phones, whatever its settings say of new calls.
func Devices(tenant, extension string) Target {
	return Target{Kind: Phone, Tenant: tenant, Name: extension, Ring: phoneRing}
}

// Follow routes a destination that is provisioned in the tenant.
func Follow(dir directory.Directory, tenant string, to directory.Destination) Target {
	return router{dir, maxRedirects}.follow(tenant, to)
}

// Inbound routes a carrier's call to the number in its Request-URI, or else in its To, and returns that
// number's tenant. A carrier reaches nothing else, so the cluster is no open relay.
func Inbound(dir directory.Directory, trunk directory.Trunk, addressed, to string) (tenant string, target Target) {
	written := []string{addressed, to}
	if trunk.Register && addressed == trunk.User() { // That is our Contact, even if it is one of our numbers too.
		written = []string{to, addressed}
	}
	for _, text := range written {
		for _, number := range calledNumbers(trunk, text) {
			if tenant, target, ours := (router{dir, maxRedirects}).number(number); ours {
				return tenant, target
			}
		}
	}
	return "", Refuse(NotFound)
}

// router counts the public numbers that may still point to one another.
type router struct {
	dir       directory.Directory
	redirects int
}

func (r router) number(number string) (tenant string, target Target, ours bool) {
	row, ours := r.dir.NumberRow(number)
	tenant, to := row.Tenant, row.Destination
	switch {
	case !ours:
	case r.redirects == 0:
		target = Refuse(Loop)
	default:
		target = router{r.dir, r.redirects - 1}.follow(tenant, to)
		if target.Number != "" { // It leads to another of our numbers, which may be another tenant's.
			target = Target{Kind: Forward, Tenant: tenant, Name: number, Members: []directory.Destination{to}}
		}
	}
	target.Tenant, target.Number, target.Label, target.numberHours = tenant, number, row.Name, row.Hours
	target.night = target.night || r.isNight(tenant, row.Hours)
	return tenant, target, ours
}

// isNight looks the tenant up only for something that has hours.
func (r router) isNight(tenant string, hours *directory.Hours) bool {
	if hours == nil {
		return false
	}
	t, _ := r.dir.Tenant(tenant)
	return t.Night
}

func (r router) follow(tenant string, to directory.Destination) Target {
	if extension, is := to.Mailbox(); is {
		if _, exists := r.dir.Mailbox(tenant, extension); !exists {
			return Refuse(NotFound)
		}
		return Target{Kind: Mailbox, Tenant: tenant, Name: extension, Ring: scriptRing}
	}
	if named, ok := strings.CutPrefix(string(to), "trunk:"); ok {
		trunk, number, _ := strings.Cut(named, "/")
		if server, _ := r.dir.Trunk(trunk); server.IsFeatureServer() && server.Admits(tenant) {
			return Target{Kind: Trunks, Tenant: tenant, Name: number, Trunks: []string{trunk}, Ring: outsideRing, Feature: true}
		}
		return r.outside(tenant, number, directory.Route{Trunks: []string{trunk}})
	}
	if strings.HasPrefix(string(to), "sip:") || strings.HasPrefix(string(to), "sips:") {
		return Target{Kind: URI, Tenant: tenant, Name: string(to), Ring: outsideRing}
	}
	if target, exists := r.extension(tenant, string(to)); exists { // Only a person who dials 112 means the emergency number.
		return target
	}
	return r.dial(tenant, string(to))
}

func (r router) extension(tenant, name string) (Target, bool) {
	if phone, ok := r.dir.Phone(tenant, name); ok {
		return phoneTarget(tenant, phone), true
	}
	group, ok := r.dir.Group(tenant, name)
	if !ok {
		return r.scripted(tenant, name)
	}
	ring := groupRing
	if group.InOrder || group.NoAnswer != "" || group.Voicemail != nil {
		ring = forwardRing
	}
	return Target{
		Kind: Group, Tenant: tenant, Name: name, Members: group.Members, InOrder: group.InOrder, Ring: seconds(group.RingSeconds, ring),
		groupHours: group.Hours, night: r.isNight(tenant, group.Hours),
	}, true
}

func (r router) scripted(tenant, name string) (Target, bool) {
	target := Target{Kind: Menu, Tenant: tenant, Name: name, Ring: scriptRing}
	if menu, ok := r.dir.Menu(tenant, name); ok {
		target.groupHours, target.night = menu.Hours, r.isNight(tenant, menu.Hours)
		return target, true
	}
	if queue, ok := r.dir.Queue(tenant, name); ok {
		target.Kind, target.groupHours, target.night = Queue, queue.Hours, r.isNight(tenant, queue.Hours)
		return target, true
	}
	if _, ok := r.dir.Room(tenant, name); ok {
		target.Kind = Room
		return target, true
	}
	lot, ok := r.dir.Parking(tenant)
	if target.Kind = Slot; name == lot.Extension {
		target.Kind = Parking
	}
	return target, ok && (name == lot.Extension || slices.Contains(lot.Slots, name))
}

func (r router) dial(tenant, dialled string) Target {
	named, exists := r.extension(tenant, dialled)
	if emergency, ok := r.dir.Emergency(tenant, dialled); ok && (!exists || emergency.Outranks(r.dir, tenant)) {
		return emergencyTarget(tenant, emergency)
	}
	if exists {
		return named
	}
	if code := strings.TrimSuffix(dialled, "#"); code == directory.OwnMailboxCode || code == directory.AnyMailboxCode {
		if target, exists := r.extension(tenant, code); exists {
			return target
		}
		return Target{Kind: Login, Tenant: tenant, Name: code, Ring: scriptRing}
	}
	// An extension's own name may have a dot or a dash, but whoever writes 9-911 does not mean extension 9911.
	digits := bare(dialled)
	target := r.dialPublic(tenant, digits)
	if target.Failure != NotFound {
		return target
	}
	if extension, exists := r.extension(tenant, digits); exists {
		return extension
	}
	return target
}

func (r router) dialPublic(tenant, dialled string) Target {
	t, _ := r.dir.Tenant(tenant)
	p := tenantPlan(t)
	if emergency, ok := p.prefixedEmergency(r.dir, tenant, dialled); ok && !r.onlyPicksUp(tenant, p, dialled) {
		return emergencyTarget(tenant, emergency)
	}
	number, whole := p.e164(dialled)
	if _, target, ours := r.number(number); ours {
		return target
	}
	if isShort(dialled) && (!whole || r.hasOwnRoute(tenant, dialled)) {
		return r.short(tenant, p, dialled)
	}
	if !whole {
		return Refuse(NotFound)
	}
	route, _ := r.dir.Route(tenant, number)
	return r.outside(tenant, number, route)
}

func (r router) outside(tenant, number string, route directory.Route) Target {
	target := Target{Tenant: tenant, Name: number, weights: route.Weights}
	trunks := slices.DeleteFunc(slices.Clone(route.Trunks), func(name string) bool {
		trunk, _ := r.dir.Trunk(name)
		return misreadBy(trunk, number)
	})
	switch t, _ := r.dir.Tenant(tenant); {
	case barred(t, number):
		target.Failure = Barred
	case len(trunks) == 0 || tenantPlan(t).misreads(number):
		target.Failure = NotFound
	default:
		target.Kind, target.Trunks, target.Ring = Trunks, trunks, outsideRing
	}
	return target
}

func phoneTarget(tenant string, phone directory.Phone) Target {
	target, forward := Target{Kind: Phone, Tenant: tenant, Name: phone.Extension}, forwards(phone)
	switch {
	case forward.Always != "":
		target.Kind, target.Members = Forward, []directory.Destination{forward.Always}
	case phone.DoNotDisturb:
		target.Failure = Busy
	case forward.NoAnswer != "":
		target.Ring = seconds(phone.RingSeconds, forwardRing)
	default:
		target.Ring = seconds(phone.RingSeconds, phoneRing)
	}
	return target
}

// forwards has a phone's mailbox in each case for which it names no other place.
func forwards(phone directory.Phone) directory.Forward {
	forward, box := *cmp.Or(phone.Forward, &directory.Forward{}), mailboxOf(phone.Extension, phone.Voicemail)
	forward.Busy, forward.NoAnswer = cmp.Or(forward.Busy, box), cmp.Or(forward.NoAnswer, box)
	return forward
}

func mailboxOf(extension string, box *directory.Voicemail) directory.Destination {
	if box == nil {
		return ""
	}
	return directory.MailboxOf(extension)
}

// Fallback returns where the call goes once the target has failed, if anywhere, and the reason for the
// Diversion header (RFC 5806 §4).
func Fallback(dir directory.Directory, target Target, failure Failure) (to directory.Destination, reason string) {
	if target.Kind == Group {
		group, _ := dir.Group(target.Tenant, target.Name)
		return cmp.Or(group.NoAnswer, mailboxOf(group.Extension, group.Voicemail)), "no-answer"
	}
	if target.Kind != Phone || target.Intercom {
		return "", ""
	}
	phone, _ := dir.Phone(target.Tenant, target.Name)
	switch forward := forwards(phone); failure.Cause {
	case Busy.Cause:
		return forward.Busy, "user-busy"
	case NoAnswer.Cause:
		return forward.NoAnswer, "no-answer"
	default:
		return cmp.Or(forward.Unreachable, forward.NoAnswer), "unavailable"
	}
}

// MaxCall returns how long a tenant's call may last.
func MaxCall(tenant directory.Tenant) time.Duration {
	return seconds(tenant.MaxCallSeconds, DefaultMaxCall)
}

func seconds(n limit.Positive, otherwise time.Duration) time.Duration {
	return cmp.Or(time.Duration(n)*time.Second, otherwise)
}
