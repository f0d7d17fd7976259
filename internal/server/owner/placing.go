package owner

import (
	"stayline/internal/base/ident"
	"stayline/internal/call"
)

// Place begins a call that no end has asked for. If the store does not admit it, it is forgotten.
func (o *Owner) Place(id ident.CallID, first call.Event) {
	c := o.host(&hosted{id: id, locating: locating{exact: true}}) // It has no INVITE from which to begin again.
	o.guard(c, call.New(id))
	o.feed(c, first)
}
