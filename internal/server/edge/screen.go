package edge

import (
	"bytes"
	"net/http"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/server/admission"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
)

// copiesTime spans the first five copies of an INVITE.
const copiesTime = 8 * time.Second

// Screen takes the part of a new call that needs no call loop: its challenge, its wait for admission, its refusal,
// and the ACKs of those. It may be called from any goroutine. What it does not take is for Receive.
func (e *Edge) Screen(request *sipgo.Request, flow sip.Flow, at time.Time) (taken bool) {
	if !request.IsAck() && request.To().Params.Has("tag") {
		return false
	}
	id, known := call.Identify(e.CallKey, request)
	switch {
	case request.IsAck():
		return !known
	case request.IsCancel() && e.Queue.Withdraw(id, e.Now()) == admission.Refused:
		e.SendSIP(sip.Reply(request, e.back(request, flow), sipgo.StatusOK, "OK"))
		return true
	case !call.Opens(request):
		return false
	}
	dir := e.Directory()
	switch e.Queue.Fate(id) {
	case admission.Waiting:
		return true
	case admission.Admitted:
		return false
	case admission.Refused:
		e.SendSIP(admission.Refusal(request, e.back(request, flow), claimedTenant(dir, request) == ""))
		return true
	case admission.Unknown:
	}
	return e.screenNew(id, dir, request, flow, at)
}

func (e *Edge) screenNew(id ident.CallID, dir directory.Directory, request *sipgo.Request, flow sip.Flow, at time.Time) (taken bool) {
	if e.Queue.Overloaded() && e.sheds(id, dir, request, at) {
		e.SendSIP(admission.Refusal(request, flow, false))
		return true
	}
	caller, refusal := e.Guard.Check(e.Now(), dir, request, flow)
	if refusal != nil {
		if auth.StaleRefusal(refusal) {
			return false
		}
		if send := func() { e.SendSIP(*refusal) }; flow.Transport.Reliable() {
			send() // Its connection repeats it.
		} else {
			e.Queue.Respond(id, e.Now(), func() bool { return call.IsEmergency(dir, auth.Caller{}, request, e.Now()) }, send)
		}
		return true
	}
	arrived := at
	at = e.notBefore(request, flow, at)
	e.Queue.Offer(admission.Call{
		ID: id, Tenant: call.TenantOf(dir, caller, request), Emergency: call.IsEmergency(dir, caller, request, arrived), At: at,
		Admit: func() {
			e.Loop.Post(func() {
				if invite := e.received(id, request, flow, at); !e.Owner.Deliver(invite) {
					e.start(request, invite, caller)
				}
			})
		},
		Refuse: func() { e.refuse(id, request, flow, at, caller) },
	}, e.Now())
	return true
}

// notBefore returns when an INVITE was written at the earliest. After an outage a connection's are taken for old, but
// none is older than the challenge that it answers, or than its Date. One in the future shows a wrong clock.
func (e *Edge) notBefore(request *sipgo.Request, flow sip.Flow, at time.Time) time.Time {
	now := e.Now()
	if challenged := auth.ChallengedAt(request, e.Self); challenged.After(at) && !challenged.After(now) {
		at = challenged
	}
	for _, text := range sip.Values(request, "Date") {
		if date, _ := http.ParseTime(text); flow.Transport.Reliable() && date.After(at) && date.Sub(now) <= time.Second {
			at = at.Add(min(date.Sub(at), now.Sub(at)))
		}
	}
	return at
}

// sheds reports whether an INVITE is refused without a challenge.
func (e *Edge) sheds(id ident.CallID, dir directory.Directory, request *sipgo.Request, at time.Time) bool {
	tenant := claimedTenant(dir, request)
	return tenant != "" && !auth.Signed(request) && !call.IsEmergency(dir, auth.Caller{}, request, at) && e.Queue.Sheds(id, tenant)
}

// refuse is for a call that the queue has no room for. Just after an address has come, its INVITE may be a copy of one that the
// last holder admitted, and of a call that is answered by now. It is then refused only if the store has no such call.
func (e *Edge) refuse(id ident.CallID, request *sipgo.Request, flow sip.Flow, at time.Time, caller auth.Caller) {
	refusal := admission.Refusal(request, e.back(request, flow), caller.Trunk != "")
	if since := e.inheritedAt.Load(); since == nil || at.Sub(*since) > copiesTime {
		e.SendSIP(refusal)
		return
	}
	e.Loop.Post(func() {
		e.Router.Route(peer.ToOwner{Call: id, SIP: &peer.SIP{Message: request, Flow: flow, At: at, Challenge: &refusal}})
	})
}

// claimedTenant returns the tenant whose phone a request claims to come from, if any.
func claimedTenant(dir directory.Directory, request *sipgo.Request) string {
	tenant, _ := dir.TenantByDomain(strings.ToLower(request.From().Address.Host))
	return tenant.Name
}

// back returns the flow for the answer to a request that no call has. A phone's keeps to the way that it came.
func (e *Edge) back(request *sipgo.Request, flow sip.Flow) sip.Flow {
	if byVia := sip.ByVia(request, flow); byVia != flow && claimedTenant(e.Directory(), request) == "" {
		return byVia
	}
	return flow
}

// NoteSent is called for each message that leaves from the server's addresses. It reads only the start line.
func (e *Edge) NoteSent(packet sip.Packet) {
	if status, responds := bytes.CutPrefix(packet.Data, []byte("SIP/2.0 ")); responds && packet.Call != "" {
		fate := e.Queue.Responded(packet.Call, bytes.HasPrefix(status, []byte("503")), e.Now())
		if fate == admission.Refused && bytes.HasPrefix(status, []byte("1")) {
			id := packet.Call
			e.Loop.Post(func() { e.Router.Route(peer.ToOwner{Call: id, Refused: true}) })
		}
	}
}
