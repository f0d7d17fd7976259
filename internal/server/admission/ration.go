package admission

import (
	"cmp"
	"time"
)

const (
	// A ration aims at set-ups of slowSetUp. It begins once they have queued for queuedFor on end. A stall passes sooner.
	slowSetUp, queuedFor = 1200 * time.Millisecond, time.Second
	// However slow the ledger is, the cluster may have leastInCluster calls in set-up, and each server leastRation.
	leastInCluster, leastRation = 256, 4
	// rationedWait bounds a call's wait meanwhile, since its set-up needs the rest of its Patience.
	rationedWait = 250 * time.Millisecond
)

// ration bounds a window while the ledger is the cluster's limit. No window could: a server's own calls are too small a part of
// that queue. Each server cuts its ration by a quarter or more while set-ups are slow and else adds one, so the shares even out as TCP's do.
type ration struct {
	size                   int // 0 for no bound.
	servers                int
	quickest               time.Duration // Of the slow set-ups since the last that were not.
	queuedSince, changedAt time.Time
}

func (r *ration) allows(inSetUp int) bool { return r.size == 0 || inSetUp < r.size }

// adjust takes the mean time of the set-ups that have just finished.
func (r *ration) adjust(now time.Time, mean time.Duration, inSetUp int) {
	felt := now.Sub(r.changedAt) >= mean // Those began after the last change.
	switch {
	case mean >= slowSetUp:
		if queued := r.queued(now, mean); felt && (r.size > 0 || queued) {
			least := max(leastRation, leastInCluster/max(r.servers, 1))
			r.size, r.changedAt = max(least, min(cmp.Or(r.size, inSetUp), inSetUp)*int(min(slowSetUp, mean*3/4))/int(mean)), now
		}
		return
	case r.size == 0:
	case mean < slowSetUp/3:
		r.size += 1 + r.size/10
	case felt:
		r.size, r.changedAt = r.size+1, now
	}
	if r.quickest, r.queuedSince = 0, (time.Time{}); r.size > mostSize {
		r.size = 0
	}
}

// queued reports whether slow set-ups wait behind others. Slow disks alone keep them as slow as they began, and no ration would help.
func (r *ration) queued(now time.Time, mean time.Duration) bool {
	r.quickest = min(cmp.Or(r.quickest, mean), mean)
	if mean < min(max(2*slowSetUp, r.quickest*3/2), Patience*7/8) {
		r.queuedSince = time.Time{}
		return false
	}
	r.queuedSince = cmp.Or(r.queuedSince, now)
	return now.Sub(r.queuedSince) >= queuedFor
}
