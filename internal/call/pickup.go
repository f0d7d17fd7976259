package call

import (
	"fmt"
	"slices"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/pairing"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/call/transfer"
	"stayline/internal/sip"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/txn"
)

// A phone picks up a colleague's ringing call by a code, or by an INVITE with Replaces (RFC 3891). That INVITE is a
// call of its own until the two are on one server. Its leg then moves into the ringing call as the one that
// answered, so the caller keeps one record.

// searchAgain gives a rival the time to take the call that both have found.
const searchAgain = 100 * time.Millisecond

// helpWait is the longest that the search holds up what may be an emergency call.
const helpWait = 400 * time.Millisecond

var (
	pickedUp   = routing.Failure{Status: sipgo.StatusRequestTerminated, Cause: "picked_up"}
	noSuchCall = routing.Failure{Status: sipgo.StatusCallTransactionDoesNotExists, Cause: routing.NotFound.Cause}
)

// pickup is the search for the call that a phone wants. Digits such as *82911 are an emergency call too. Below level 2,
// where the caller cannot be asked, their call is marked as one until a ringing call is found.
type pickup struct {
	// Wanted has no extension if any of the tenant's will do. Replaces names one dialog instead.
	Wanted   Phone             `cbor:"1,keyasint"`
	Replaces transfer.Replaces `cbor:"2,keyasint,omitzero"`
	// Other is the ringing call, once it is known.
	Other ident.CallID `cbor:"3,keyasint,omitempty"`
	Until time.Time    `cbor:"4,keyasint"`
	// Parked says that Wanted is a slot, and Other the call that is parked there.
	Parked bool `cbor:"36,keyasint,omitempty" level:"2"`

	askAt time.Time
	// That emergency call's number, once a ringing call has displaced it, and its location.
	help     string
	location location
}

// pickupIn returns what a phone's INVITE would pick up, or nil for an ordinary call.
func pickupIn(req *sipgo.Request, caller routing.Party, meant routing.Meaning, now time.Time) *pickup {
	p := &pickup{Wanted: Phone{Tenant: caller.Tenant}, Until: now.Add(JoinTime)}
	if caller.Extension == "" {
		return nil
	}
	if value := sip.Value(req, "Replaces"); value != "" {
		p.Replaces = transfer.ParseReplaces(value)
		if p.Other, _ = leg.CallOfTag(p.Replaces.Ours); p.Other == "" {
			return nil
		}
		return p
	}
	if !meant.PicksUp {
		return nil
	}
	if p.Wanted.Extension = meant.Ringing; meant.Target.Emergency {
		p.Until, p.location = now.Add(helpWait), locationIn(req)
	}
	return p
}

// pickUp starts a script's search. One that names no call is for a caller who has said that it means no emergency call.
func (s *step) pickUp(v *script.Verb) {
	s.Pickup = &pickup{Wanted: Phone{Tenant: s.Record.Tenant, Extension: string(v.To)}, Other: v.Call, Parked: v.Call != "", Until: s.Now.Add(JoinTime)}
	if v.Call == "" {
		s.Emergency, s.Record.To, s.Record.Direction = false, routing.PickupCode+string(v.To), "internal"
	}
}

// giveUp ends a search that has found nothing.
func (p *pickup) giveUp(s *step, why routing.Failure) {
	if s.Script != nil {
		s.Pickup = nil
		s.failScript(why)
		return
	}
	if !s.Emergency {
		s.end(why, s.Now)
		return
	}
	s.Pickup = nil
	s.startHunt(s.leg(callerLeg), routing.Dial(s.Directory, p.Wanted.Tenant, s.Record.To), transferHops, nil)
	s.Hunt.Location = p.location
}

// The methods that every step calls do nothing for a call without a pickup.

func (p *pickup) deadline() time.Time {
	if p == nil {
		return time.Time{}
	}
	return txn.Earliest(p.Until, p.askAt)
}

