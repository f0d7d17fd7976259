// Package owner runs the calls that this server owns. Each has one ordered inbox. The owner steps the call with each
// event in turn, and carries out the step's effects in a fixed order: store, then anchors, then send.
package owner

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
	"stayline/internal/server/callstore"
	"stayline/internal/server/health"
	"stayline/internal/server/holder"
	"stayline/internal/server/part"
	"stayline/internal/server/router"
	"stayline/internal/server/standby"
	"stayline/internal/server/takeover"
	"stayline/internal/sip"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
)

// Store is where calls are saved and claimed.
type Store interface {
	Save(writes []callstore.Write, done func([]callstore.Saved, error))
	// Owes reports whether the ledger lacks a write of the call that Save has answered. OwesAny does so for all calls.
	Owes(id ident.CallID) bool
	OwesAny() bool
	Claim(claims []callstore.Claim, done func([]callstore.Claimed, error))
	FenceLedger(inc ident.Incarnation, done func(ledger.Fenced, error))
	Find(id ident.CallID, done func(cluster.Head, error))
	Takers(id ident.CallID, done func([]ident.CallID, error))
	LocateNearby(dir directory.Directory, phone call.Phone, done func(peer.Lookup))
}

// Config is what an Owner needs.
type Config struct {
	*part.Env
	SIPPort uint16
	TLSPort uint16

	Store     Store
	Outages   *health.Outages
	Addresses *holder.Addresses
	Orders    *holder.Orders
	Routes    *router.Routes
	Router    *router.Router
	Takeover  *takeover.Takeover
	Copies    *standby.Holder

	Directory func() directory.Directory
	Trunks    call.Trunks
	Locate    func(phone call.Phone, done func([]registrar.Contact, error))
	Resolve   func(host sip.Host, done func([]netip.AddrPort))
	// Show is for the busy lamps. Serve answers a call's request at most once, from any goroutine. Neither blocks.
	Show  func(lamps.Call)
	Serve func(request call.Request, answer func(call.Event))
	// AskReplacement asks the grantors to report this server, for the next second.
	AskReplacement func()
	// Trace sees each message of a call, on any goroutine, and must not keep its bytes. It may be nil.
	Trace func(id ident.CallID, epoch ident.Epoch, at time.Time, flow sip.Flow, sent bool, message []byte)
}

// Owner has the calls that this server runs.
type Owner struct {
	Config
	pacer      pacer
	bypass     bypass
	nextOnward time.Time                // onward.go
	deaf       map[deafServer]time.Time // silenced.go
	full       full

	calls    map[ident.CallID]*hosted
	ready    []*hosted     // The calls whose next step waits for stepTogether.
	together []pendingStep // Room for those steps.
	claiming map[ident.CallID]*pendingClaim
	// joins lists, for a call that an attended transfer needs, the call that waits for it.
	joins   map[ident.CallID]*hosted
	offers  int    // Calls that are offered and not known to be claimed.
	overdue int    // Calls that are past their patience while their first write is under way.
	tickets uint64 // Numbers the orders that holders must answer.
	// outages are the server's last ones, oldest first, for the calls whose claims were waiting in them.
	outages []call.Resumed
	// unreached are the last times in which an address reached no end, for the same calls.
	unreached []call.Unreached
	unsaved   map[*hosted]bool // The calls that have not saved since the last.
}

// New returns an Owner without calls.
func New(cfg Config) *Owner {
	return &Owner{
		Config: cfg, pacer: pacer{loop: cfg.Loop}, deaf: map[deafServer]time.Time{}, full: full{},
		calls: map[ident.CallID]*hosted{}, claiming: map[ident.CallID]*pendingClaim{}, joins: map[ident.CallID]*hosted{}, unsaved: map[*hosted]bool{},
	}
}

