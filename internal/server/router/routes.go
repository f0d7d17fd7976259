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

// Place notes where a call that is not yet admitted has been sent.
func (r *Routes) Place(id ident.CallID, at ident.Incarnation) {
	r.routes[id] = &route{owner: at, used: true}
}

// ForgetIdle forgets the routes that were not used since it was last called.
func (r *Routes) ForgetIdle() {
	maps.DeleteFunc(r.routes, func(_ ident.CallID, known *route) bool {
		idle := !known.used
		known.used = false
		return idle
	})
}
