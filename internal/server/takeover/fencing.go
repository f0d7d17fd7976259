package takeover

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
	"stayline/internal/ledger"
)

const (
	// A report that has brought no fence in this time was of an earlier trouble, and does not date a takeover.
	reportLifetime = 3 * time.Second
	// About this many servers write the root store's fence at its first report, and all at the next. Each write that loses
	// passes through that log ahead of the addresses' moves.
	firstFencers = 12
	// So many servers in each site write all the fences of a large loss, together and by one plan. The rest join in after
	// the time of a write. Copies from all would fill a new leader's links, on which TCP has yet to gather speed.
	siteFencers = 3
)

type report struct {
	at      time.Time // When it first came.
	unheard time.Duration
	asked   bool
}

// Reported says that a majority of grantors report the incarnation. They repeat it until it is fenced.
func (t *Takeover) Reported(verdict lease.Verdict) {
	inc := verdict.Incarnation
	if inc == t.Self || !t.View.Live(inc) {
		return
	}
	first := t.Now().Sub(t.reported[inc].at) > reportLifetime
	if first {
		t.reported[inc] = report{t.Now(), verdict.Unheard, verdict.Asked}
	}
	t.suspected[inc] = t.Now() // One that gave up its lease never was.
	if t.ahead[inc] == nil || first && t.outgrown(inc) {
		t.listAhead(inc)
	}
	if t.writesFence(inc, first) {
		t.do.FenceRoot(t.fenceOf(inc))
	}
	t.fenceLedger(inc)
}

// writesFence reports whether this server is among those that fence another in the root store at this report.
func (t *Takeover) writesFence(inc ident.Incarnation, first bool) bool {
	suspects := t.suspects()
	if len(suspects) <= fewLost {
		return !first || len(t.View.Servers) <= firstFencers || t.Rand.IntN(len(t.View.Servers)) < firstFencers
	}
	older := 0
	for _, other := range t.View.Servers {
		if other.Incarnation < t.Self && other.Sound() && other.Place.Site == t.View.Servers[t.Self].Place.Site && !slices.Contains(suspects, other.Incarnation) {
			older++
		}
	}
	return older < siteFencers || t.Now().Sub(t.reported[inc].at) > t.QuickWrite()
}

// IsReported reports whether the grantors have lately said that a server's lease has run out.
func (t *Takeover) IsReported(inc ident.Incarnation) bool {
	return t.Now().Sub(t.reported[inc].at) < reportLifetime && !t.reported[inc].asked
}

// fenceOf returns the server's entry as its fence is to leave it.
func (t *Takeover) fenceOf(inc ident.Incarnation) cluster.Server {
	server := t.View.Servers[inc]
	if report := t.reported[inc]; report.unheard > 0 {
		server.HeardAt = report.at.Add(-report.unheard)
	}
	server.Heirs, server.Asked = t.withLoans(inc, t.Plan.Without(t.suspects()...).Heirs(inc)), t.reported[inc].asked
	return server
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
