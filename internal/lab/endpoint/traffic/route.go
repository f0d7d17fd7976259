package traffic

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// redraws is how often a call that finds no idle phone is drawn again.
const redraws = 50

// intent is what a call will be, before it has parties.
type intent struct {
	kind            trace.Kind
	plan            trace.Plan
	ringFor, length time.Duration
	until           time.Time // In place of length, for a call of the warm-up.
}

// route is a call's parties.
type route struct {
	tenant int
	from   *desk // Nil for a call from a carrier.
	trunk  int   // The calling one, if from is nil.
	number string
	to     []*desk // Empty for a call to a carrier.
	out    int     // The called trunk, if to is empty.
	// answered says that the cluster itself answers the number, so that neither a phone nor a carrier is rung.
	answered bool
	// queued says that it can do without audio all the same.
	queued bool
}

// An outside number is a trunk's prefix, three digits that name the share, and a counter.
const (
	firstShareDigits = 200
	subscriberDigits = 7
	counterDigits    = 4
	counters         = 10_000
)

// ShareOfNumber returns the share that dials an outside number.
func ShareOfNumber(number string) (int, bool) {
	if len(number) < subscriberDigits {
		return 0, false
	}
	digits, err := strconv.Atoi(number[len(number)-subscriberDigits : len(number)-counterDigits])
	return digits - firstShareDigits, err == nil && digits >= firstShareDigits
}

func (t *Traffic) outsideNumber(trunk int) string {
	t.dialled++
	return fmt.Sprintf("%s%03d%04d", t.Population.Trunks[trunk].Prefix, firstShareDigits+t.World.Share, t.dialled%counters)
}

func (t *Traffic) idle(d *desk) bool {
	return d.busy == 0 && !d.who.Agent && !d.RegisteredUntil().IsZero() && !t.World.Loop.Now().Before(d.restedAt)
}

// idlePhone draws an idle phone of a tenant, other than but.
func (t *Traffic) idlePhone(tenant int, but *desk) *desk {
	const draws = 8 // Then it searches, which favours those that follow a busy one.
	phones := t.Population.Tenants[tenant].Phones
	at := 0
	for i := range draws + len(phones) {
		if at++; i < draws {
			at = t.World.Random.IntN(len(phones))
		}
		if d := t.desk[phones[at%len(phones)]]; d != but && t.idle(d) {
			return d
		}
	}
	return nil
}

func (t *Traffic) place(wish intent) bool {
	for range redraws {
		if r, ok := t.drawRoute(wish.kind); ok {
			return t.dial(wish, r) != nil
		}
	}
	return false
}

func (t *Traffic) drawRoute(kind trace.Kind) (route, bool) {
	random := t.World.Random
	r := route{tenant: t.Tenants[t.tenants.Pick(random)]}
	tenant := &t.Population.Tenants[r.tenant]
	if kind == trace.Internal {
		from := t.idlePhone(r.tenant, nil)
		return colleagues(from, t.idlePhone(r.tenant, from))
	}
	r.trunk = t.trunks.Pick(random)
	ready := t.Carriers[r.trunk].Ready()
	switch kind {
	case trace.Outbound:
		r.from, r.out, r.number = t.idlePhone(r.tenant, nil), r.trunk, t.outsideNumber(r.trunk)
		return r, r.from != nil && (ready || time.Now().After(t.runFrom))
	case trace.Forwarded:
		r.number, r.out = tenant.ForwardNumber, tenant.ForwardTrunk
		return r, ready && t.Carriers[r.out].Ready()
	case trace.Queue:
		q := t.queues.all[t.queues.picker.Pick(random)]
		r.tenant, r.number, r.answered, r.queued = q.Tenant, q.Number, true, true
		return r, ready
	case trace.Conference:
		r.number, r.answered = scenario.RoomNumber(r.tenant), true
		return r, ready && !t.rooms[r.tenant].full()
	case trace.Menu:
		r.number, r.answered = scenario.MenuNumber(r.tenant), true
		return r, ready
	case trace.Voicemail:
		r.number, r.answered = scenario.MailboxNumber(r.tenant), true
		return r, ready
	case trace.RingGroup:
		if len(tenant.Groups) == 0 {
			return r, false
		}
		group := tenant.Groups[random.IntN(len(tenant.Groups))]
		r.number = group.Number
		for _, member := range group.Members {
			r.to = append(r.to, t.desk[member])
		}
		return r, ready && !slices.ContainsFunc(r.to, func(d *desk) bool { return !t.idle(d) })
	}
	if len(t.numbers) == 0 { // Other shares have them all.
		return t.toNumber(scenario.Number{Tenant: r.tenant, Trunk: r.trunk, Phone: -1})
	}
	return t.toNumber(t.numbers[t.inbound.Pick(random)])
}

