// Package router brings each message for a call to the call's owner, on this server or another, also while the call
// changes hands.
package router

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/txn"
)

const (
	maxHops = 4
	// maxInLookups bounds the messages in all lookups together, and maxNewInLookups those of them that are new calls.
	maxInLookups, maxNewInLookups = 1 << 17, 1 << 13
	// A call between owners is looked up again and again until it is claimed. Its messages wait, and none gets 481.
	// The reads slow down, to a quarter of the wait so far, since a late claim means that the ledger is busy.
	lookupRetry, slowestLookup = 25 * time.Millisecond, 500 * time.Millisecond
)

// Store finds calls in the store.
type Store interface {
	Find(id ident.CallID, done func(cluster.Head, error))
	Takers(id ident.CallID, done func([]ident.CallID, error))
}

// Outages says whether the server can send.
type Outages interface {
	Suspended() bool
	SuspendedAt() time.Time
}

// Config is what a Router needs.
type Config struct {
	*part.Env
	Routes  *Routes
	Store   Store
	Outages Outages
	// Deliver takes the message if this server runs its call.
	Deliver func(peer.ToOwner) bool
	// Admit takes the authenticated first INVITE of a call that this server does not run.
	Admit func(peer.ToOwner)
	// FailJoin says that a call which an attended transfer waits for is over.
	FailJoin     func(ident.CallID)
	Reply        func(sip.Packet)
	RemoveAnchor func(ident.CallID, ident.Epoch, netip.AddrPort)
}

// Router holds the messages whose owner is not known yet, or may not have had them.
type Router struct {
	Config

	// lookups hold messages while their call's owner is read. Each kind has a bound of its own, past which it is dropped.
	lookups                 map[ident.CallID]*lookup
	inLookups, newInLookups int
	// strangers are the messages that wait to hear whether their calls exist.
	strangers shares
	replaying
	arrivals arrivals
	byeDates byeDates
	floods   floods
}

type lookup struct {
	waiting []peer.ToOwner
	waited  time.Duration // Between its reads, since one read may wait for the whole of an outage.
	// strangers has the flow of each message that counts in its source's share, until the call is found to exist.
	strangers []sip.Flow
	exists    bool
}

// New returns a Router that holds no message.
func New(cfg Config) *Router {
	return &Router{Config: cfg, lookups: map[ident.CallID]*lookup{}, arrivals: newArrivals(), byeDates: newByeDates(), floods: floods{}}
}

// Forwarded handles what another server took for this one's.
func (r *Router) Forwarded(message peer.ToOwner) {
	if message.SIP != nil {
		received := *message.SIP
		if err := received.Parse(); err != nil {
			r.Log.Error("a forwarded message does not parse", "call", message.Call, "error", err)
			return
		}
		received.At, message.SIP = r.byeDates.settle(&received, txn.Earliest(received.At, r.Now().Add(-received.Age))), &received
	}
	if message.Report != nil {
		report := *message.Report
		report.At, message.Report = txn.Earliest(report.At, r.Now()), &report
	}
	r.Route(message)
}

// Report passes an anchor's report to the call's owner. An anchor that still names a lost one, after all its calls
// have been claimed, may be unknown to the heir, which then removes it.
func (r *Router) Report(report media.Report) {
	message := peer.ToOwner{Call: report.Call, Report: &report}
	switch _, listed := r.View.Servers[report.Owner]; {
	case report.Owner != r.Self && r.Outages.Suspended():
		r.keepReport(report)
	case r.View.Live(report.Owner):
		r.Tell(r.View.NextHop(r.Self, report.Owner), message)
	case r.View.Fenced(report.Owner) && !listed:
		r.Route(message)
	}
}

// FlowFailed tells a call that one of its messages found no connection.
func (r *Router) FlowFailed(packet sip.Packet) {
	message := peer.ToOwner{Call: packet.Call, FlowFailed: &packet.Flow}
	if packet.Untaken && bytes.HasPrefix(packet.Data, []byte("INFO ")) {
		message.Untaken = packet.Data
	}
	if packet.Call != "" {
		r.Route(message)
	}
}

