package takeover

import (
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster/lease"
	"stayline/internal/ledger"
)

const (
	// A report that has brought no fence in this time was of an earlier trouble, and does not date a takeover.
	reportLifetime = 3 * time.Second
	// About this many servers write the root store's fence at its first report, and all at the next. Each write that loses
	// passes through that log ahead of the addresses' moves.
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
	if t.ahead[inc] == nil { // It gave up its lease, and so was never suspected.
		t.listAhead(inc)
	}
	t.fenceLedger(inc)
	t.fenceRoot(inc)
}

func (t *Takeover) stepIn(inc ident.Incarnation) {
	if r, reported := t.reported[inc]; reported {
		r.standsBy = false
		t.reported[inc] = r
		t.fenceRoot(inc)
	}
}

// fenceRoot acts on a fresh report.
func (t *Takeover) fenceRoot(inc ident.Incarnation) {
	if r := t.reported[inc]; t.View.Live(inc) && !r.standsBy && t.Now().Sub(r.last) <= t.Lease {
		t.do.FenceRoot(t.View.Servers[inc])
	}
}

// fenceLedger is done by every survivor, since each needs the answer. If only this fence is ever written, the server
// finds its heartbeat refused and gives up its lease. If only the root's is, the survivors write this one when they see it.
func (t *Takeover) fenceLedger(inc ident.Incarnation) {
	if _, asked := t.final[inc]; asked {
		return
	}
	t.final[inc] = nil
	t.do.FenceLedger(inc, func(final ledger.Fenced, err error) {
		if _, listed := t.View.Servers[inc]; err != nil || !listed {
			delete(t.final, inc)
			return
		}
		t.final[inc] = &final
		if ahead := t.ahead[inc]; ahead != nil && ahead.found != nil && ahead.found.LastChange != final.LastChange {
			t.listAhead(inc) // While the grantors are not yet quiet.
		}
		t.Reconcile()
	})
}