// settle asks for the ringing call, and again if no answer comes.
func (p *pickup) settle(s *step) {
	if p == nil {
		return
	}
	switch txn.Expired(&p.askAt, s.Now); {
	case !s.TakenUntil().Before(p.Until):
		p.giveUp(s, routing.Unavailable)
	case !p.askAt.IsZero():
	case p.Other == "":
		s.out.Requests = append(s.out.Requests, FindRinging{lamps.Search{Phone: lamps.Phone(p.Wanted), Picker: s.leg(callerLeg).Party.Extension}})
		p.askAt = s.Now.Add(askAgain)
	case s.leg(callerLeg).Audio.Anchor.IsValid():
		s.out.Join, p.askAt = p.Other, s.Now.Add(askAgain)
		s.NoteIf(!s.Admitted, leg.Admission)
	}
}

func (p *pickup) found(s *step, other ident.CallID) {
	switch {
	case p == nil || p.Other != "":
	case other == "":
		p.giveUp(s, routing.NotFound)
	default:
		if p.Other, p.askAt = other, (time.Time{}); s.Emergency {
			s.Emergency, p.Until, p.help = false, s.Now.Add(JoinTime), s.Record.To
			s.Record.To, s.Record.Direction = routing.PickupCode+p.Wanted.Extension, "internal"
		}
	}
}

// missed is for a call that was found but cannot be had, as when a colleague is taking it. Another may fit the same code.
func (p *pickup) missed(s *step) {
	switch p.Other, p.askAt = "", s.Now.Add(searchAgain); {
	case p.Parked:
		p.giveUp(s, routing.NotFound)
	case p.Replaces.Ours != "":
		s.end(noSuchCall, s.Now)
	}
}

// mayTake reports whether a call still rings where the picker wants, for somebody else.
func (p *pickup) mayTake(ringing *call, picker *leg.Leg) bool {
	if p.Parked {
		slot, parked := ringing.Script.slot()
		return parked && slot == p.Wanted && ringing.Transfer == nil && ringing.leg(ringing.Script.For).State == leg.Up && ringing.legsSoFar() < maxLegs
	}
	if ringing.Hunt == nil || ringing.Placing != nil || ringing.leg(ringing.Hunt.For).Phone() == picker.Phone() || ringing.legsSoFar() >= maxLegs {
		return false
	}
	_, rings := p.rung(ringing)
	return rings
}

// rung returns the branch in whose place the picker would answer, if there is one.
func (p *pickup) rung(ringing *call) (branch int, rings bool) {
	named := func(phone Phone, branch int) bool {
		return p.Replaces.Ours == "" && slices.Contains(append(ringing.Hunt.groupsOf(phone, branch), "", phone.Extension), p.Wanted.Extension)
	}
	for _, l := range ringing.Legs {
		if l.Calling() && l.IsPhone() && l.Party.Tenant == p.Wanted.Tenant && (named(l.Phone(), l.Place.Branch) || p.Replaces.Ours != "" && p.Replaces.Matches(&l.Dialog)) {
			return l.Place.Branch, true
		}
	}
	for _, m := range ringing.Hunt.Sleepers {
		if m.awaited() && m.Phone.Tenant == p.Wanted.Tenant && named(m.Phone, m.Branch) {
			return m.Branch, true
		}
	}
	return 0, false
}

// join moves the picker's leg out of its own call, and has it answer the ringing one.
func (p *pickup) join(own, ringing *step) {
	picker := own.leg(callerLeg)
	if !picker.Audio.Anchor.IsValid() {
		return
	}
	if !p.mayTake(ringing.call, picker) {
		p.missed(own)
		return
	}
	waiting := ringing.waiting()
	switch {
	case ringing.outlives(p.Wanted.Tenant), !ringing.mayBePickedUp():
		p.forgo(own, routing.NotFound)
		return
	case !pairing.MayShareCodec(waiting, picker) && !ringing.convert(waiting, picker):
		p.forgo(own, routing.Incompatible)
		return
	}
	own.Legs, own.GaveAway, own.out.Yields = nil, true, true
	own.end(pickedUp, own.Now)

	ringing.takeLeg(picker)
	if ringing.Transfer != nil && ringing.Transfer.Party.Tenant == picker.Party.Tenant {
		ringing.Transfer.To = picker.Party.Extension
	}
	ringing.show(picker, ringing.shownTo(picker.Party, ringing.asCaller(waiting)))
	if p.Parked {
		ringing.unpark(waiting, picker)
	} else {
		picker.Place.Branch, _ = p.rung(ringing.call)
		ringing.occupyHosted(picker)
		ringing.Hunt.close(ringing, picker)
	}
	if picker.In.Unanswered() {
		picker.In.Describe(ringing.On(picker)) // They share a codec.
		picker.In.Accept(ringing.On(picker), false)
	}
}

