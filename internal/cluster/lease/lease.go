// Package lease decides how long an incarnation may act, and when others may act in its place.
//
// Each incarnation has a holder, which renews one lease directly at the store's members, the grantors.
// The rules live in GrantorCore and HolderCore, which have no sockets, clock or goroutines; Grantor and
// Holder put them on the network, and package warden gives each a process of its own.
//
// Anyone's view may be stale. A grantor that has not seen a fence goes on granting, but does not call the
// incarnation quiet; a holder that has not seen its own fence goes on acting, but only until its deadline.
// Only the verdicts Quiet, Lent and StandbysKnown bear on safety.
// A wrong Reported costs a needless takeover and nothing else.
package lease

import (
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// The lengths of a lease.
const (
	// Default is the shortest that a server asks for unless it is configured otherwise.
	Default = 30 * time.Millisecond
	// Cautious is the lease of a server that has not measured its delays yet, or has no real-time priority.
	Cautious = 160 * time.Millisecond
	Min      = 10 * time.Millisecond //nolint:revive // The least, not minutes.
	// Max is the longest lease that is ever granted.
	Max = 3 * time.Second
)

// Longest is the most that a holder configured with base asks for.
func Longest(base time.Duration) time.Duration { return min(4*max(base, Cautious), Max) }

// ClockError bounds how far two machines may differ in measuring a time: chrony slews a clock by up to 8.3%.
func ClockError(d time.Duration) time.Duration { return d / 10 }

// usable is the part of a lease in which the holder acts. The rest allows for a grantor's clock running
// faster than the holder's.
func usable(lease time.Duration) time.Duration { return lease - ClockError(lease) }

// Run is a random number that names one run of a grantor or holder. It is never zero.
type Run uint64

// Renewal goes from a holder to one grantor.
type Renewal struct {
	Incarnation ident.Incarnation `cbor:"1,keyasint"`
	HolderRun   Run               `cbor:"2,keyasint"`
	// GrantorRun proves that the holder hears this run of the grantor. Without it the renewal is a probe,
	// which is answered and changes nothing: so a deaf holder's grant runs out, and a replay gains nothing.
	GrantorRun Run        `cbor:"3,keyasint,omitempty"`
	Sent       clock.Boot `cbor:"4,keyasint"` // On the holder's clock. It also orders the renewals.
	Version    uint64     `cbor:"5,keyasint"` // Of the member list.
	// Base is the shortest lease that the holder asks for, which sets the pace of its renewals. Lease is what is asked for now.
	Base    time.Duration `cbor:"6,keyasint"`
	Lease   time.Duration `cbor:"7,keyasint"`
	Holding bool          `cbor:"8,keyasint,omitempty"`
	Asking  bool          `cbor:"9,keyasint,omitempty"` // To be replaced.
	// Surrendered says that the incarnation's gate is closed for good, so nobody need wait for its grant.
	Surrendered bool `cbor:"10,keyasint,omitempty"`
	// Excused says that the holder is late although its server runs. It gets no grant and no answer, and only
	// puts off a report.
	Excused bool `cbor:"11,keyasint,omitempty"`
	// Patience puts off a report until that long after the last renewal that said Holding. It lengthens no grant.
	Patience time.Duration `cbor:"200,keyasint,omitempty" level:"1"`
	// StandingIn lists the servers of which it has an address on loan.
	StandingIn []ident.Incarnation `cbor:"180,keyasint,omitzero" level:"2"`
	Stalls     Stalls              `cbor:"181,keyasint,omitzero" level:"2"`
	// Hung, with Asking, says that one of its loops hangs, which no congestion of the store explains.
	Hung bool `cbor:"195,keyasint,omitzero" level:"3"`
	// Leeway has the server reported as if Lease were that much longer, unless its site or rack is lost. It lengthens no grant.
	Leeway time.Duration `cbor:"12,keyasint,omitzero" level:"5"`
}

// Status goes from a grantor to one holder: in answer to each renewal, and unasked when Findings change.
type Status struct {
	Grantor    ident.NodeName `cbor:"1,keyasint"`
	GrantorRun Run            `cbor:"2,keyasint"`
	Serial     uint64         `cbor:"3,keyasint"` // Rises within a run.
	HolderRun  Run            `cbor:"4,keyasint"`
	Echo       clock.Boot     `cbor:"5,keyasint"` // Sent of the renewal last heard, which dates the status.
	Version    uint64         `cbor:"6,keyasint"`
	Granted    time.Duration  `cbor:"7,keyasint,omitempty"` // The lease granted for that renewal, if any.
	Fenced     bool           `cbor:"8,keyasint,omitempty"`
	Findings   Findings       `cbor:"9,keyasint"`
	// Unheard is the time since the last renewal of each lapsed incarnation that has sent one.
	Unheard map[ident.Incarnation]time.Duration `cbor:"10,keyasint,omitempty"`
	// LoansLeft has the time for which each of the Loans still runs.
	LoansLeft []time.Duration `cbor:"180,keyasint,omitzero" level:"2"`
	// Standbys is the revision of the holder's, as the grantor has them.
	Standbys store.Revision `cbor:"181,keyasint,omitzero" level:"2"`
	// Slack is this grantor's part in HolderCore.Slack.
	Slack time.Duration `cbor:"182,keyasint,omitzero" level:"2"`
	// Woke says that the grantor has just heard no server for a while, and suspected none before that. It then
	// reports none for Cautious, whatever its lease.
	Woke bool `cbor:"230,keyasint,omitzero" level:"4"`
	// Unreported, for a holder that has no lease, is for how long the grantor has not reported it as unheard for LongLapse.
	Unreported time.Duration `cbor:"341,keyasint,omitzero" level:"5"`
}

// Findings are what one grantor holds against incarnations at one moment. Each list is sorted.
type Findings struct {
	// Lapsed are not fenced, and their grant has run out or they keep saying that they hold no lease.
	Lapsed []ident.Incarnation `cbor:"1,keyasint,omitempty"`
	Asking []ident.Incarnation `cbor:"2,keyasint,omitempty"`
	// Quiet are fenced at this grantor, and its last grant to them has run out.
	Quiet []ident.Incarnation `cbor:"3,keyasint,omitempty"`
	// Silent have not lapsed, but have been unheard for half their lease.
	Silent []ident.Incarnation `cbor:"4,keyasint,omitempty"`
	// Loans are sorted by their servers alone.
	Loans []LoanID `cbor:"180,keyasint,omitzero" level:"2"`
	// Hung are those of Asking that give that reason.
	Hung []ident.Incarnation `cbor:"195,keyasint,omitzero" level:"3"`
}

// LoanID names the standby to which a grantor has lent an address.
type LoanID struct {
	Of   ident.Incarnation `cbor:"180,keyasint,omitzero" level:"2"`
	Copy cluster.CopyID    `cbor:"181,keyasint,omitzero" level:"2"`
}

// Addressed is a message and its destination.
type Addressed[M Renewal | Status] struct {
	To      netip.AddrPort
	Message M
}

// Kind is what a verdict says.
type Kind uint8

// The first four kinds and the last are about the holder's own incarnation, and the rest about another.
const (
	// Granted is the first lease.
	Granted Kind = iota + 1
	// Suspended says that the lease has run out. It is followed by Resumed or Fenced.
	Suspended
	// Resumed says that the lease holds again, and nothing was lost.
	Resumed
	// Fenced is final.
	Fenced
	// Suspected says that a majority has not heard the incarnation for half its lease, so that a survivor can
	// prepare. It comes at most once in suspectEvery.
	Suspected
	// Reported says that a majority reports the incarnation, so it should be fenced. It comes only while
	// the holder has its own lease, and again once a lease until the view shows the fence.
	Reported
	// Quiet says that the incarnation is fenced and can act no more, so its work may be taken. It comes
	// once for each fenced incarnation in the view, and only after SetView has shown the fence.
	Quiet
	// Lent says that a majority has lent one of the incarnation's addresses to a standby. The standby itself is told
	// again whenever the loan has grown. It comes before the Reported or Quiet of the same moment.
	Lent
	// LoanOver follows Lent.
	LoanOver
	// StandbysKnown says that a majority has the holder's Standbys of that revision, so that no other can get a loan.
	StandbysKnown
)

func (k Kind) String() string {
	return [...]string{"none", "granted", "suspended", "resumed", "fenced", "suspected", "reported", "quiet", "lent", "loan_over", "standbys_known"}[k]
}

// Verdict is a holder's conclusion about an incarnation.
type Verdict struct {
	Kind        Kind
	Incarnation ident.Incarnation
	// Unheard, with Reported, is how long ago a reporting grantor last had its renewal; zero if none says.
	// It dates the loss, and shows that the server has long had no lease.
	Unheard time.Duration
	// Asked, with Reported, says that the report rests on the incarnation's own request to be replaced.
	Asked bool
	// At, with Suspended, is when the lease ran out. A freeze may lie before the verdict, or between it and its reader.
	// With Lent, it is when the loan ends.
	At clock.Boot
	// Lasted, with Suspended, is how long before At a majority last renewed it; zero if that is not known.
	// With Resumed, both are set only if nobody can have gone on without it: the lapse ended At, and Lasted so long.
	Lasted time.Duration
	// Standby goes with Lent and LoanOver, and Rev with StandbysKnown.
	Standby cluster.Standby
	Rev     store.Revision
}

// Aged returns the verdict as it stands for a reader that it has had to wait for.
func (v Verdict) Aged(by time.Duration) Verdict {
	if v.Unheard > 0 {
		v.Unheard += by
	}
	return v
}

// Length is the lease that a server is now being granted.
type Length struct {
	Server ident.NodeName
	Lease  time.Duration
}

// soonest returns the earliest of the times that lie after now, or zero if none does.
func soonest(now clock.Boot, times ...clock.Boot) clock.Boot {
	var first clock.Boot
	for _, t := range times {
		if t > now && (first == 0 || t < first) {
			first = t
		}
	}
	return first
}
