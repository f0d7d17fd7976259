package admission

import (
	"cmp"
	"time"
)

const (
	// Set-ups that take slowSetUp for slowFor on end wait for the ledger, which all servers share. A stall passes sooner.
	slowSetUp, slowFor = 1200 * time.Millisecond, 3 * time.Second
	// However slow the ledger is, the cluster may have leastInCluster calls in set-up, and each server leastRation.
	leastInCluster, leastRation = 256, 4
	// rationedWait bounds a call's wait meanwhile, since its set-up needs the rest of its Patience.
	rationedWait = 250 * time.Millisecond
)

// ration bounds a window while the ledger is the cluster's limit. No window could: a server's own calls are too small a part of
// that queue. Each server cuts its ration by a quarter while set-ups are slow and else adds one, so the shares even out as TCP's do.
type ration struct {
	size                 int // 0 for no bound.
	servers              int
	slowSince, changedAt time.Time
}

func (r *ration) allows(inSetUp int) bool { return r.size == 0 || inSetUp < r.size }

// adjust takes the mean time of the set-ups that have just finished.
func (r *ration) adjust(now time.Time, mean time.Duration, inSetUp int) {
	felt := now.Sub(r.changedAt) >= mean // Those began after the last change.
	switch {
	case mean >= slowSetUp:
		if r.slowSince = cmp.Or(r.slowSince, now); felt && (r.size > 0 || now.Sub(r.slowSince) >= slowFor) {
			least := max(leastRation, leastInCluster/max(r.servers, 1))
			r.size, r.changedAt = max(least, min(cmp.Or(r.size, inSetUp), inSetUp)*3/4), now
		}
		return
	case r.size == 0:
	case mean < slowSetUp/3:
		r.size += 1 + r.size/10
	case felt:
		r.size, r.changedAt = r.size+1, now
	}
	if r.slowSince = (time.Time{}); r.size > mostSize {
		r.size = 0
	}
}
