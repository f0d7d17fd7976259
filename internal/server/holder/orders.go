package holder

import (
	"bytes"
	"errors"
	"net/netip"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
	"stayline/internal/media"
	"stayline/internal/server/part"
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

const (
	maxParked = 1 << 16
	parkTime  = 2 * time.Second
)

// Routes is what this server has learnt of calls' owners.
type Routes interface {
	Epoch(id ident.CallID) ident.Epoch
	Learn(id ident.CallID, owner ident.Incarnation, epoch ident.Epoch)
}

// Relay has the anchors that Orders gives out.
type Relay interface {
	media.Relay
	// FreePercent returns how many of an address's anchors could still be allocated.
	FreePercent(ip netip.Addr) int
}

// OrdersConfig is what Orders needs.
type OrdersConfig struct {
	*part.Env
	Addresses *Addresses
	Mover     *Mover
	Routes    Routes
	Relay     Relay
	SendSIP   func(sip.Packet)
	// Tell sends an answer to a call's owner.
	Tell func(owner ident.Incarnation, message peer.ToOwner)
	// OnInvite is called for each INVITE that is sent.
	OnInvite func(id ident.CallID, flow sip.Flow)
	// OnFull is called when an anchor cannot be opened for want of sockets.
	OnFull func(ip netip.Addr, err error)
	// OnFarInvite is called for each INVITE of this server's calls that is passed to the holder of a fixed address in a drain.
	OnFarInvite func(flow sip.Flow)
}

// Orders is the work that a holder does for owners, itself included.
type Orders struct {
	OrdersConfig

	// parked orders wait, oldest first, for an address that is between holders. When it is full, new ones are dropped.
	parked   []parkedOrder
	promises *recent.Map[promise, netip.AddrPort]
}

type parkedOrder struct {
	order peer.ToHolder
	until time.Time
}

// NewOrders returns Orders with none waiting.
func NewOrders(cfg OrdersConfig) *Orders {
	return &Orders{OrdersConfig: cfg, promises: recent.New[promise, netip.AddrPort](keptPromises)}
}

// Submit carries out an order, passes it to the address's holder, or keeps it until there is one.
func (o *Orders) Submit(order peer.ToHolder) {
	// Until the heir has its orders, a call that is answered or resumed is relayed where its address was.
	if order.Install != nil && o.Addresses.justGave(order.IP) && o.accepts(order) {
		o.Relay.Amend(*order.Install)
	}
	if o.dispatch(order) {
		return
	}
	if len(o.parked) >= maxParked || order.Send != nil && len(o.parked) >= order.Send.Room(maxParked) {
		part.Dropped.WithLabelValues("holder").Inc()
		return
	}
	o.parked = append(o.parked, parkedOrder{order, o.Now().Add(parkTime)})
}

// Reply sends a response that belongs to no call.
func (o *Orders) Reply(packet sip.Packet) {
	o.Submit(peer.ToHolder{Owner: o.Self, IP: packet.Flow.Local.Addr(), Send: &packet})
}

// RemoveAnchor closes an anchor, wherever it is.
func (o *Orders) RemoveAnchor(id ident.CallID, epoch ident.Epoch, at netip.AddrPort) {
	if o.View.Reachable(at.Addr()) {
		o.Submit(peer.ToHolder{Call: id, Owner: o.Self, Epoch: epoch, IP: at.Addr(), Remove: &at})
	}
}

// RetryParked tries the orders that wait for a holder again.
func (o *Orders) RetryParked() {
	waiting := o.parked
	o.parked = nil
	for _, parked := range waiting {
		switch {
		case o.Now().After(parked.until):
			part.Dropped.WithLabelValues("holder").Inc()
		case parked.order.Install != nil && parked.order.Epoch < o.Routes.Epoch(parked.order.Call): // The call has been claimed since.
		case !o.dispatch(parked.order):
			o.parked = append(o.parked, parked)
		}
	}
}

// dispatch returns false if the order has to wait.
func (o *Orders) dispatch(order peer.ToHolder) bool {
	address := o.View.Addresses[order.IP]
	switch {
	case order.Repeated && order.Owner != o.Self && address.Epoch > order.AddressEpoch:
		// Passed on, it could follow a later request that went straight to the new holder.
	case o.Mover.awaitsHeir(order), (order.Send != nil || order.Delivered) && o.Addresses.held[order.IP].travels: // Its answer would be lost.
		return false
	case o.Addresses.Holds(order.IP):
		o.obey(order)
	case order.Send != nil && address.Fixed && address.Epoch >= order.AddressEpoch && !o.View.Reachable(order.IP):
		// The call is about to leave the address. If that came back, the message would follow newer ones.
		part.Dropped.WithLabelValues("holder").Inc()
	case address.Epoch < order.AddressEpoch || address.Holder == o.Self || !o.View.Live(address.Holder):
		return false
	case order.Ask != nil && o.View.Blocked(order.Owner, address.Holder):
		to := address.Holder
		if order.Owner == o.Self {
			to = o.View.NextHop(o.Self, to)
		}
		o.pass(order, to, address.Epoch)
	case order.Owner == o.Self || order.Send != nil || order.Allocate != nil || order.Flush:
		// Another owner's Install or Remove is not passed on: it could overtake a newer one.
		o.pass(order, address.Holder, address.Epoch)
		if order.Owner == o.Self && order.Send != nil && isInvite(*order.Send) && o.View.Leaving(order.IP) {
			o.OnFarInvite(order.Send.Flow)
		}
	}
	return true
}

func (o *Orders) pass(order peer.ToHolder, to ident.Incarnation, addressEpoch ident.Epoch) {
	order.AddressEpoch = addressEpoch
	o.SendPeer(to, peer.Message{ToHolder: &order})
}

func (o *Orders) obey(order peer.ToHolder) {
	if !o.accepts(order) {
		return
	}
	switch {
	case order.Send != nil:
		o.noteSent(*order.Send)
		o.SendSIP(*order.Send)
	case order.Remove != nil:
		o.Relay.Remove(*order.Remove, order.Call, order.Epoch)
	case order.Ask != nil:
		o.Relay.Ask(*order.Ask)
	case order.Install != nil:
		err := o.Relay.Install(*order.Install)
		if errors.Is(err, media.ErrFull) { // The owner asks again, and the end keeps its anchor.
			o.OnFull(order.IP, err)
		} else if order.Ticket != 0 && !errors.Is(err, media.ErrStale) {
			o.confirm(order, err)
		}
	case order.Allocate != nil:
		anchor, err := o.allocateOnce(order)
		o.answer(order, anchor, err)
	case order.Stay > 0:
		o.Mover.stay(order.IP, order.Stay)
	case order.Delivered && o.Addresses.Undelivered != nil:
		o.answerOnceDelivered(order)
	case order.Flush:
		o.answer(order, netip.AddrPort{}, nil)
	}
}

// accepts is the fence between servers: the one place where an order's incarnation and epoch are checked.
func (o *Orders) accepts(order peer.ToHolder) bool {
	switch {
	case o.View.Fenced(order.Owner):
		part.StaleRefused.WithLabelValues("fenced").Inc()
		return false
	case order.Call == "" || order.Epoch == ident.MaxEpoch && order.Remove != nil: // No call, or one that is gone.
		return true
	case order.Epoch < o.Routes.Epoch(order.Call) && order.Remove == nil: // The relay checks a removal against the anchor's own epoch.
		part.StaleRefused.WithLabelValues("epoch").Inc()
		return false
	}
	if order.Epoch > 0 {
		o.Routes.Learn(order.Call, order.Owner, order.Epoch)
	}
	return true
}

func (o *Orders) allocate(order peer.ToHolder) (anchor netip.AddrPort, err error) {
	err = media.ErrFull
	for _, ip := range o.Addresses.Usable(order.IP) {
		if o.Relay.FreePercent(ip) < int(order.Leaves) {
			continue
		}
		if anchor, err = o.Relay.Allocate(ip, order.Call); err == nil {
			break
		}
	}
	return anchor, err
}

// confirm answers an Install. The answer to one that stops audio lets a hold be confirmed, so it waits until the address's last
// holder has stopped too.
func (o *Orders) confirm(order peer.ToHolder, err error) {
	spec, wait := order.Install, media.PermitTime(o.RoundTrip)
	overlaps := o.View.Addresses[order.IP].Planned && o.Now().Sub(o.Addresses.InheritedAt(order.IP)) < media.YieldTime
	if wait > 0 && overlaps && (spec.Breaks() != 0 || spec.Holds || spec.Track.Paused) {
		later := peer.ToHolder{Call: order.Call, Owner: order.Owner, Ticket: order.Ticket}
		o.Loop.After(wait, func() { o.answer(later, spec.Anchor, err) })
	} else {
		o.answer(order, spec.Anchor, err)
	}
}

func (o *Orders) answer(order peer.ToHolder, anchor netip.AddrPort, err error) {
	answer := peer.Answer{Ticket: order.Ticket, Anchor: anchor}
	if err != nil {
		answer.Refusal = err.Error()
	}
	o.Tell(order.Owner, peer.ToOwner{Call: order.Call, Answer: &answer})
}

// noteSent reads only the start line, so any final response counts. That at worst ends a wait early.
func (o *Orders) noteSent(packet sip.Packet) {
	id := callOf(&packet).id
	if isInvite(packet) {
		o.OnInvite(id, packet.Flow)
		o.Mover.NoteInvite(id, packet.Flow, true)
	} else if status, ok := bytes.CutPrefix(packet.Data, []byte("SIP/2.0 ")); ok && !bytes.HasPrefix(status, []byte("1")) {
		o.Mover.NoteInvite(id, packet.Flow, false)
		o.Mover.noteOffer(&packet)
	}
}

func isInvite(packet sip.Packet) bool { return bytes.HasPrefix(packet.Data, []byte("INVITE ")) }
