package holder

import (
	"net/netip"
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/peer"
)

// Undelivered calls done, on any goroutine, with those of the calls of which an address's connections hold messages that the
// end may lack. It never does if it cannot tell. If the questions are urgent, it soon resets a connection that keeps doing so.
// The transport implements it.
type Undelivered func(ip netip.Addr, of []ident.CallID, urgent bool, done func(calls map[ident.CallID]bool))

// AnswerDelivery says which of a lost owner's calls have nothing left in the connections of an address. That is final
// only at the address's holder, and once it refuses the owner's orders, so there is no answer before.
func (a *Addresses) AnswerDelivery(question peer.Delivery, answer func(peer.Delivery)) {
	if !a.Holds(question.IP) || !a.View.Fenced(question.Lost) {
		return
	}
	a.Undelivered(question.IP, question.Calls, true, func(calls map[ident.CallID]bool) {
		question.Calls = slices.DeleteFunc(question.Calls, func(id ident.CallID) bool { return calls[id] })
		a.Loop.Hurry(func() { answer(question) })
	})
}

// answerOnceDelivered is AnswerDelivery for an owner that lives, and whose question has followed its messages. It runs the call
// meanwhile, so only a connection that is about to close with its address is reset for it.
func (o *Orders) answerOnceDelivered(order peer.ToHolder) {
	o.Addresses.Undelivered(order.IP, []ident.CallID{order.Call}, o.View.Leaving(order.IP), func(calls map[ident.CallID]bool) {
		if !calls[order.Call] {
			o.Loop.Post(func() { o.answer(order, netip.AddrPort{}, nil) })
		}
	})
}
