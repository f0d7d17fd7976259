package relay

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/media"
)

const (
	napTime = 100 * time.Millisecond
	// The server is judged by spans of at least spanTime. A freeze, however long, is one.
	spanTime = 500 * time.Millisecond
	// It is starved after starvedSpans bad spans in a row, and until fedSpans others have followed.
	starvedSpans, fedSpans = 3, 2
	// It is swamped after swampingSpans in a row in which it dropped audio. Refusals ease it only as fast as calls end,
	// so they cannot help through a shorter shortage, and no end's timer runs out in one.
	swampingSpans = 10
	// A lane is behind once it has not been empty for behindAfter.
	behindAfter = 2 * idleWait
	// In a bad span, the lanes were behind for behindShare of the time or an ordinary thread woke starvedBy late.
	// A quarter of either is enough to doubt what the server measures.
	behindShare = 0.2
	starvedBy   = 60 * time.Millisecond
	// A process that gets ownLoad of a core or more is late through its own work. Its heir would fare no better.
	ownLoad = 0.5
	// A server with fewer than loadedAnchors spends next to nothing on calls. It is late because its machine stalls, and
	// would gain nothing by refusing more.
	loadedAnchors = 100
	// The scheduler wakes an idle process promptly however busy its core is. So a server that waits for work does
	// trialWork in each span. It is starved if that takes trialTime, or asideTrialTime once it has been set aside.
	trialWork, trialTime, asideTrialTime = 10 * time.Millisecond, 300 * time.Millisecond, 100 * time.Millisecond
)

// starvation is whether the server lacks processor time, and whether other programs are to blame.
type starvation struct {
	behind                         atomic.Int64 // The time that lanes have been behind in this span, summed.
	late, starved, swamped, loaded atomic.Bool
	// When the first thread began its last pass, and when a lane was last read too late for its packets, by Relay.now.
	readAt, missedAt         atomic.Int64
	swampedSpans, easedSpans int // In a row.
	badSpans                 int // In a row.
	goodSpans                int // In a row, and the same for calmSpans.
	calmSpans                int
}

// lateness is what was measured over one span.
type lateness struct {
	behind      float64       // The share of the time.
	overslept   time.Duration // On average.
	cores       float64       // Used by the whole process.
	loaded      bool
	missed      bool // Some packets were read too late to be relayed.
	failedTrial bool
}

// misses reports whether a loaded relay may have missed all the packets of an end that seems to have stopped.
func (s *starvation) misses(now time.Duration) bool {
	return s.loaded.Load() && (now-time.Duration(s.readAt.Load()) > staleAfter || now-time.Duration(s.missedAt.Load()) < media.StoppedAfter)
}

func (s *starvation) judge(l lateness) {
	count := func(spans *int, holds bool) int {
		if *spans++; !holds {
			*spans = 0
		}
		return *spans
	}
	over := max(l.behind/behindShare, float64(l.overslept)/float64(starvedBy))
	bad := l.failedTrial || over >= 1 && l.cores < ownLoad
	s.loaded.Store(l.loaded)
	s.late.Store(count(&s.calmSpans, over < 0.25) < starvedSpans)
	if count(&s.badSpans, bad) >= starvedSpans || l.failedTrial {
		s.starved.Store(true)
	}
	if count(&s.goodSpans, !bad) >= fedSpans {
		s.starved.Store(false)
	}
	if count(&s.swampedSpans, l.loaded && l.missed && over >= 1) >= swampingSpans {
		s.swamped.Store(true)
	}
	if count(&s.easedSpans, !l.loaded || !l.missed || over < 0.5) >= fedSpans {
		s.swamped.Store(false)
	}
}

// watchCores measures on an ordinary goroutine, which is late even where there is no audio to be.
func (r *Relay) watchCores(ctx context.Context) {
	for ctx.Err() == nil {
		began, used, naps := r.now(), cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), time.Duration(0)
		for ; r.now()-began < spanTime && ctx.Err() == nil; naps++ {
			clock.Pause(ctx, napTime)
		}
		took := r.now() - began
		measured := lateness{
			loaded: r.loaded(), missed: time.Duration(r.hunger.missedAt.Load()) > began,
			behind:    float64(r.hunger.behind.Swap(0)) / float64(took) / float64(len(r.crew.lanes)),
			overslept: took/max(1, naps) - napTime, cores: float64(cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-used) / float64(took),
		}
		routes := r.routes.Load()
		if limit, due := trialLimit(routes.view, routes.self); due {
			measured.failedTrial = !tryWork(limit)
		}
		r.hunger.judge(measured)
	}
}

func (r *Relay) loaded() bool {
	count := 0
	for range r.anchors.All() {
		if count++; count == loadedAnchors {
			return true
		}
	}
	return false
}

// trialLimit reports whether a server waits for work, and how long its trial may then take.
func trialLimit(view *cluster.View, inc ident.Incarnation) (limit time.Duration, due bool) {
	server := view.Servers[inc]
	if server.Standing == cluster.Limping {
		return asideTrialTime, true
	}
	if !view.Live(inc) || server.Standing == cluster.Steady {
		return 0, false
	}
	return trialTime, !slices.ContainsFunc(view.SortedAddresses(), func(a cluster.Address) bool { return a.Holder == inc })
}

// tryWork reports whether a thread gets trialWork of a core within the limit.
func tryWork(limit time.Duration) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, enough := time.Now(), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)+trialWork
	for cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) < enough && time.Since(began) < limit {
		continue
	}
	return time.Since(began) < limit
}

func cpuTime(clockID int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clockID, &used) // Every kernel has both.
	return time.Duration(used.Nano())
}