// hosted is a call that this server runs.
type hosted struct {
	id      ident.CallID
	machine call.Machine
	// stored and epoch are unset until the call is admitted.
	stored callstore.Version
	epoch  ident.Epoch
	via    netip.Addr // Under which this server last saved it.
	// hangUpAt is the arrival of the first hang-up that it may not have saved.
	hangUpAt time.Time
	near     netip.Addr // Where its phone is, and so where a carrier's anchor goes best.
	planned  bool       // This epoch came by handover.

	queue    []call.Event
	progress progress
	// busy is set from the start of a step until its effects are carried out, which may wait for the store.
	busy      bool
	sentAt    time.Time   // When they last were.
	listed    bool        // It is in Owner.ready.
	untraced  []*peer.SIP // Received while the loop was behind, and left for the next step to trace.
	saveDue   bool
	heir      ident.Incarnation // The server to which the call is handed once it is idle.
	offered   bool              // Its next save lets the heir claim it.
	yieldFor  ident.CallID      // The call that has asked for it, if one has.
	yieldedAt time.Time         // When it was first asked for.
	offeredAt time.Time         // When it sent a 200 whose ACK has yet to bring the answer.
	joining   *joining          // Nil unless it waits for another call.
	joined    ident.CallID      // The other call of its last join.
	shown     lamps.Call
	silenced  silenced       // silenced.go
	delivery  delivery       // delivery.go
	lanes     []*lane        // order.go
	ordered   []awaitedOrder // ordered.go

	background *step // Being saved, while the call goes on.
	// acknowledged is when AcknowledgeOverdue last saw the queue.
	acknowledged time.Time
	overtaken    []call.LegID // backlog.go

	admitting // admitting.go
	locating  // locating.go
	anchoring // anchors.go
	breakage  // broken.go

	tickAt                   time.Time
	tick, saveSoon, joinWait loop.Timer
}

func (c *hosted) admitted() bool { return c.stored.Admitted() }

// Calls returns the number of calls that the server runs.
func (o *Owner) Calls() int { return len(o.calls) }

// CallsOf returns the number of a tenant's among those that are saved.
func (o *Owner) CallsOf(tenant string) (n int) {
	for _, c := range o.calls {
		if c.summary.Tenant == tenant {
			n++
		}
	}
	return n
}

// Runs reports whether this server runs the call.
func (o *Owner) Runs(id ident.CallID) bool { return o.calls[id] != nil }

func (o *Owner) host(c *hosted) *hosted {
	o.calls[c.id] = c
	callsOwned.Set(float64(len(o.calls)))
	if c.admitted() {
		o.show(c, c.machine.Dialogs()) // It may end at its first step here, and its lamps must learn of that.
	}
	return c
}

// drop forgets a call in silence. The messages that waited for it go to whoever owns it now.
func (o *Owner) drop(c *hosted) {
	if o.runs(c) { // Otherwise it was a repeated INVITE, and the call itself has since been adopted.
		delete(o.calls, c.id)
	}
	callsOwned.Set(float64(len(o.calls)))
	for _, t := range []*loop.Timer{&c.tick, &c.saveSoon, &c.joinWait, &c.reinstall, &c.patience, &c.delivery.askAgain} {
		t.Stop()
	}
	o.freeUninstalled(c)
	o.stopJoining(c)
	o.flushTrace(c)
	o.stopShowing(c)
	c.dropOrders()
	for _, event := range c.queue {
		switch event := event.(type) {
		case call.Received:
			o.passOn(peer.ToOwner{Call: c.id, SIP: &peer.SIP{
				Message: event.Message, Flow: event.Flow, At: event.At, Late: event.Late, Calm: event.Calm, After: event.After, MayBeThird: event.MayBeThird,
			}})
		case call.HangUp:
			o.passOn(peer.ToOwner{Call: c.id, HangUp: true})
		case call.Refused:
			o.passOn(peer.ToOwner{Call: c.id, Refused: true})
		}
	}
	c.queue = nil
	o.noteSaved(c)
}

func (o *Owner) runs(c *hosted) bool { return o.calls[c.id] == c }

func (o *Owner) sortedCalls() []*hosted {
	return slices.SortedFunc(maps.Values(o.calls), byID)
}

func byID(a, b *hosted) int { return cmp.Compare(a.id, b.id) }
