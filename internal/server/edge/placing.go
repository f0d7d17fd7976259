package edge

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/server/admission"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// A new call is decided once. The store admits it only once, but a refusal is not stored, and so has rules of its own:
//
//   - One server at a time decides. Every copy and replay of the INVITE goes where the first went, while that server lives.
//   - That server remembers its refusal. So does the holder of the caller's address, which hands that on with the address.
//   - A server that has only passed it along does not decide in the place of one that is lost, which may have refused it.
//   - Any other refuses only once admission.Patience is over, after which nobody is rung, and if the store has no such call.
//   - All responses leave through the holder of the caller's address. It drops a refusal that follows an admission, and
//     has a call ended whose admission follows a refusal. That is for a copy that came to a new holder, whose queue
//     therefore asks the store before it refuses.

const (
	// locateTime is how long a carrier's call waits to learn where its phone is, before it starts here.
	locateTime = time.Second
	// maxPassed bounds how often a call is passed on for want of room.
	maxPassed = 2
	// maxFollowed ends the way of a copy between two holders, each of which has left the call to the other.
	maxFollowed = 4
	// maxRefusals fit in one message between servers.
	maxRefusals = 4096
)

// start places a call where its ends are. A carrier's call goes to the server of the phone that it rings, so that a
// busy trunk's holder does not carry all its audio.
func (e *Edge) start(request *sipgo.Request, invite peer.ToOwner, caller auth.Caller) {
	invite.SIP.Caller = &caller
	e.Reach.NoteInvite(invite.Call, invite.SIP.Flow)
	e.Mover.NoteInvite(invite.Call, invite.SIP.Flow, true)
	e.Mover.NoteReceived(invite.Call, invite.SIP.Flow, request)
	if caller.Trunk == "" {
		invite.SIP.Near = invite.SIP.Flow.Local.Addr()
		e.place(invite, e.Self)
		return
	}
	if call.IsEmergency(e.Directory(), caller, request, e.Now()) { // Only here can it go on without the store.
		e.place(invite, e.Self)
		return
	}
	phone, ringsPhone := call.Place(e.Directory(), caller, request)
	if !ringsPhone {
		e.place(invite, e.Plan.Near(invite.Call, e.Self))
		return
	}
	var wait loop.Timer
	wait.Start(e.Loop, locateTime, func() { e.place(invite, e.Self) })
	located := func(found peer.Lookup, err error) {
		if !wait.Running() {
			return
		}
		wait.Stop()
		near := e.Self
		if err == nil && len(found.Contacts) > 0 && len(found.Contacts[0].Flows) > 0 {
			invite.SIP.Near, invite.SIP.Located = found.Contacts[0].Flows[0].Local.Addr(), &found
			near = e.View.Addresses[invite.SIP.Near].Holder
		}
		e.place(invite, near)
	}
	e.Locate(phone, func(contacts []registrar.Contact, err error) {
		e.Loop.Post(func() { located(peer.Lookup{Phone: phone, Contacts: contacts}, err) })
	})
	e.Owner.Store.LocateNearby(e.Directory(), phone, func(found peer.Lookup) { located(found, nil) })
}

// place sends an INVITE to the server that has or decides its call, or else to the one that is near.
func (e *Edge) place(invite peer.ToOwner, near ident.Incarnation) {
	placed, _ := e.Routes.Placement(invite.Call)
	switch owner, known := e.Routes.Owner(invite.Call); {
	case placed != 0 || e.Owner.Runs(invite.Call):
		e.Router.Route(invite)
	case known:
		e.Router.Tell(owner, invite)
	case near != e.Self && e.View.Live(near):
		e.pass(invite, near, 1)
	default:
		e.Routes.Place(invite.Call, e.Self, 0)
		e.Router.Route(invite)
	}
}

// pass leaves the decision on a call to another server.
func (e *Edge) pass(invite peer.ToOwner, to ident.Incarnation, passed uint8) {
	onward := *invite.SIP // The router may be keeping the message as it came.
	onward.Passed, invite.SIP = passed, &onward
	e.Routes.Place(invite.Call, to, passed)
	e.Router.Tell(to, invite)
}

