// Package agree keeps the nodes' calendars together, whatever their machines' wall clocks say. A call's saved
// times and deadlines must mean the same to the server that takes it over.
//
// A node steps to the median of the members' calendars, and every node slews toward the median of their wall
// clocks. Only when no member has a calendar yet, as when all start at once, do the wall clocks set it.
package agree

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/base/clock"
	"stayline/internal/cluster"
	"stayline/internal/store/probe"
)

const (
	compareEvery = 10 * time.Second
	// patience allows for a TLS handshake with a distant member.
	patience = time.Second
	// tolerance is the difference from the members that is left to slewing.
	tolerance = 50 * time.Millisecond
)

var wallOffset = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "stayline_wall_clock_offset_seconds", Help: "How far this machine's wall clock is ahead of the cluster's time.",
})

// reading is a member's two clocks. Calendar is zero until it has agreed with the others.
type reading struct {
	Wall     time.Time `cbor:"1,keyasint"`
	Calendar time.Time `cbor:"2,keyasint,omitzero"`
}

const askTime probe.Method[struct{}, reading] = "/time"

// Keeper keeps one node's calendar.
type Keeper struct {
	Calendar *clock.Calendar
	Wall     func() time.Time
	Probe    *probe.Client
	Members  func() []cluster.Member
	Log      *slog.Logger

	agreed atomic.Bool
}

// Agreed reports whether the calendar has been set by the cluster's.
func (k *Keeper) Agreed() bool { return k.agreed.Load() }

// Serve makes a member's probe port tell the time.
func (k *Keeper) Serve(mux *http.ServeMux) {
	askTime.Serve(mux, func(context.Context, struct{}) (own reading, _ error) {
		if own.Wall = k.Wall(); k.Agreed() {
			own.Calendar = k.Calendar.Now()
		}
		return own, nil
	})
}

// Run compares the calendar with the members' until ctx ends, and calls first after the first comparison. That
// can fail while members run a build that does not tell the time, so the caller then goes on by its own.
func (k *Keeper) Run(ctx context.Context, first func()) {
	k.compare(ctx)
	first()
	for {
		wait := patience
		if k.Agreed() {
			wait = compareEvery
		}
		if !clock.Pause(ctx, wait) {
			return
		}
		k.compare(ctx)
	}
}

func (k *Keeper) compare(ctx context.Context) {
	members, asked := k.Members(), k.Calendar.Now()
	// ahead is the least by which a reading must be ahead of the calendar, or behind it. So a delay moves nothing.
	ahead := func(read time.Time) time.Duration {
		return max(0, read.Sub(k.Calendar.Now())) + min(0, read.Sub(asked))
	}
	var calendars, walls []time.Duration
	for _, answer := range askTime.Each(ctx, k.Probe, members, patience, struct{}{}) {
		walls = append(walls, ahead(answer.Wall))
		if !answer.Calendar.IsZero() {
			if calendars = append(calendars, ahead(answer.Calendar)); !k.Agreed() {
				break // A starting node need not wait for a dead member.
			}
		}
	}
	majority := len(walls) > len(members)/2
	if len(calendars) == 0 && majority {
		calendars = walls
	}
	if len(calendars) == 0 || k.Agreed() && !majority {
		return
	}

	var step, slew time.Duration
	if apart := median(calendars); apart.Abs() > tolerance {
		step = apart
		k.Log.Warn("this node's time differed from the cluster's, and now follows it", "moved_by", step)
	}
	if majority {
		slew = median(walls) - step
	}
	k.Calendar.Correct(step, slew)
	k.agreed.Store(true)
	wallOffset.Set(k.Wall().Sub(k.Calendar.Now()).Seconds())
}

// median takes the earlier of two in the middle, so that all choose alike and no record expires too soon.
func median(offsets []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(offsets))[(len(offsets)-1)/2]
}
