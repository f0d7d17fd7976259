package owner

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/call"
)

// placedPatience is how long the API waits for a call that it has placed.
const placedPatience = 10 * time.Second

// Place begins a call that no end has asked for. If the store does not admit it in time, nobody is rung.
func (o *Owner) Place(id ident.CallID, first call.Event) {
	exact := locating{exact: true} // It has no INVITE from which to begin again.
	o.run(o.create(&hosted{id: id, locating: exact}, first, o.Now().Add(placedPatience)))
}