// Route brings a message to whoever owns its call.
func (r *Router) Route(message peer.ToOwner) {
	if message.SIP != nil && r.Outages.Suspended() {
		r.keepForReplay(message, 0)
		return
	}
	if r.Deliver(message) {
		return
	}
	switch owner, known := r.Routes.Owner(message.Call); {
	case message.Answer != nil: // A new owner asks for itself.
	case message.SIP != nil && message.SIP.Caller != nil && !message.Heard:
		r.Admit(message)
	case message.YieldTo != 0: // The server that asks must itself learn if the call is over.
		r.LookUp(message)
	case known && message.Hops == 0 && r.lookups[message.Call] == nil:
		r.Tell(owner, message)
	default:
		r.LookUp(message)
	}
}

// Tell passes a message to a server that is taken for the call's owner.
func (r *Router) Tell(owner ident.Incarnation, message peer.ToOwner) {
	if owner == r.Self {
		r.Route(message)
		return
	}
	if !r.floods.admit(message) {
		part.Dropped.WithLabelValues("call").Inc()
		return
	}
	// A link may have dropped the first copy and not said so yet. The call dates a hang-up or an answer by the one that it gets first.
	if first, later := r.arrivals.first(message); later {
		r.send(owner, r.aged(first))
	}
	if message = r.aged(message); message.SIP != nil { // At every hop, since the one before cannot know where the message went from here.
		r.keepForReplay(message, owner)
	}
	r.send(owner, message)
}

// aged returns a message as another server is to have it.
func (r *Router) aged(message peer.ToOwner) peer.ToOwner {
	if message.SIP != nil {
		message.SIP.Text()
		aged := *message.SIP
		aged.Age, message.SIP = r.Now().Sub(aged.At), &aged
	}
	return message
}

func (r *Router) send(owner ident.Incarnation, message peer.ToOwner) {
	message.Hops++
	r.SendPeer(owner, peer.Message{ToOwner: &message})
}

// LookUp holds a message until the store has said who owns its call.
func (r *Router) LookUp(message peer.ToOwner) {
	l, begun := r.lookups[message.Call]
	if !begun {
		l = &lookup{}
	}
	switch {
	case slices.ContainsFunc(l.waiting, func(earlier peer.ToOwner) bool { return repeats(message, earlier) }):
	case message.Hops >= maxHops || !r.join(l, message):
		r.undelivered(message)
	case !begun:
		r.lookups[message.Call] = l
		r.readHead(message.Call, l)
	}
}

// join adds a message to a lookup, if there is room for its kind.
func (r *Router) join(l *lookup, message peer.ToOwner) bool {
	switch {
	case len(l.waiting) >= RoomFor(message) || r.inLookups >= maxInLookups:
		return false
	case isNew(message):
		if r.newInLookups >= maxNewInLookups {
			return false
		}
		r.newInLookups++
	case !l.exists && r.Stranger(message):
		if !r.strangers.enter(message.SIP.Flow) {
			return false
		}
		l.strangers = append(l.strangers, message.SIP.Flow)
	}
	l.waiting, r.inLookups = append(l.waiting, message), r.inLookups+1
	return true
}

func isNew(message peer.ToOwner) bool { return message.SIP != nil && authenticated(message.SIP) }

// freeShares gives a lookup's strangers their room back.
func (r *Router) freeShares(l *lookup) {
	for _, flow := range l.strangers {
		r.strangers.leave(flow)
	}
	l.strangers = nil
}

// repeats reports whether a message is a retransmission of another. A BYE's later copies are kept, since they date it.
func repeats(a, b peer.ToOwner) bool {
	return a.SIP != nil && b.SIP != nil && a.SIP.Flow == b.SIP.Flow && a.SIP.Rerouted == b.SIP.Rerouted && !a.SIP.At.Before(b.SIP.At) &&
		(!isBye(a.SIP) || a.SIP.At.Sub(b.SIP.At) < txn.T1/2) && bytes.Equal(a.SIP.Text(), b.SIP.Text())
}

