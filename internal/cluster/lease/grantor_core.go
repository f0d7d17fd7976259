package lease

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
)

const (
	// firstRenewal is how long an incarnation has, once a grantor knows of it, to say that it holds a lease.
	// One that has just joined has firstStart, since it opens its sockets first and a busy kernel takes seconds for that.
	firstRenewal, firstStart = 2 * time.Second, 4 * time.Second
	// longestExcuse is how long after its last renewal excuses can keep a server from being reported. Since they
	// are sealed in advance, it is also all that replaying them gains.
	longestExcuse = 4 * Cautious
	// warnEvery, for each server, is the least time between two suspicions that all are told of unasked.
	warnEvery = time.Millisecond
)

// GrantorEffects is what a step of a grantor asks for.
type GrantorEffects struct {
	Send []Addressed[Status]
	// Silent lists servers unheard for half their lease, and again when all of it has passed.
	Silent []ident.NodeName
	// Changed lists the servers that are granted another length than before.
	Changed []Length
	// Loans lists those that have begun or ended, and once a second those that go on.
	Loans []LoanSpan
	// Installed, unless zero, is a version of the member list to be written under cluster.InstalledKey.
	// No grant of this grantor under an earlier version is still running.
	Installed uint64
}

// GrantorCore is a grantor's rules. One goroutine drives it, so no fence comes between a check and a grant.
type GrantorCore struct {
	name    ident.NodeName
	run     Run
	started clock.Boot
	serial  uint64

	view   *cluster.View // Nil until the grantor has caught up; until then it is silent.
	grants []*grant      // One for each server in the view, oldest first.

	// From witnessedFrom to witnessedUntil the grantor has heard, without a break, servers that hold a lease.
	// A break means that it was frozen or cut off, or that there was no majority; silence proves nothing then.
	witnessedFrom, witnessedUntil clock.Boot
	witnessedBefore               time.Duration // The sum of all earlier such times.

	slack    time.Duration // stalls.go
	anyStood bool
	// suspectedAt is when it last found a server silent, other than just after a break.
	suspectedAt clock.Boot

	installAt clock.Boot // When the view's member list counts as installed; zero once that has been said.
	findings  Findings   // Never changed in place, since statuses share it.
	warnedAt  clock.Boot
	deadline  clock.Boot
}

// grant is what a grantor knows of one incarnation.
type grant struct {
	server cluster.Server
	// until is the end of this run's last grant, and assumed that of any which an earlier run may have made.
	until, assumed clock.Boot
	excusedUntil   clock.Boot // While it starts, or is late with an excuse. Zero once it holds a lease.
	lackingSince   clock.Boot // Since when every renewal has said that it holds no lease; else zero.
	last           Renewal    // The newest that was not a probe.
	from           netip.AddrPort
	length         time.Duration // Of the last grant.
	heardAt        clock.Boot    // When the last renewal came; a surrender is none.
	heldAt         clock.Boot    // When the last came that said Holding.
	reportedAt     clock.Boot    // vouching.go
	askingSince    clock.Boot    // Since when every renewal has said Asking; else zero.
	witnessed      time.Duration // The grantor's time as a witness, at heldAt or when it learnt of the server.

	standbys     cluster.Standbys
	loans        []loan     // grantor_loans.go
	assumedLoans clock.Boot // The end of any that an earlier run may have made.
}

// NewGrantorCore returns a grantor whose earlier runs all ended before now.
func NewGrantorCore(name ident.NodeName, run Run, now clock.Boot) *GrantorCore {
	return &GrantorCore{name: name, run: run, started: now}
}

// Deadline is when the grantor next needs a Tick; zero for never.
func (c *GrantorCore) Deadline() clock.Boot { return c.deadline }

