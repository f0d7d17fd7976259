package edge

import (
	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/call/order"
)

// Place begins a call for the API, and reports false if this server would take no new call.
func (e *Edge) Place(id ident.CallID, given order.Order) bool {
	if e.Owner.Runs(id) {
		return true
	}
	if e.Owner.Calls() >= e.MaxCalls || e.Owner.Stalled() || e.Draining() {
		return false
	}
	e.Owner.Place(id, call.Placed{Order: given})
	return true
}
