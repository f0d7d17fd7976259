package router

import (
	"hash/maphash"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/server/part"
)

// RouteLifetime is how often ForgetIdle must be called.
const RouteLifetime = time.Minute

// Routes remembers who owns calls. It is a cache of the store, and may be stale.
type Routes struct {
	*part.Env
	// young has the routes that were used since the last ForgetIdle, and old those of the time before. A busy server has
	// a million, so they hold no pointer for the collector, and are forgotten without a look at each.
	young, old map[routeKey]route
}

// routeKey is a digest of a call's id.
type routeKey [2]uint64

var routeSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func keyOf(id ident.CallID) routeKey {
	return routeKey{maphash.String(routeSeeds[0], string(id)), maphash.String(routeSeeds[1], string(id))}
}

type route struct {
	owner ident.Incarnation
	epoch ident.Epoch // 0 for a call that was placed there and may not be admitted yet.
	// passed is the count with which such a call was sent there. refused says that this server has given it 503.
	passed  uint8
	refused bool
	// heardAt is when an order for the call last came from its owner, in Unix nanoseconds; 0 for never.
	heardAt int64
}

// NewRoutes returns Routes that know no call.
func NewRoutes(env *part.Env) *Routes { return &Routes{Env: env, young: map[routeKey]route{}} }

// find returns the zero route for a call that is not known.
func (r *Routes) find(id ident.CallID) (known route, young bool) {
	key := keyOf(id)
	if known, young = r.young[key]; young {
		return known, true
	}
	return r.old[key], false
}

func (r *Routes) knows(id ident.CallID) bool {
	known, _ := r.find(id)
	return known != route{}
}

// Owner returns the other live server that was last known to own the call.
func (r *Routes) Owner(id ident.CallID) (ident.Incarnation, bool) {
	known, young := r.find(id)
	if known == (route{}) || known.owner == r.Self || !r.View.Live(known.owner) {
		return 0, false
	}
	if !young {
		r.young[keyOf(id)] = known
	}
	return known.owner, true
}

// Epoch returns the call's newest known epoch, or 0 if it is not known to be admitted.
func (r *Routes) Epoch(id ident.CallID) ident.Epoch {
	known, _ := r.find(id)
	return known.epoch
}

// Learn notes a call's owner, unless a newer one is known.
func (r *Routes) Learn(id ident.CallID, owner ident.Incarnation, epoch ident.Epoch) {
	known, _ := r.find(id)
	if known == (route{}) || epoch > known.epoch {
		known = route{owner: owner, epoch: epoch}
	}
	known.heardAt = r.Now().UnixNano()
	r.young[keyOf(id)] = known
}

func (r *Routes) heardSince(id ident.CallID, at time.Time) bool {
	known, _ := r.find(id)
	return known.heardAt != 0 && known.heardAt > at.UnixNano()
}

// Place notes which server is to decide on a call that is not yet admitted, and how often the call has been passed on.
func (r *Routes) Place(id ident.CallID, at ident.Incarnation, passed uint8) {
	if r.Epoch(id) == 0 && !r.Refused(id) {
		r.young[keyOf(id)] = route{owner: at, passed: passed}
	}
}

// Placement returns what Place has noted, or 0 if there is nothing or the call has been admitted since.
func (r *Routes) Placement(id ident.CallID) (at ident.Incarnation, passed uint8) {
	if known, _ := r.find(id); known.epoch == 0 {
		return known.owner, known.passed
	}
	return 0, 0
}

// Refuse notes that this server has decided against a call.
func (r *Routes) Refuse(id ident.CallID) {
	if r.Epoch(id) == 0 {
		r.young[keyOf(id)] = route{owner: r.Self, refused: true}
	}
}

// Refused reports whether it has.
func (r *Routes) Refused(id ident.CallID) bool {
	known, _ := r.find(id)
	return known.refused
}

// ForgetIdle forgets the routes that were not used since it was last called.
func (r *Routes) ForgetIdle() { r.old, r.young = r.young, map[routeKey]route{} }
