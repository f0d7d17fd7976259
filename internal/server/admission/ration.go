package admission

import (
	"cmp"
	"time"
)

const (
	// A ration begins once the cluster is farBehind, and is cut for as long as it is over littleBehind.
	farBehind, littleBehind = 500 * time.Millisecond, 200 * time.Millisecond
	// However slow the ledger is, the cluster may have leastInCluster calls in set-up, and each server leastRation.
	leastInCluster, leastRation = 256, 4
	// rationedWait bounds a call's wait meanwhile, since its set-up needs the rest of its Patience.
	rationedWait = 250 * time.Millisecond
	// A ration grows quickly once the cluster has kept up for so many set-ups in a row, and for calmTime.
	calmSetUps = 4
	// Set-ups of over slowSetUp show a queue once they have grown for queuedFor on end. A stall passes sooner.
	slowSetUp, queuedFor = 1200 * time.Millisecond, time.Second
)

// ration bounds a window while something that all servers share is the cluster's limit. No window could: a server's own calls
// are too small a part of that queue. Once for each set-up's time, a server cuts its ration if the queue is long and else adds
// one, so the shares even out as TCP's do.
type ration struct {
	size    int // 0 for no bound.
	servers int
	// behind is the ledger's queue, of which its leader tells at once. Any other shows only in slowness, and seconds later.
	behind              time.Duration
	slowness            slowness
	setUp               time.Duration // The mean time of the last that finished.
	behindAt, changedAt time.Time
}

func (r *ration) allows(inSetUp int) bool { return r.size == 0 || inSetUp < r.size }

// adjust takes the mean time of the set-ups that have just finished, or 0 if none has.
func (r *ration) adjust(now time.Time, mean time.Duration, inSetUp int) {
	behind := r.behind
	if mean > 0 {
		r.setUp, behind = mean, max(behind, r.slowness.queue(now, mean))
	}
	felt := now.Sub(r.changedAt) >= r.setUp // Those began after the last change.
	switch {
	case r.size == 0 && behind < farBehind:
	case behind > littleBehind:
		if r.behindAt = now; felt || r.size == 0 {
			kept := min(1-behind.Seconds()/max(r.setUp, 2*r.behind).Seconds(), 0.85) // Set-ups are yet to show what the leader says.
			least := max(leastRation, leastInCluster/max(r.servers, 1))
			r.size, r.changedAt = max(least, int(float64(min(cmp.Or(r.size, inSetUp), inSetUp))*kept)), now
		}
	case mean == 0:
	case !r.slowness.queued && now.Sub(r.behindAt) > max(calmSetUps*r.setUp, calmTime):
		if r.size += 1 + r.size/10; r.size > mostSize {
			r.size = 0
		}
	case felt:
		r.size, r.changedAt = r.size+1, now
	}
}

// slowness follows the slow set-ups since the last that were not or, once they have queued, since the last quick ones.
type slowness struct {
	quickest   time.Duration
	grownSince time.Time
	queued     bool
}

// queue returns how long slow set-ups wait behind others. Slow disks alone keep them as slow as they began, and no ration would help.
func (s *slowness) queue(now time.Time, mean time.Duration) time.Duration {
	if mean < slowSetUp/3 || mean < slowSetUp && !s.queued {
		*s = slowness{}
		return 0
	}
	s.quickest = max(min(cmp.Or(s.quickest, mean), mean, longestWait), slowSetUp)
	if mean < min(max(2*slowSetUp, s.quickest*3/2), Patience*7/8) {
		s.grownSince = time.Time{}
	} else if s.grownSince = cmp.Or(s.grownSince, now); now.Sub(s.grownSince) >= queuedFor {
		s.queued = true
	}
	if !s.queued {
		return 0
	}
	return mean - s.quickest
}