// forgo gives up a call that the picker can never have, so an emergency call that it displaced is made after all.
func (p *pickup) forgo(own *step, why routing.Failure) {
	if p.help != "" {
		own.Emergency, own.Record.To, own.Record.Direction = true, p.help, "outbound"
	}
	p.giveUp(own, why)
}

// waiting returns the leg for which the call rings, or that it has parked.
func (c *call) waiting() *leg.Leg {
	if c.Hunt != nil {
		return c.leg(c.Hunt.For)
	}
	return c.leg(c.Script.For)
}

func (s *step) unpark(parked, picker *leg.Leg) {
	if s.learnCaller(picker, parked); parked.Party.Tenant == picker.Party.Tenant {
		s.show(parked, s.shownTo(parked.Party, picker.Party))
	}
	s.endHunt(true) // It may be ringing back.
	s.connect(parked, picker)
	s.endScript()
}

// groupsOf returns the ring groups of its own tenant through which a phone is being called on a branch, nearest first.
func (d *dialler) groupsOf(phone Phone, branch int) (groups []string) {
	for _, b := range d.Path(branch) {
		if b.Target.Kind == routing.Group && b.Target.Tenant == phone.Tenant {
			groups = append(groups, b.Target.Name)
		}
	}
	return groups
}

// ringingAt returns what lamps and pickups see of a phone that is being called on a branch.
func (c *call) ringingAt(phone Phone, branch int, tag string) lamps.Dialog {
	d := lamps.Dialog{
		Phone: lamps.Phone(phone), Tag: tag, Early: true, Incoming: true,
		Groups: strings.Join(c.Hunt.groupsOf(phone, branch), " "), Since: c.Hunt.Since.UnixMilli(),
	}
	if waiting := c.leg(c.Hunt.For).Party; waiting.Tenant == phone.Tenant {
		d.For = waiting.Extension
	}
	return d
}

// wakingDialogs stand for the phones that nothing rings but a push.
func (c *call) wakingDialogs() (dialogs []lamps.Dialog) {
	if c.Hunt == nil {
		return nil
	}
	for i, m := range c.Hunt.Sleepers {
		if m.awaited() && c.findLeg(func(l *leg.Leg) bool { return l.Calling() && l.Phone() == m.Phone }) == nil {
			dialogs = append(dialogs, c.ringingAt(m.Phone, m.Branch, fmt.Sprintf("%s-waking-%d", c.Record.ID, i)))
		}
	}
	return dialogs
}

// Dialogs includes a phone that has not said yet that it rings. That is never saved, and an heir must name it too.
func (c *call) Dialogs() (dialogs []lamps.Dialog) {
	for _, l := range c.Legs {
		if !l.IsPhone() || l.State != leg.Up && l.State != leg.Ringing {
			continue
		}
		d := lamps.Dialog{Phone: lamps.Phone(l.Phone()), Tag: l.LocalTag, Early: l.State != leg.Up, Incoming: l.Ours}
		if l.Calling() {
			start := strings.LastIndexByte(l.Local, '<')
			d = c.ringingAt(l.Phone(), l.Place.Branch, l.LocalTag)
			d.CallID, d.PhoneTag = l.CallID, l.RemoteTag
			d.Caller, d.CallerName = strings.Trim(l.Local[start:], "<>"), strings.Trim(l.Local[:start], `" `)
		}
		dialogs = append(slices.Grow(dialogs, len(c.Legs)-len(dialogs)), d)
	}
	dialogs = append(dialogs, c.wakingDialogs()...)
	if slot, parked := c.Script.slot(); parked {
		dialogs = append(dialogs, lamps.Dialog{Phone: lamps.Phone(slot), Tag: c.leg(c.Script.For).LocalTag + "-parked"})
	}
	for i, d := range dialogs {
		dialogs[i].Reached = c.reachedAt(d.Phone.Tenant).UnixMilli()
	}
	return dialogs
}
