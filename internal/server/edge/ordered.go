package edge

import (
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
)

// Place is Begin for an order from the API.
func (e *Edge) Place(id ident.CallID, given order.Order) bool {
	return e.Begin(id, call.Placed{Order: given})
}

// Begin starts a call that no end has dialled, and reports false if this server would take no new call.
func (e *Edge) Begin(id ident.CallID, first call.Event) bool {
	if e.Owner.Runs(id) {
		return true
	}
	if e.isFullFor(tenantOf(first)) || e.Owner.Stalled() || e.Draining() || e.Outages.Suspended() {
		return false
	}
	e.Owner.Place(id, first)
	return true
}

func tenantOf(first call.Event) string {
	if back, is := first.(call.CallingBack); is {
		owner, _ := back.Hint.Ticket.Queue()
		return owner.Name
	}
	placed, _ := first.(call.Placed)
	return placed.Order.Tenant
}
