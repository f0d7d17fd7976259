package call

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/hunt"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/privacy"
	"stayline/internal/sip/txn"
)

// What a trunk's settings ask of the calls that it carries.

const (
	// maxPassed bounds, in bytes, the headers that a caller passes on, since each save of its call has them.
	maxPassed = 1024
	// rateWait is how long a call waits for a turn on its last trunk.
	rateWait = 4 * time.Second
)

// passedIn returns the headers of a caller's INVITE that its own trunk lists or, for a phone, that any does. It leaves out
// those that would show a hidden party.
func (s *step) passedIn(req *sipgo.Request, caller *leg.Leg) (passed []leg.Header) {
	names := s.TrunkOf(caller).PassHeaders
	if trunks := s.Directory.Trunks(); caller.Trunk == "" {
		for i := range trunks {
			names = append(names, trunks[i].PassHeaders...)
		}
	}
	if len(names) == 0 {
		return nil
	}
	phone, _ := s.Directory.Phone(caller.Party.Tenant, caller.Party.Extension)
	secrets := privacy.SecretsOf(req, caller.Party.Withheld || phone.Withhold)
	size := 0
	for i, name := range names {
		values := sip.Values(req, name)
		if len(values) == 0 || listsHeader(names[:i], name) {
			continue
		}
		for _, value := range values {
			if grown := size + len(name) + len(value); grown <= maxPassed && !strings.ContainsAny(value, "\r\n") && !secrets.ShownBy(value) {
				passed, size = append(passed, leg.Header{Name: name, Value: value}), grown
			}
		}
	}
	return passed
}

func listsHeader(names []string, name string) bool {
	return slices.ContainsFunc(names, func(listed string) bool { return strings.EqualFold(listed, name) })
}

// extras returns the trunk's own headers, and those of the caller's that the callee may have. A caller cannot add to the
// trunk's own, nor make an emergency call larger.
func (p *presentation) extras(l, caller *leg.Leg) (fields txn.Fields) {
	var own []string
	if len(p.trunk.Headers) > 0 {
		own = slices.Sorted(maps.Keys(p.trunk.Headers))
	}
	for _, name := range own {
		fields = fields.With(name, p.trunk.Headers[name])
	}
	if len(caller.Place.Passed) == 0 {
		return fields
	}
	secrets := p.secrets()
	for _, h := range caller.Place.Passed {
		wanted := listsHeader(p.trunk.PassHeaders, h.Name) || l.Trunk == "" && caller.Trunk != ""
		if wanted && !p.target.Emergency && !listsHeader(own, h.Name) && !secrets.ShownBy(h.Value) {
			fields = fields.With(h.Name, h.Value)
		}
	}
	return fields
}

// secrets returns the numbers and names that the directory hides from this callee: the caller's, and those of phones that forward the call.
func (p *presentation) secrets() (secrets privacy.Secrets) {
	if id := routing.Present(p.dir, p.caller, p.target); id.Withheld {
		phone, _ := p.dir.Phone(p.caller.Tenant, p.caller.Extension)
		secrets.Hide(phone.Name)
		secrets.HideNumber(id.Number)
		secrets.AnyNumber = p.caller.Extension != "" // Any of its tenant's would give it away.
	}
	for _, b := range p.path[1:] {
		if phone, _ := p.dir.Phone(b.Target.Tenant, b.Target.Name); phone.Withhold && (p.carrier || b.Target.Tenant != p.target.Tenant) {
			secrets.Hide(phone.Name)
			secrets.HideNumber(b.Target.Number)
			secrets.HideNumber(routing.PublicNumber(p.dir, b.Target.Tenant, b.Target.Name, p.target))
		}
	}
	return secrets
}

// followRedirection puts next the provisioned trunks that a carrier's 3xx names, the highest q first, and reports whether
// there were any. The number stays the one that was dialled and allowed, and no trunk is tried twice.
func (d *dialler) followRedirection(s *step, l *leg.Leg, res *sipgo.Response) bool {
	b := d.branchOf(l)
	if !res.IsRedirection() || l.Trunk == "" || l.Party.Feature || b.Next > len(b.Target.Trunks) {
		return false
	}
	rank := func(c *sipgo.ContactHeader) float64 {
		q, _ := strconv.ParseFloat(c.Params.GetOr("q", "1"), 64) // One that cannot be read comes last.
		return q
	}
	contacts := slices.SortedStableFunc(slices.Values(sip.Contacts(&res.MessageData)), func(x, y *sipgo.ContactHeader) int { return cmp.Compare(rank(y), rank(x)) })
	trunks := slices.Clone(b.Target.Trunks[:b.Next])
	add := func(names []string) {
		for _, name := range names {
			if !slices.Contains(trunks, name) {
				trunks = append(trunks, name)
			}
		}
	}
	for _, contact := range contacts {
		add(routing.TrunksAt(s.Directory, contact.Address, b.Target))
	}
	if len(trunks) == b.Next {
		return false
	}
	add(b.Target.Trunks[b.Next:])
	b.Target.Trunks, b.Flows, b.Extra, b.LastResort = trunks, nil, nil, false
	return true
}

// isDisabled reports whether a trunk takes only the emergency calls that no other will.
func (s *step) isDisabled(name string) bool {
	trunk, _ := s.Directory.Trunk(name)
	return trunk.Disabled
}

// rateScope counts the calls that leave on a trunk in one second of the clock, on all servers.
func rateScope(l *leg.Leg) Scope {
	return Scope("rate/" + l.Trunk + "/" + strconv.FormatInt(l.Place.Second, 10))
}

// awaitRate withdraws a leg that is over its trunk's rate. The call takes the next trunk, or else waits for a later second.
func (d *dialler) awaitRate(s *step, l *leg.Leg) {
	b := d.branchOf(l)
	s.Note(leg.LegsChanged) // The leg's place is free only once that is stored.
	next := s.Now.Truncate(time.Second).Add(time.Second + time.Duration(s.Rand.Int64N(int64(time.Second/2))))
	if b.Flows = nil; !b.HasMore() && b.Repeat(hunt.Attempt{Trunk: l.Trunk, Flow: l.Path.Flow}, s.Now, next, rateWait) {
		s.leave(l)
		return
	}
	d.failed(s, l, routing.Failure{Status: sipgo.StatusServiceUnavailable, Cause: limitCause}, true)
}
