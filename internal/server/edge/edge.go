// Package edge takes the SIP messages that arrive at the server's addresses. It answers those that belong to no call,
// decides whether and where a new call starts, and gives the rest to the router.
package edge

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/owner"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
)

const allowed = "INVITE, ACK, CANCEL, BYE, OPTIONS, REGISTER, PRACK, UPDATE, INFO, REFER, NOTIFY"

// Guard authenticates a first INVITE, or returns its challenge or refusal.
type Guard interface {
	Check(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow) (auth.Caller, *sip.Packet)
}

// Config is what an Edge needs.
type Config struct {
	*part.Env
	MaxCalls int
	CallKey  []byte

	Outages   *health.Outages
	Reach     *health.Reach
	Addresses *holder.Addresses
	Mover     *holder.Mover
	Orders    *holder.Orders
	Routes    *router.Routes
	Router    *router.Router
	Owner     *owner.Owner

	Guard     Guard
	Directory func() directory.Directory
	Locate    func(phone call.Phone, done func([]registrar.Contact, error))
	// ForTrunk takes the response if it answers a trunk's REGISTER or probe.
	ForTrunk func(response *sipgo.Response) bool
	// Congested reports whether the store has more work than it can do.
	Congested func() bool
}

// Edge keeps no state of its own.
type Edge struct{ Config }

// New returns an Edge.
func New(cfg Config) *Edge { return &Edge{cfg} }

// Receive handles a message that was read from one of the server's addresses at the given time. REGISTER goes to the registrar instead.
func (e *Edge) Receive(message sipgo.Message, flow sip.Flow, at time.Time) {
	request, _ := message.(*sipgo.Request)
	if response, ok := message.(*sipgo.Response); ok && (e.Reach.Answered(response) || e.ForTrunk(response)) {
		return
	}
	id, known := call.Identify(e.CallKey, message)
	late := e.Outages.JustBack(e.Reach.DoubtedAt(), e.Addresses.InheritedAt(flow.Local.Addr()))
	received := peer.ToOwner{Call: id, SIP: &peer.SIP{Message: message, Flow: flow, At: at, Late: late}}
	switch {
	case known && request != nil && call.Opens(request):
		e.screen(request, received)
	case known:
		e.Mover.NoteReceived(id, flow, message)
		e.Reach.NoteReply(id, flow, message)
		e.Router.Route(received)
	case request == nil || request.IsAck():
	case request.To().Params.Has("tag"):
		e.Orders.Reply(sip.Reply(request, flow, sipgo.StatusCallTransactionDoesNotExists, "Call/Transaction Does Not Exist"))
	case request.Method == sipgo.OPTIONS:
		e.Orders.Reply(sip.Reply(request, flow, sipgo.StatusOK, "OK", sipgo.NewHeader("Allow", allowed)))
	default:
		e.Orders.Reply(sip.Reply(request, flow, sipgo.StatusMethodNotAllowed, "Method Not Allowed", sipgo.NewHeader("Allow", allowed)))
	}
}

// screen authenticates a first INVITE and places its call where its ends are. A carrier's call goes to the
// server of the phone that it rings, so that a busy trunk's holder does not carry all its audio.
func (e *Edge) screen(request *sipgo.Request, invite peer.ToOwner) {
	if e.Owner.Deliver(invite) {
		return
	}
	dir := e.Directory()
	caller, refusal := e.Guard.Check(e.Now(), dir, request, invite.SIP.Flow)
	if refusal != nil && auth.StaleRefusal(refusal) {
		// A phone that has lost its connection repeats its INVITE on a new one, where the nonce is no good.
		// A challenge would make it raise its CSeq, and so start a second call.
		invite.SIP.Challenge = refusal
		e.Router.LookUp(invite)
		return
	}
	if refusal != nil {
		e.Orders.Reply(*refusal)
		return
	}
	invite.SIP.Caller = &caller
	e.Reach.NoteInvite(invite.Call, invite.SIP.Flow)
	e.Mover.NoteInvite(invite.Call, invite.SIP.Flow, true)
	if caller.Trunk == "" {
		invite.SIP.Near = invite.SIP.Flow.Local.Addr()
		e.place(invite, e.Self)
		return
	}
	phone, ringsPhone := call.Place(dir, caller, request)
	if !ringsPhone {
		e.place(invite, e.Plan.Any(invite.Call))
		return
	}
	e.Locate(phone, func(contacts []registrar.Contact, err error) {
		e.Loop.Post(func() {
			near := e.Self
			if err == nil && len(contacts) > 0 && len(contacts[0].Flows) > 0 {
				invite.SIP.Near = contacts[0].Flows[0].Local.Addr()
				invite.SIP.Located = &peer.Lookup{Phone: phone, Contacts: contacts}
				near = e.View.Addresses[invite.SIP.Near].Holder
			}
			e.place(invite, near)
		})
	})
}

// place sends a retransmission where the first copy went.
func (e *Edge) place(invite peer.ToOwner, near ident.Incarnation) {
	if owner, placed := e.Routes.Owner(invite.Call); placed {
		near = owner
	} else if e.Owner.Runs(invite.Call) || !e.View.Live(near) {
		near = e.Self
	}
	if near != e.Self && e.Routes.Epoch(invite.Call) == 0 {
		e.Routes.Place(invite.Call, near)
	}
	e.Router.Tell(near, invite)
}

// Admit starts a call here, or elsewhere if this server is full or draining.
func (e *Edge) Admit(invite peer.ToOwner) {
	request, ok := invite.SIP.Message.(*sipgo.Request)
	if !ok {
		return
	}
	if e.Routes.Epoch(invite.Call) > 0 { // A retransmission: the call has an owner, or had one.
		invite.SIP.Caller = nil
		e.Router.Route(invite)
		return
	}
	if e.Congested() && !call.IsEmergency(e.Directory(), request) { // Every server has the same store.
		e.Owner.Refuse(invite.Call, request, invite.SIP.Flow)
		return
	}
	full := e.Owner.Calls() >= e.MaxCalls && !call.IsEmergency(e.Directory(), request)
	if other := e.Plan.Any(invite.Call); (full || e.Draining()) && other != e.Self && other != 0 && invite.Hops < 2 {
		e.Routes.Place(invite.Call, other)
		e.Router.Tell(other, invite)
		return
	}
	if full {
		e.Owner.Refuse(invite.Call, request, invite.SIP.Flow)
		return
	}
	e.Owner.Start(invite.Call, request, invite.SIP)
}
