// Package edge takes the SIP messages that arrive at the server's addresses. It answers those that belong to no call,
// decides whether and where a new call starts, and gives the rest to the router.
package edge

import (
	"net/netip"
	"sync/atomic"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/server/admission"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/owner"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

const allowed = "INVITE, ACK, CANCEL, BYE, OPTIONS, REGISTER, PRACK, UPDATE, INFO, REFER, NOTIFY, SUBSCRIBE"

// Guard authenticates a first INVITE, or returns its challenge or refusal.
type Guard interface {
	Check(now time.Time, dir directory.Directory, request *sipgo.Request, flow sip.Flow) (auth.Caller, *sip.Packet)
}

// Config is what an Edge needs.
type Config struct {
	*part.Env
	MaxCalls int

	Queue     *admission.Queue
	Outages   *health.Outages
	Reach     *health.Reach
	Absence   *health.Absence
	Draws     *health.Draws
	Removals  *health.Removals
	Addresses *holder.Addresses
	Mover     *holder.Mover
	Orders    *holder.Orders
	Routes    *router.Routes
	Router    *router.Router
	Owner     *owner.Owner

	Guard     Guard
	Directory func() directory.Directory
	Locate    func(phone call.Phone, done func([]registrar.Contact, error))
	// Lapses returns the times in which addresses lay with a lost server.
	Lapses func([]netip.Addr) []call.Lapse
	// ForTrunk takes the response if it answers a trunk's REGISTER or probe.
	ForTrunk func(response *sipgo.Response) bool
	SendSIP  func(sip.Packet)
}

// Edge leaves what it knows of calls to its Queue.
type Edge struct {
	Config
	inheritedAt atomic.Pointer[time.Time] // When the server last got an address.
}

// New returns an Edge.
func New(cfg Config) *Edge { return &Edge{Config: cfg} }

// Receive handles a message that arrived at one of the server's addresses at the given time. REGISTER goes to the registrar instead.
func (e *Edge) Receive(message sipgo.Message, flow sip.Flow, at time.Time) {
	request, _ := message.(*sipgo.Request)
	if response, ok := message.(*sipgo.Response); ok && (e.Reach.Answered(response) || e.ForTrunk(response)) {
		return
	}
	id, known := call.Identify(e.CallKey, message)
	received := e.received(id, message, flow, at)
	switch {
	case known && request != nil && call.Opens(request):
		e.repeated(request, received)
	case known:
		if !e.Router.Stranger(received) { // It could hold up a drain.
			e.Mover.NoteReceived(id, flow, message)
		}
		e.Reach.NoteReply(id, flow, message)
		e.Router.Route(received)
	case request == nil || request.IsAck():
	case request.To().Params.Has("tag"):
		e.Orders.Reply(sip.Reply(request, e.back(request, flow), sipgo.StatusCallTransactionDoesNotExists, "Call/Transaction Does Not Exist"))
	case request.Method == sipgo.OPTIONS || sip.IsKeepAlive(request):
		e.Orders.Reply(sip.Reply(request, e.back(request, flow), sipgo.StatusOK, "OK", sipgo.NewHeader("Allow", allowed)))
	case request.Method == sipgo.NOTIFY:
		e.Orders.Reply(sip.Reply(request, e.back(request, flow), sip.StatusBadEvent, "Bad Event"))
	default:
		e.Orders.Reply(sip.Reply(request, e.back(request, flow), sipgo.StatusMethodNotAllowed, "Method Not Allowed", sipgo.NewHeader("Allow", allowed)))
	}
}

func (e *Edge) received(id ident.CallID, message sipgo.Message, flow sip.Flow, at time.Time) peer.ToOwner {
	ip := flow.Local.Addr()
	missed := txn.Latest(e.Addresses.Concerning(ip, e.Reach.DoubtedAt()), e.Addresses.MissedUntil(ip))
	late := e.Outages.JustBack(missed)
	absent, undrawn, removed := e.Absence.Before(ip, at), e.Draws.Before(flow, at), e.Removals.Before(ip, at)
	if e.Addresses.Concerning(ip, absent.To).IsZero() {
		absent = call.Outage{}
	}
	after := call.Outage{From: txn.Earliest(absent.From, undrawn.From, removed.From), To: txn.Latest(absent.To, undrawn.To, removed.To)}
	if from, to := e.Addresses.SlowMove(ip); at.Sub(to) < txn.T2+txn.T1 {
		after = call.Outage{From: txn.Earliest(after.From, from), To: txn.Latest(after.To, to)}
	}
	if method := message.CSeq().MethodName; late && (method == sipgo.BYE || method == sipgo.INVITE) { // Its call may not know of the loss, or that the end sends here.
		for _, lapse := range e.Lapses([]netip.Addr{ip}) {
			if at.Sub(lapse.To) < txn.T2+txn.T1 {
				after = call.Outage{From: txn.Earliest(after.From, lapse.From), To: txn.Latest(after.To, lapse.To)}
			}
		}
	}
	if since := e.Mover.HeldUpSince(flow, message.CallID().Value(), at); !since.IsZero() {
		after = call.Outage{From: txn.Earliest(after.From, since), To: at}
	}
	var calm time.Duration
	if late = late || !after.To.IsZero(); late {
		calm = e.Outages.Calm(at, txn.Latest(missed, after.To))
	}
	return peer.ToOwner{Call: id, SIP: &peer.SIP{
		Message: message, Flow: flow, At: at, Late: late, Calm: calm, After: after,
		MayBeThird: flow.Transport == sip.UDP && e.Addresses.MayBeThird(ip, at),
	}}
}

// repeated takes a first INVITE that Screen has left, since it repeats an admitted one or may do so.
func (e *Edge) repeated(request *sipgo.Request, invite peer.ToOwner) {
	if e.Owner.Deliver(invite) {
		return
	}
	caller, refusal := e.Guard.Check(e.Now(), e.Directory(), request, invite.SIP.Flow)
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
	invite.SIP.At = e.Queue.Arrived(invite.Call, invite.SIP.At)
	e.start(request, invite, caller)
}
