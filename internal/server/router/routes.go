package router

import (
	"maps"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/server/part"
)

// RouteLifetime is how often ForgetIdle must be called.
const RouteLifetime = time.Minute

// Routes remembers who owns calls. It is a cache of the store, and may be stale.
type Routes struct {
	*part.Env
	routes map[ident.CallID]*route
}

type route struct {
	owner ident.Incarnation
	epoch ident.Epoch // 0 for a call that was placed there and may not be admitted yet.
	used  bool
	// passed is the count with which such a call was sent there. refused says that this server has given it 503.
	passed  uint8
	refused bool
	// heardAt is when an order for the call last came from its owner.
	heardAt time.Time
}

// NewRoutes returns Routes that know no call.
func NewRoutes(env *part.Env) *Routes { return &Routes{Env: env, routes: map[ident.CallID]*route{}} }

// Owner returns the other live server that was last known to own the call.
func (r *Routes) Owner(id ident.CallID) (ident.Incarnation, bool) {
	known := r.routes[id]
	if known == nil || known.owner == r.Self || !r.View.Live(known.owner) {
		return 0, false
	}
	known.used = true
	return known.owner, true
}

// Epoch returns the call's newest known epoch, or 0 if it is not known to be admitted.
func (r *Routes) Epoch(id ident.CallID) ident.Epoch {
	if known := r.routes[id]; known != nil {
		return known.epoch
	}
	return 0
}

// Learn notes a call's owner, unless a newer one is known.
func (r *Routes) Learn(id ident.CallID, owner ident.Incarnation, epoch ident.Epoch) {
	if known := r.routes[id]; known != nil && epoch <= known.epoch {
		known.used, known.heardAt = true, r.Now()
		return
	}
	r.routes[id] = &route{owner: owner, epoch: epoch, used: true, heardAt: r.Now()}
}

func (r *Routes) heardSince(id ident.CallID, at time.Time) bool {
	known := r.routes[id]
	return known != nil && known.heardAt.After(at)
}

// Place notes which server is to decide on a call that is not yet admitted, and how often the call has been passed on.
func (r *Routes) Place(id ident.CallID, at ident.Incarnation, passed uint8) {
	if r.Epoch(id) == 0 && !r.Refused(id) {
		r.routes[id] = &route{owner: at, used: true, passed: passed}
	}
}

// Placement returns what Place has noted, or 0 if there is nothing or the call has been admitted since.
func (r *Routes) Placement(id ident.CallID) (at ident.Incarnation, passed uint8) {
	if known := r.routes[id]; known != nil && known.epoch == 0 {
		return known.owner, known.passed
	}
	return 0, 0
}

// Refuse notes that this server has decided against a call.
func (r *Routes) Refuse(id ident.CallID) {
	if r.Epoch(id) == 0 {
		r.routes[id] = &route{owner: r.Self, used: true, refused: true}
	}
}

// Refused reports whether it has.
func (r *Routes) Refused(id ident.CallID) bool { return r.routes[id] != nil && r.routes[id].refused }

// ForgetIdle forgets the routes that were not used since it was last called.
func (r *Routes) ForgetIdle() {
	maps.DeleteFunc(r.routes, func(_ ident.CallID, known *route) bool {
		idle := !known.used
		known.used = false
		return idle
	})
}