// SetView applies fences and member changes. The first view must be from a majority, and no older than the grantor.
func (c *GrantorCore) SetView(now clock.Boot, view *cluster.View) GrantorEffects {
	known := c.grants
	c.grants = nil
	for _, server := range view.SortedServers() {
		g := find(known, server.Incarnation)
		if g == nil {
			g = &grant{excusedUntil: now.Add(firstStart), witnessed: c.witnessed(now)}
			if c.view == nil { // An earlier run cannot have known an incarnation that joined after the first view.
				g.excusedUntil = now.Add(firstRenewal)
				g.assumed = c.started.Add(longestOf(server))
				if view.Standbys[server.Incarnation].Rev != 0 {
					g.assumedLoans = c.started.Add(LongestLoan)
				}
			}
		}
		g.server, g.standbys = server, view.Standbys[server.Incarnation]
		c.grants = append(c.grants, g)
	}
	if c.view == nil || view.Members.Version != c.view.Members.Version {
		// Majorities of lists two versions apart need not meet, so the next change must outwait these grants.
		c.installAt = now
		for _, g := range c.grants {
			c.installAt = max(c.installAt, g.end(), g.lentUntil())
		}
	}
	c.view = view
	c.weighStalls()
	return c.Tick(now)
}

// Received is a renewal and its source.
type Received struct {
	From netip.AddrPort
	Renewal
}

// Receive answers renewals that all came by now. It judges the servers once, however many renewals there are.
func (c *GrantorCore) Receive(now clock.Boot, batch ...Received) GrantorEffects {
	if c.view == nil {
		return GrantorEffects{}
	}
	type answer struct {
		to      *Received
		granted time.Duration
	}
	answers := make([]answer, 0, len(batch))
	var changed []Length
	for i := range batch {
		r := &batch[i]
		switch g := find(c.grants, r.Incarnation); {
		case g == nil || r.GrantorRun != c.run:
			if !r.Excused {
				answers = append(answers, answer{to: r})
			}
		case r.Excused:
			g.excusedUntil = max(g.excusedUntil, min(now.Add(r.Base), g.heardAt.Add(longestExcuse)))
		case r.Sent > g.last.Sent: // Nothing is newer than a surrender.
			before := g.length
			if answers = append(answers, answer{r, c.renew(now, g, r)}); g.length != before {
				changed = append(changed, Length{g.server.Name, g.length})
			}
		}
	}
	effects := c.Tick(now)
	effects.Changed = changed
	for _, a := range answers {
		status := c.status(now, a.to.From, a.to.Renewal)
		status.Message.Granted = a.granted
		effects.Send = append(effects.Send, status)
	}
	return effects
}

// renew returns the lease that it grants, if any.
func (c *GrantorCore) renew(now clock.Boot, g *grant, r *Received) (granted time.Duration) {
	told := g.last.Stalls
	if g.hear(now, r.From, r.Renewal); r.Stalls != told {
		c.weighStalls()
	}
	if r.Version != c.view.Members.Version { // One of the two has yet to see the new members.
		g.excusedUntil = max(g.excusedUntil, min(now.Add(r.Lease), g.until.Add(longestExcuse)))
	}
	if !g.server.Fenced && !r.Surrendered && r.Version == c.view.Members.Version && now >= g.lentUntil() {
		granted = min(r.Lease, longestOf(g.server))
		g.until, g.length = max(g.until, now.Add(granted)), granted
		if r.Holding {
			c.witness(now, r.Base/2)
			g.witnessed = c.witnessed(now)
		}
	}
	return granted
}

