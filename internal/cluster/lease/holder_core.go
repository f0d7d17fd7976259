package lease

import (
	"cmp"
	"math"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

const (
	// retries is how many times as often a holder renews while a majority's grant is overdue.
	retries = 4
	// AskFor is how long one AskReplacement stands.
	AskFor = time.Second
)

// HolderEffects is what a step of a holder asks for, in this order.
type HolderEffects struct {
	// Extend, unless zero, is the gate's new deadline. It only ever rises.
	Extend   clock.Boot
	Send     []Addressed[Renewal]
	Verdicts []Verdict
}

// HolderCore is a holder's rules.
type HolderCore struct {
	// Patience is that of each Renewal.
	Patience time.Duration

	self   ident.Incarnation
	run    Run
	length length     // length.go
	stalls stallPeaks // stalls.go

	view     *cluster.View
	grantors []grantorState // One for each member of the view.

	state   Kind       // The last verdict about itself; zero before the first.
	until   clock.Boot // The incarnation may act before this.
	renewed clock.Boot // When the newest renewal that a majority granted was sent.
	renewAt clock.Boot
	retryAt clock.Boot // When to renew out of turn, unless a majority has granted a newer renewal by then.

	lapsedUnder uint64 // The version of the member list at its last lapse.

	askedAt clock.Boot // Zero if never.
	hungAt  clock.Boot // Likewise.
	stoodAt clock.Boot // When it last woke from a stall of its own.

	others  // holder_verdicts.go
	lending // holder_loans.go
}

// grantorState is what a holder knows of one grantor under one version of the member list.
type grantorState struct {
	member  cluster.Member
	last    Status
	awaited clock.Boot // When the first renewal since its last status was sent; zero if none was.
	granted clock.Boot // When the newest renewal that it granted was sent.
	until   clock.Boot // On the holder's clock, and earlier than the grantor's own end of the grant.
}

// NewHolderCore returns a holder that does nothing until it has a view. The lease is between Min and Max.
func NewHolderCore(self ident.Incarnation, run Run, lease time.Duration) *HolderCore {
	return &HolderCore{self: self, run: run, length: length{configured: lease}, view: &cluster.View{}, others: newOthers()}
}

// Deadline is when the holder next needs a Tick; zero for never.
func (c *HolderCore) Deadline() clock.Boot {
	if c.holding() {
		return min(c.renewAt, c.retryAt, c.until)
	}
	return c.renewAt
}

// Lease is the length that the holder asks for now.
func (c *HolderCore) Lease(now clock.Boot) time.Duration {
	if c.view.Level < level.Five { // The grantors may know no leeway.
		return c.length.wanted(now)
	}
	return c.length.granted(now)
}

// Interval is the time between renewals.
func (c *HolderCore) Interval() time.Duration { return c.length.interval() }

// Unanswering lists the grantors that have answered no renewal for the given time, while the lease holds without them.
func (c *HolderCore) Unanswering(now clock.Boot, span time.Duration) (names []ident.NodeName) {
	for _, g := range c.grantors {
		if c.holding() && now.Sub(g.last.Echo) > span {
			names = append(names, g.member.Name)
		}
	}
	return names
}

// Follow says that the node's last holder ended, perhaps in a stall that it had no time to measure, with a lease of
// the given length.
func (c *HolderCore) Follow(now clock.Boot, lease time.Duration) { c.length.remember(now, 2*lease) }

// Stumbled says that the gate shut although the lease held, so the lease is too short for this machine.
func (c *HolderCore) Stumbled(now clock.Boot) { c.length.waited(now, usable(c.Lease(now))) }

// SetView gives the member list and the fences.
func (c *HolderCore) SetView(now clock.Boot, view *cluster.View) HolderEffects {
	if view.Members.Version != c.view.Members.Version || len(c.grantors) == 0 {
		// Grants under different lists must not add up to a majority, so the count starts again.
		grantors := make([]grantorState, len(view.Members.List))
		for i, member := range view.Members.List {
			grantors[i].member = member
			if known := c.grantor(member.Name); known != nil {
				grantors[i].last = known.last
			}
		}
		c.grantors, c.renewAt = grantors, now
	}
	c.view = view
	c.length.serve(now, len(view.Servers))
	c.forget(view)
	var effects HolderEffects
	if view.Fenced(c.self) {
		c.become(Fenced, &effects)
	}
	c.advance(now, &effects)
	return effects
}

// Receive takes a grantor's status.
func (c *HolderCore) Receive(now clock.Boot, s Status) HolderEffects {
	var effects HolderEffects
	g := c.grantor(s.Grantor)
	if g == nil || s.HolderRun != c.run || !s.follows(g.last) {
		return effects
	}
	probed := c.deafTo(now, g) || s.GrantorRun != g.last.GrantorRun
	slack := g.last.Slack
	if g.last, g.awaited = s, 0; s.Slack != slack {
		c.length.slack = c.Slack()
	}
	c.notice(now, &effects)
	switch {
	case s.Fenced:
		c.become(Fenced, &effects)
	case s.Granted > 0 && s.Version == c.view.Members.Version:
		g.granted, g.until = s.Echo, max(g.until, s.Echo.Add(usable(s.Granted)))
		c.extend(now, &effects)
	case probed:
		c.renew(now, g, &effects)
	}
	c.advance(now, &effects)
	return effects
}

// Tick renews the lease, and notices when it has run out.
func (c *HolderCore) Tick(now clock.Boot) HolderEffects {
	var effects HolderEffects
	c.advance(now, &effects)
	return effects
}

// AskReplacement asks, for the next AskFor, that a server without trouble of its own fence this one.
func (c *HolderCore) AskReplacement(now clock.Boot) { c.askedAt = now }

// Hung is AskReplacement for a server of which a loop hangs.
func (c *HolderCore) Hung(now clock.Boot) { c.askedAt, c.hungAt = now, now }

// Surrender returns the messages that tell the grantors not to wait for the lease to run out. They may be
// sent at any later time, by anyone, once the gate is closed for good.
func (c *HolderCore) Surrender() []Addressed[Renewal] {
	return c.toAll(Renewal{Sent: math.MaxInt64, Surrendered: true})
}

// Excuse returns the messages that ask the grantors to wait one more lease before they report. They may be sent
// at any later time, by anyone who sees that the holder is late and that its server runs.
func (c *HolderCore) Excuse() []Addressed[Renewal] { return c.toAll(Renewal{Excused: true}) }

func (c *HolderCore) toAll(r Renewal) (messages []Addressed[Renewal]) {
	for _, g := range c.grantors {
		r.Incarnation, r.HolderRun, r.GrantorRun, r.Base = c.self, c.run, g.last.GrantorRun, c.length.base()
		messages = append(messages, Addressed[Renewal]{To: g.member.Endpoint.For(ident.Grantor), Message: r})
	}
	return messages
}

func (c *HolderCore) advance(now clock.Boot, effects *HolderEffects) {
	c.notice(now, effects)
	if now >= c.renewAt || c.holding() && now >= c.retryAt {
		c.renewAt, c.retryAt = now.Add(c.Interval()), max(c.retryAt, now.Add(c.Interval()/retries))
		for i := range c.grantors {
			c.renew(now, &c.grantors[i], effects)
		}
	}
	if c.state != Fenced {
		c.judgeLoans(now, effects)
		c.judgeStandbys(effects)
		c.judge(now, effects)
	}
}

func (c *HolderCore) notice(now clock.Boot, effects *HolderEffects) {
	if c.renewAt != 0 {
		c.stalls.stood.note(now, stallsLast, now.Sub(c.renewAt))
		if now.Sub(c.renewAt) > c.Interval() {
			c.stoodAt = now
		}
	}
	if c.holding() && now >= c.until {
		c.state, c.lapsedUnder = Suspended, c.view.Members.Version
		effects.Verdicts = append(effects.Verdicts, Verdict{Kind: Suspended, Incarnation: c.self, At: c.until, Lasted: c.until.Sub(c.renewed)})
	}
}

func (c *HolderCore) renew(now clock.Boot, g *grantorState, effects *HolderEffects) {
	if c.state == Fenced {
		return
	}
	r := Renewal{
		Incarnation: c.self, HolderRun: c.run, Sent: now, Version: c.view.Members.Version,
		Base: c.length.base(), Lease: c.Lease(now), Patience: c.Patience,
		Holding: c.holding(), Asking: c.askedWithin(now, AskFor), StandingIn: c.standingIn(),
	}
	r.Stalls, r.Leeway = c.stalls.at(now), c.length.wanted(now)-r.Lease
	r.Hung = c.hungAt != 0 && now.Sub(c.hungAt) < AskFor
	if !c.deafTo(now, g) {
		r.GrantorRun = g.last.GrantorRun
	}
	g.awaited = cmp.Or(g.awaited, now)
	effects.Send = append(effects.Send, Addressed[Renewal]{To: g.member.Endpoint.For(ident.Grantor), Message: r})
}

// extend moves the deadline to the latest time that a majority's grants cover.
func (c *HolderCore) extend(now clock.Boot, effects *HolderEffects) {
	// The deadline stands still for a while after a stretch ends, so slowness is judged by what was granted.
	if sent := c.byMajority(func(g *grantorState) clock.Boot { return g.granted }); sent > c.renewed {
		if c.length.answered(now, now.Sub(sent)); c.renewed != 0 {
			c.length.waited(now, now.Sub(c.renewed))
		}
		if c.sharedStall(now) {
			c.length.shared()
		}
		c.renewed, c.retryAt = sent, now.Add(c.Interval()+c.Interval()/retries)
	}
	until := c.byMajority(func(g *grantorState) clock.Boot { return g.until })
	if c.state == Fenced || until <= max(c.until, now) {
		return
	}
	lapsed := c.until
	c.until, effects.Extend = until, until
	switch c.state {
	case 0:
		c.become(Granted, effects)
	case Suspended:
		c.resume(now, lapsed, effects)
	default:
	}
}

// byMajority returns the latest time that a majority of grantors have reached.
func (c *HolderCore) byMajority(of func(*grantorState) clock.Boot) clock.Boot {
	times := make([]clock.Boot, 0, 8)
	for i := range c.grantors {
		times = append(times, of(&c.grantors[i]))
	}
	slices.Sort(times)
	return times[len(times)-c.majority()]
}

// deafTo reports whether a grantor's answer is half a lease overdue. The holder then only probes it.
func (c *HolderCore) deafTo(now clock.Boot, g *grantorState) bool {
	return g.awaited != 0 && now.Sub(g.awaited) >= c.length.wanted(now)/2
}

func (c *HolderCore) become(state Kind, effects *HolderEffects) {
	if c.state != Fenced {
		c.state = state
		effects.Verdicts = append(effects.Verdicts, Verdict{Kind: state, Incarnation: c.self})
	}
}

func (c *HolderCore) holding() bool { return c.state == Granted || c.state == Resumed }

func (c *HolderCore) majority() int { return len(c.grantors)/2 + 1 }

func (c *HolderCore) askedWithin(now clock.Boot, span time.Duration) bool {
	return c.askedAt != 0 && now.Sub(c.askedAt) < span
}

func (c *HolderCore) grantor(name ident.NodeName) *grantorState {
	for i := range c.grantors {
		if c.grantors[i].member.Name == name {
			return &c.grantors[i]
		}
	}
	return nil
}

// follows reports whether s is newer than the other status, and so neither reordered nor replayed.
func (s Status) follows(other Status) bool {
	if s.Echo != other.Echo {
		return s.Echo > other.Echo
	}
	return s.GrantorRun == other.GrantorRun && s.Serial > other.Serial
}
