package call

import (
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/cluster"
	"stayline/internal/sip"
)

// A disabled trunk still carries an emergency call that no other takes. So it takes the service's call back too.

// callBackTime is for how long after the emergency call's INVITE.
const callBackTime = time.Hour

// AwaitCallBack is a request that has no answer.
type AwaitCallBack struct{ cluster.CallBack }

func (AwaitCallBack) isRequest() {}

// awaitCallBack is for a leg whose first INVITE is being prepared.
func (d *dialler) awaitCallBack(s *step, l *leg.Leg) {
	if target := d.branchOf(l).Target; target.Emergency && s.isDisabled(l.Trunk) && s.View.Level >= level.Five {
		shown := routing.Present(s.Directory, d.caller(s), target).Asserted
		s.out.Requests = append(s.out.Requests, AwaitCallBack{cluster.CallBack{Trunk: l.Trunk, Number: shown, Until: s.Now.Add(callBackTime)}})
	}
}

// mayBeCallBack reports whether a carrier's call says that it is one (RFC 7090), or is for a number that awaits one.
func (s *step) mayBeCallBack(caller *leg.Leg, req *sipgo.Request, target routing.Target) bool {
	if caller.Party.Feature {
		return false
	}
	return strings.EqualFold(sip.Value(req, "Priority"), "psap-callback") ||
		target.Number != "" && s.Now.Before(s.View.CallBacksUntil(func(c cluster.CallBack) bool { return c.Number == target.Number }))
}