// Tick brings the findings up to date, and tells every server at once if they changed.
func (c *GrantorCore) Tick(now clock.Boot) GrantorEffects {
	var effects GrantorEffects
	if c.installAt != 0 && now >= c.installAt {
		effects.Installed, c.installAt = c.view.Members.Version, 0
	}
	c.deadline = c.installAt
	var found Findings
	wait := c.waitFor(now)
	for _, g := range c.grants {
		lapsed, leeway := len(found.Lapsed), c.leeway(g)
		switch inc := g.server.Incarnation; {
		case g.server.Fenced:
			if c.reached(now, g.quietAt()) {
				found.Quiet = append(found.Quiet, inc)
			}
		case g.last.Surrendered:
			found.Lapsed = append(found.Lapsed, inc)
		case now >= c.witnessedUntil:
		case c.reached(now, max(g.lapsesAt(leeway), c.graceEnd(g, leeway), c.awaitedUntil(g, wait))):
			found.Lapsed = append(found.Lapsed, inc)
		default:
			if g.last.Asking && c.reached(now, g.askingSince.Add(c.slack)) {
				found.noteAsker(inc, g.last.Hung)
			}
			if c.reached(now, max(g.suspectAt(c.witnessedFrom).Add(leeway/2), c.awaitedUntil(g, wait).Add(-g.last.Lease/2))) {
				found.Silent = append(found.Silent, inc)
			}
		}
		found.Loans = append(found.Loans, c.lend(now, g, g.server.Fenced || len(found.Lapsed) > lapsed, &effects)...)
	}
	if len(found.Silent) > 0 && !c.woke(now) {
		c.suspectedAt = now
	}
	if !found.equal(c.findings) {
		c.publish(now, found, &effects)
	}
	return effects
}

// publish leaves it to the next answers to say that a server is no longer silent. Telling all of each suspicion would make
// a large cluster's grantor late, and so bring more.
func (c *GrantorCore) publish(now clock.Boot, found Findings, effects *GrantorEffects) {
	before := c.findings
	c.findings = found
	for _, g := range c.grants {
		inc := g.server.Incarnation
		joined := func(now, then []ident.Incarnation) bool {
			return slices.Contains(now, inc) && !slices.Contains(then, inc)
		}
		if joined(found.Silent, before.Silent) || joined(found.Lapsed, before.Lapsed) {
			effects.Silent = append(effects.Silent, g.server.Name)
		}
	}
	if before.Silent = found.Silent; before.equal(found) {
		if len(effects.Silent) == 0 || now.Sub(c.warnedAt) < warnEvery*time.Duration(len(c.grants)) {
			return
		}
		c.warnedAt = now
	}
	for _, g := range c.grants {
		if g.from.IsValid() && !g.last.Surrendered {
			effects.Send = append(effects.Send, c.status(now, g.from, g.last))
		}
	}
}

// reached reports whether t has come, and otherwise asks for a Tick then.
func (c *GrantorCore) reached(now, t clock.Boot) bool {
	c.deadline = soonest(now, c.deadline, t)
	return now >= t
}

func (c *GrantorCore) witness(now clock.Boot, span time.Duration) {
	if now > c.witnessedUntil {
		c.witnessedBefore, c.witnessedFrom = c.witnessed(now), now
	}
	c.witnessedUntil = max(c.witnessedUntil, now.Add(span))
}

// witnessed returns for how long in all the grantor has been a sound witness.
func (c *GrantorCore) witnessed(now clock.Boot) time.Duration {
	return c.witnessedBefore + min(now, c.witnessedUntil).Sub(c.witnessedFrom)
}

// graceEnd is when the grantor may believe a server's silence after a break. It must have been a witness for Cautious since
// the break, and for the server's whole lease in all. A bare majority would otherwise begin a long lease anew at each hiccup of any one.
func (c *GrantorCore) graceEnd(g *grant, leeway time.Duration) clock.Boot {
	whole := max(g.last.Lease, Cautious) + leeway
	inAll := c.witnessedFrom.Add(max(g.last.Base, Cautious, min(whole, g.witnessed+whole-c.witnessedBefore)))
	return max(inAll, g.assumedLoans.Add(whole)) // Until then it was this grantor that kept the server from a lease.
}