func colleagues(from, to *desk) (route, bool) {
	if from == nil || to == nil {
		return route{}, false
	}
	return route{tenant: from.who.Tenant, from: from, number: to.who.Extension, to: []*desk{to}}, true
}

func (t *Traffic) toNumber(number scenario.Number) (route, bool) {
	r := route{tenant: number.Tenant, trunk: number.Trunk, number: number.Number}
	d := t.desk[number.Phone]
	if d == nil || !t.idle(d) {
		if d = t.idlePhone(number.Tenant, nil); d == nil {
			return r, false
		}
		r.number = d.who.Direct
	}
	r.to = []*desk{d}
	return r, t.Carriers[r.trunk].Ready()
}

// probeRoute picks a caller that the same fault is unlikely to have cut off: one that first connected elsewhere.
func (t *Traffic) probeRoute(to *desk) (route, bool) {
	for range redraws * min(1, len(t.Carriers)) {
		trunk := t.World.Random.IntN(len(t.Carriers))
		if t.Carriers[trunk].Ready() && (t.Population.Trunks[trunk].Server != to.who.Server || t.Scenario.Addresses == scenario.Floating) {
			return route{tenant: to.who.Tenant, trunk: trunk, number: to.who.Direct, to: []*desk{to}}, true
		}
	}
	for range redraws {
		if from := t.idlePhone(to.who.Tenant, to); from != nil && from.who.Server != to.who.Server && from.who.Transport == scenario.UDP {
			return colleagues(from, to)
		}
	}
	return route{}, false
}

func (t *Traffic) hasAudio(r route) bool {
	if len(t.AudioOn) == 0 && t.AudioSample == 0 || r.answered && !r.queued {
		return true
	}
	var servers []int
	if r.from != nil {
		servers = append(servers, r.from.who.Server)
	} else {
		servers = append(servers, t.Population.Trunks[r.trunk].Server)
	}
	for _, d := range r.to {
		servers = append(servers, d.who.Server)
	}
	if len(r.to) == 0 && !r.queued {
		servers = append(servers, t.Population.Trunks[r.out].Server)
	}
	return t.chance(t.AudioSample) || slices.ContainsFunc(servers, func(server int) bool { return slices.Contains(t.AudioOn, server) })
}

// dial starts a call. It returns nil if the caller has no free audio port.
func (t *Traffic) dial(wish intent, r route) *call {
	tenant := &t.Population.Tenants[r.tenant]
	c := &call{traffic: t, intent: wish, tenant: r.tenant, Call: trace.Call{
		ID: trace.CallID(t.World.NextID()), Kind: wish.kind, Plan: wish.plan, Tenant: tenant.Name, Dialled: r.number,
		Started: t.World.Now(), Audio: t.hasAudio(r),
	}}
	caller := c.newEnd(r.from)
	var agent *ua.Agent
	if r.from != nil {
		agent, c.callerID = r.from.Agent, r.from.User
	} else {
		agent, c.callerID = t.Carriers[r.trunk].Agent, t.outsideNumber(r.trunk)
	}
	leg, err := agent.Dial(c.callerID, r.number, caller.use())
	if err != nil {
		return nil
	}
	caller.attach(leg, agent)
	c.pair[0], c.SIPCallID, c.Server = caller, leg.SIPCallID, leg.Server()
	for _, d := range r.to {
		c.reserve(d)
	}
	if len(r.to) == 0 && !r.answered {
		if c.outside = r.number; wish.kind == trace.Forwarded {
			c.outside = tenant.ForwardTo
		}
		t.outside[c.outside] = append(t.outside[c.outside], c)
	}
	if r.queued {
		t.queues.callers[c.callerID] = c
	}
	c.stopWaiting = t.after(wish.ringFor+ua.TransactionTimeout, leg.Cancel)
	t.calls[c.ID] = c
	t.totals.Started++
	return c
}
