package owner

import (
	"slices"

	"stayline/internal/base/ident"
	"stayline/internal/call"
)

// HangingUp reports whether the server runs a call and, if so, whether a hang-up that it was given may not be stored yet.
func (o *Owner) HangingUp(id ident.CallID) (runs, unsaved bool) {
	c := o.calls[id]
	return c != nil, c != nil && (c.busy || slices.ContainsFunc(c.queue, func(event call.Event) bool {
		_, hangsUp := event.(call.HangUp)
		return hangsUp
	}))
}
