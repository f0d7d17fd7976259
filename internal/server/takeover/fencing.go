package takeover

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
)

const (
	// A report that has brought no fence in this time was of an earlier trouble, and does not date a takeover.
	reportLifetime = 3 * time.Second
	// About this many servers write a fence at its first report, and all at the next. Each write that loses
	// passes through the store's log ahead of the claims.
	firstFencers = 12
)

type report struct {
	at, last time.Time // When it first came, and most recently.
	unheard  time.Duration
	standsBy bool // It leaves the fence to others for now.
}

// Reported says that a majority of grantors report the incarnation. They repeat it until it is fenced.
func (t *Takeover) Reported(verdict lease.Verdict) {
	inc := verdict.Incarnation
	if inc == t.Self || !t.View.Live(inc) {
		return
	}
	r := t.reported[inc]
	first := t.Now().Sub(r.at) > reportLifetime
	if r.last = t.Now(); first {
		r.at, r.unheard = r.last, verdict.Unheard
	}
	r.standsBy = first && len(t.View.Servers) > firstFencers && t.Rand.IntN(len(t.View.Servers)) >= firstFencers
	if first && !r.standsBy && t.Plan.Without(inc).AmongFewHeirs(t.Self) {
		// Its address's write would wait behind a fence that loses. The others may be lost too, so it is not for long.
		r.standsBy = true
		t.Loop.After(t.Lease/4, func() { t.stepIn(inc) })
	}
	t.reported[inc] = r
	// A fence without the list would spoil the others' lists too. They are about to come, since both need the same store.
	if !first || !t.listingAhead(inc) {
		t.fence(inc)
	}
}

func (t *Takeover) stepIn(inc ident.Incarnation) {
	if r, reported := t.reported[inc]; reported {
		r.standsBy = false
		if t.reported[inc] = r; !t.listingAhead(inc) {
			t.fence(inc)
		}
	}
}

// fence acts on a fresh report. If the incarnation has written nothing since its calls were listed, the fence says so.
func (t *Takeover) fence(inc ident.Incarnation) {
	if r := t.reported[inc]; !t.View.Live(inc) || r.standsBy || t.Now().Sub(r.last) > t.Lease {
		return
	}
	server := t.View.Servers[inc]
	if server.LastWrite = t.ahead[inc].lastWrite(); server.LastWrite == 0 {
		t.do.Fence(server)
		return
	}
	t.do.FenceUnchanged(server, func() {
		delete(t.ahead, inc)
		t.fence(inc)
	})
}