// awaitedUntil is when the grantor will have witnessed so long a wait for the server. One that is still starting has
// the slack besides, since it renews only once its own process has got that far.
func (c *GrantorCore) awaitedUntil(g *grant, wait time.Duration) clock.Boot {
	if g.heardAt == 0 && g.server.Standing != cluster.Steady {
		return g.excusedUntil.Add(wait + c.slack)
	}
	return c.witnessedFrom.Add(g.witnessed + wait - c.witnessedBefore)
}

func (c *GrantorCore) status(now clock.Boot, to netip.AddrPort, r Renewal) Addressed[Status] {
	var unheard map[ident.Incarnation]time.Duration
	for _, inc := range c.findings.Lapsed {
		g := find(c.grants, inc)
		if g.report(now); g.heardAt != 0 {
			if unheard == nil {
				unheard = map[ident.Incarnation]time.Duration{}
			}
			unheard[inc] = now.Sub(g.heardAt)
		}
	}
	c.serial++
	return Addressed[Status]{To: to, Message: Status{
		Grantor: c.name, GrantorRun: c.run, Serial: c.serial,
		HolderRun: r.HolderRun, Echo: r.Sent,
		Version:  c.view.Members.Version,
		Fenced:   c.view.Fenced(r.Incarnation),
		Findings: c.findings, Unheard: unheard, Unreported: c.unreported(now, r),
		LoansLeft: c.loansLeft(now), Standbys: c.standbysOf(now, r.Incarnation), Slack: c.slack,
		Woke: c.view.Level >= level.Four && c.woke(now) && now.Sub(c.suspectedAt) > 2*Cautious,
	}}
}

func (g *grant) hear(now clock.Boot, from netip.AddrPort, r Renewal) {
	g.last, g.from = r, from
	if !r.Surrendered {
		g.heardAt = now
	}
	if g.askingSince = cmp.Or(g.askingSince, now); !r.Asking {
		g.askingSince = 0
	}
	if r.Holding {
		g.excusedUntil, g.lackingSince, g.heldAt = 0, 0, now
	} else if g.lackingSince == 0 {
		g.lackingSince = now
	}
}

// end is when the incarnation can no longer be acting on this grantor's word.
func (g *grant) end() clock.Boot {
	if g.last.Surrendered {
		return 0
	}
	return max(g.until, g.assumed)
}

// lapsesAt is when to report the server, if the grantor has long been a sound witness.
func (g *grant) lapsesAt(leeway time.Duration) clock.Boot {
	at := g.until
	if g.lackingSince != 0 {
		at = min(at, g.lackingSince.Add((g.last.Lease+leeway)/2))
	}
	return max(at.Add(leeway), g.excusedUntil, g.heldAt.Add(g.last.Patience))
}

// suspectAt is when half the lease has passed in silence.
func (g *grant) suspectAt(from clock.Boot) clock.Boot {
	return max(g.until, g.excusedUntil, max(from, g.assumedLoans).Add(g.last.Lease)).Add(-g.last.Lease / 2)
}

func (f *Findings) noteAsker(inc ident.Incarnation, hung bool) {
	if f.Asking = append(f.Asking, inc); hung {
		f.Hung = append(f.Hung, inc)
	}
}

func (f *Findings) equal(other Findings) bool {
	return slices.Equal(f.Lapsed, other.Lapsed) && slices.Equal(f.Asking, other.Asking) && slices.Equal(f.Quiet, other.Quiet) &&
		slices.Equal(f.Silent, other.Silent) && slices.Equal(f.Loans, other.Loans) && slices.Equal(f.Hung, other.Hung)
}

// longestOf is the most that the server is ever granted.
func longestOf(server cluster.Server) time.Duration { return Longest(cmp.Or(server.Lease, Max)) }

func find(grants []*grant, inc ident.Incarnation) *grant {
	if i, found := slices.BinarySearchFunc(grants, inc, func(g *grant, inc ident.Incarnation) int { return cmp.Compare(g.server.Incarnation, inc) }); found {
		return grants[i]
	}
	return nil
}