func (r *Router) readHead(id ident.CallID, l *lookup) {
	r.Store.Find(id, func(head cluster.Head, err error) {
		if r.lookups[id] != l {
			return
		}
		switch {
		case err == nil && head.Gone:
			r.endLookup(id, r.ownerless)
		case err == nil && head.Owner != r.Self && r.View.Live(head.Owner):
			r.Routes.Learn(id, head.Owner, head.Epoch)
			r.endLookup(id, func(message peer.ToOwner) { r.Tell(head.Owner, message) })
		case l.waited >= txn.Timeout && (err != nil || !r.awaitsHeir(head)):
			r.endLookup(id, r.undelivered)
		default:
			wait := min(max(lookupRetry, l.waited/4), slowestLookup)
			if l.waited += wait; err == nil {
				l.exists = true
				r.freeShares(l)
			}
			r.Loop.After(wait, func() { r.readHead(id, l) })
		}
	})
}

// awaitsHeir reports whether the call's owner is lost, and its calls are still being claimed.
func (r *Router) awaitsHeir(head cluster.Head) bool { return r.View.Servers[head.Owner].Fenced }

// undelivered gives up a message whose owner could not be found.
func (r *Router) undelivered(message peer.ToOwner) {
	if message.SIP != nil && message.SIP.Challenge != nil {
		r.Reply(*message.SIP.Challenge)
		return
	}
	queue := "owner"
	if r.Stranger(message) {
		queue = "stranger"
	}
	part.Dropped.WithLabelValues(queue).Inc()
}

// Arrived says that this server now runs the call, and gives it the messages that waited.
func (r *Router) Arrived(id ident.CallID) { r.endLookup(id, r.Route) }

func (r *Router) endLookup(id ident.CallID, each func(peer.ToOwner)) {
	if l := r.lookups[id]; l != nil {
		delete(r.lookups, id)
		r.freeShares(l)
		r.inLookups -= len(l.waiting)
		for _, message := range l.waiting {
			if isNew(message) {
				r.newInLookups--
			}
			each(message)
		}
	}
}

// ownerless handles a message for a call that does not exist.
func (r *Router) ownerless(message peer.ToOwner) {
	switch {
	case message.Report != nil:
		r.RemoveAnchor(message.Call, ident.MaxEpoch, message.Report.Anchor)
	case message.YieldTo != 0:
		r.FailJoin(message.Call)
	case message.Told != nil && message.Told.Order != nil:
		r.Route(peer.ToOwner{Call: message.Told.From, Told: new(message.Told.Reply(message.Call, order.Answer{Refusal: order.Ended}))})
	case message.SIP != nil && message.SIP.Challenge != nil:
		r.stray(message)
	case message.SIP != nil && !message.SIP.Rerouted:
		r.Reroute(message, func() { r.stray(message) })
	}
}

func (r *Router) stray(message peer.ToOwner) {
	switch {
	case message.Heard && !isBye(message.SIP): // Another response would contradict the first. A BYE gets 200 in any case.
	case call.RetryID(message.Call, message.SIP.Message) != message.Call:
		r.TryAgain(message, "")
	case message.SIP.Challenge != nil:
		r.undelivered(message)
	default:
		for _, answer := range call.Stray(r.View, message.SIP.Message, message.SIP.Flow) {
			r.Reply(answer.Packet)
		}
	}
}

// TryAgain brings a first INVITE or its CANCEL to the second try of the call that it names. Only an INVITE whose trunk is
// given can begin that.
func (r *Router) TryAgain(message peer.ToOwner, trunk string) {
	again := *message.SIP
	if again.Caller = nil; trunk != "" && again.Message.CSeq().MethodName == sipgo.INVITE {
		again.Caller = &auth.Caller{Trunk: trunk}
	}
	r.Route(peer.ToOwner{Call: call.RetryID(message.Call, again.Message), SIP: &again})
}

// Reroute passes a message to the calls that took a leg from the one that its tag names. If there is none,
// it calls otherwise.
func (r *Router) Reroute(message peer.ToOwner, otherwise func()) {
	stranger := r.Stranger(message)
	if stranger && !r.strangers.enter(message.SIP.Flow) {
		r.undelivered(message)
		return
	}
	r.Store.Takers(message.Call, func(takers []ident.CallID, err error) {
		if stranger {
			r.strangers.leave(message.SIP.Flow)
		}
		if err != nil {
			part.Dropped.WithLabelValues("owner").Inc()
			return
		}
		for _, taker := range takers {
			rerouted := *message.SIP
			rerouted.Rerouted = true
			r.Route(peer.ToOwner{Call: taker, SIP: &rerouted})
		}
		if len(takers) == 0 {
			otherwise()
		}
	})
}
