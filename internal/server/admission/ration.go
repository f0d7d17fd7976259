package admission

import (
	"cmp"
	"time"
)

const (
	// A ration begins once the ledger is farBehind, and is cut for as long as it is over littleBehind.
	farBehind, littleBehind = 500 * time.Millisecond, 200 * time.Millisecond
	// A server takes what its set-ups need beyond lateSetUp for a queue too, wherever that is, since they would soon be given up.
	lateSetUp = Patience - time.Second
	// However slow the ledger is, the cluster may have leastInCluster calls in set-up, and each server leastRation.
	leastInCluster, leastRation = 256, 4
	// rationedWait bounds a call's wait meanwhile, since its set-up needs the rest of its Patience.
	rationedWait = 250 * time.Millisecond
	// A ration grows quickly once the ledger has kept up for so many set-ups in a row, and for calmTime.
	calmSetUps = 4
)

// ration bounds a window while the ledger is the cluster's limit. No window could: a server's own calls are too small a part of
// that queue, and a slow set-up does not tell a queue from slow disks. So the ledger's leader says how far behind it is. Once for
// each set-up's time, a server then cuts its ration or else adds one, and the shares even out as TCP's do.
type ration struct {
	size                int // 0 for no bound.
	servers             int
	behind              time.Duration
	setUp               time.Duration // The mean time of the last that finished.
	lateSince, lateAt   time.Time     // When the first and the last of a run of late ones finished.
	behindAt, changedAt time.Time
}

func (r *ration) allows(inSetUp int) bool { return r.size == 0 || inSetUp < r.size }

// adjust takes the mean time of the set-ups that have just finished, or 0 if none has.
func (r *ration) adjust(now time.Time, mean time.Duration, inSetUp int) {
	r.setUp = cmp.Or(mean, r.setUp)
	felt := now.Sub(r.changedAt) >= r.setUp // Those began after the last change.
	behind := max(r.behind, r.late(now, mean))
	switch {
	case r.size == 0 && behind < farBehind:
	case behind > littleBehind:
		if r.behindAt = now; felt || r.size == 0 {
			kept := min(max(1-behind.Seconds()/max(r.setUp, behind).Seconds(), 0.5), 0.85)
			least := max(leastRation, leastInCluster/max(r.servers, 1))
			r.size, r.changedAt = max(least, int(float64(min(cmp.Or(r.size, inSetUp), inSetUp))*kept)), now
		}
	case now.Sub(r.behindAt) > max(calmSetUps*r.setUp, calmTime):
		if r.size += 1 + r.size/10; r.size > mostSize {
			r.size = 0
		}
	case felt:
		r.size, r.changedAt = r.size+1, now
	}
}

// late counts no more than half of the time for which late set-ups have kept finishing, and so not those that a stall has held.
func (r *ration) late(now time.Time, mean time.Duration) time.Duration {
	if mean > lateSetUp {
		r.lateSince, r.lateAt = cmp.Or(r.lateSince, now), now
	} else if mean > 0 || now.Sub(r.lateAt) > Patience {
		r.lateSince, r.lateAt = time.Time{}, time.Time{}
	}
	return min(r.setUp-lateSetUp, r.lateAt.Sub(r.lateSince)/2)
}