// Admit starts a call here, or elsewhere if this server is full or draining.
func (e *Edge) Admit(invite peer.ToOwner) {
	request, ok := invite.SIP.Message.(*sipgo.Request)
	if !ok {
		return
	}
	emergency, waited := call.IsEmergency(e.Directory(), *invite.SIP.Caller, request, e.Now()), e.Now().Sub(invite.SIP.At)
	switch placed, passed := e.Routes.Placement(invite.Call); {
	case e.Routes.Epoch(invite.Call) > 0: // A retransmission: the call has an owner, or had one.
		invite.SIP.Caller = nil
		e.Router.Route(invite)
	case waited >= admission.Patience && !emergency, waited >= txn.Timeout: // It has waited out an outage, unless another server has admitted it.
		refusal := admission.Refusal(request, invite.SIP.Flow, invite.SIP.Caller.Trunk != "")
		refusal.Call = invite.Call
		invite.SIP.Caller, invite.SIP.Challenge = nil, &refusal
		e.Router.LookUp(invite)
	case e.Routes.Refused(invite.Call), e.Queue.Fate(invite.Call) == admission.Refused:
		e.Owner.Refuse(invite.Call, invite.SIP)
	case emergency: // No server refuses it early, so any may try.
		e.decide(request, invite, true)
	case placed != e.Self && e.View.Live(placed) && invite.SIP.Passed <= passed && invite.Hops < maxFollowed: // Else it has come back.
		e.pass(invite, placed, passed)
	case passed > 1 && invite.Hops == 0 && !e.View.Live(placed): // A replay. A fresh copy would show that the caller still waits.
		e.Loop.After(admission.Patience-waited, func() { e.Router.Route(invite) })
	default:
		e.decide(request, invite, false)
	}
}

func (e *Edge) decide(request *sipgo.Request, invite peer.ToOwner, emergency bool) {
	placed, passed := e.Routes.Placement(invite.Call)
	// A server that is lost, or the address's last holder, may have left the call to a third, whose write is waiting too.
	alone := !invite.SIP.Late && (placed == 0 || e.View.Live(placed))
	passed = max(passed, invite.SIP.Passed)
	e.Routes.Place(invite.Call, e.Self, passed)
	full := !emergency && e.isFullFor(call.TenantOf(e.Directory(), *invite.SIP.Caller, request))
	stays := emergency && e.Addresses.Holds(invite.SIP.Flow.Local.Addr())
	switch other := e.Plan.Any(invite.Call); {
	case e.Owner.Stalled() && alone && !emergency: // Every server has the same store.
		e.Owner.Refuse(invite.Call, invite.SIP)
	case (full || e.Draining() && !stays) && other != e.Self && other != 0 && max(passed, invite.Hops) < maxPassed:
		e.pass(invite, other, passed+1)
	case full:
		e.Owner.Refuse(invite.Call, invite.SIP)
	default:
		e.Owner.Start(invite.Call, request, invite.SIP, emergency)
	}
}

// isFullFor keeps the last tenth of the server's room from a tenant that has over half, if there are others.
func (e *Edge) isFullFor(tenant string) bool {
	room := e.MaxCalls - e.Owner.Calls()
	return room <= 0 || room <= e.MaxCalls/10 && e.Directory().IsShared() && e.Owner.CallsOf(tenant) > e.MaxCalls/2
}

// NoteView follows the addresses that have come or gone since the earlier view.
func (e *Edge) NoteView(before *cluster.View) {
	for ip, address := range e.View.Addresses {
		if address.Holder == e.Self && before.Addresses[ip].Holder != e.Self {
			e.inheritedAt.Store(new(e.Now()))
		}
	}
	e.handOnRefusals(before)
}

// handOnRefusals tells each server that has been given one of this server's addresses.
func (e *Edge) handOnRefusals(before *cluster.View) {
	var heirs []ident.Incarnation
	for ip, was := range before.Addresses {
		if heir := e.View.Addresses[ip].Holder; was.Holder == e.Self && heir != e.Self && e.View.Live(heir) {
			heirs = append(heirs, heir)
		}
	}
	slices.Sort(heirs)
	for _, heir := range slices.Compact(heirs) {
		for ids := range slices.Chunk(e.Queue.Refusals(e.Now()), maxRefusals) {
			e.SendPeer(heir, peer.Message{Refusals: &peer.Refusals{Calls: ids}})
		}
	}
}
