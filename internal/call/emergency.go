package call

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/hunt"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/privacy"
)

// This file decides all that an emergency call is exempt from. A rule that can refuse or end a call asks here, and does
// not read the marks itself. How the service is hunted is in vigil.go, and whom it is shown in package routing.

// IsEmergency reports whether an INVITE leads to an emergency number, and so is exempt from a server's limits on new calls. It is
// routed as its call will be. A caller who is still to be challenged is the zero one, and is taken for the phone that it claims to be.
func IsEmergency(dir directory.Directory, caller auth.Caller, req *sipgo.Request, now time.Time) bool {
	if caller.Trunk == "" && caller.Tenant == "" {
		tenant, _ := dir.TenantByDomain(privacy.Claimed(req).Host)
		caller.Tenant = tenant.Name
	}
	_, meant := route(dir, caller, req)
	return routing.IsEmergency(dir, meant.Target, now)
}

// exemptFromChecks reports whether a new call is let in with a body that cannot be read, or without the encryption that it needs.
func (s *step) exemptFromChecks(req *sipgo.Request, target routing.Target) bool {
	return sip.Value(req, "Replaces") == "" && routing.IsEmergency(s.Directory, target, s.Now)
}

// exemptFromCounts reports whether a leg may pass the limits on concurrent calls. In a ring group only the caller and the
// service may, and not the other members.
func (c *call) exemptFromCounts(l *leg.Leg) bool {
	return c.Emergency || l.Place.Emergency || !l.Ours && c.seeksHelp()
}

// exemptFromClearing reports whether the call goes on past its longest length, and rings on for a caller who does not respond.
func (c *call) exemptFromClearing() bool { return c.seeksHelp() }

// outlastsOutages reports whether the call rings on after an outage of any length, although its caller may have given up.
func (c *call) outlastsOutages() bool { return c.SeeksHelp() }

// SeeksHelp implements Machine. Such a call need not wait for the store.
func (c *call) SeeksHelp() bool { return c.seeksHelp() || c.triesService() }

// exemptFromLoops reports whether a branch is dialled although the call seems to come back through a carrier, or has had all its legs.
func exemptFromLoops(b *hunt.Branch) bool { return b.Target.Emergency }

// mayBeTransferred is false for a call that would take its exemptions to somebody else.
func (c *call) mayBeTransferred() bool { return !c.seeksHelp() && !c.triesService() && !c.Excused }

// mayBePickedUp is false if that would take the caller away from an emergency service.
func (c *call) mayBePickedUp() bool { return !c.triesService() }

// triesService reports whether the hunt is trying one, even if no leg does so at this moment.
func (c *call) triesService() bool {
	return c.Hunt != nil && slices.ContainsFunc(c.Hunt.Branches, func(b *hunt.Branch) bool { return b.Target.Emergency && !b.Closed })
}

// seeksHelp reports whether the call is an emergency call, or is being put through to an emergency service.
func (c *call) seeksHelp() bool {
	return c.Emergency || c.findLeg(func(l *leg.Leg) bool { return l.Place.Emergency && l.State != leg.Clearing }) != nil
}
