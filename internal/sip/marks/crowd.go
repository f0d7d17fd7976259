package marks

import (
	"slices"
	"time"

	"stayline/internal/cluster"
)

// Each new backup costs a handshake and a write, and in a large cluster every address may want one at the same moment.

const (
	// Once more than manyRests have lately failed, they are tried one at a time, and commonRest apart while a backup works.
	manyRests, commonRest = 2 * backups, 2 * time.Second
	// Among more than manyServers, backups that work are changed only once none has become steady for arrivalTime.
	manyServers, arrivalTime = 24, 3 * time.Second
)

// holdsBack reports whether another handshake must wait. When many servers have failed, all are probably short of
// processor time, and a large cluster never runs out of others to try.
func (a *appointer) holdsBack() bool {
	works := func(l *link) bool { return a.failing[l].IsZero() }
	return len(a.rests) > manyRests && a.exposedAt.IsZero() &&
		(len(a.next) > 0 || slices.ContainsFunc(a.named, works) && time.Since(a.failedAt) < commonRest)
}

// arrivals follows the number of steady servers.
type arrivals struct {
	steady    int
	arrivedAt time.Time
}

func (a *arrivals) noteArrivals(view *cluster.View) {
	before := a.steady
	a.steady = 0
	for _, server := range view.Servers {
		if !server.Fenced && server.Standing == cluster.Steady {
			a.steady++
		}
	}
	if a.steady > before || a.steady == 0 {
		a.arrivedAt = time.Now()
	}
}

// awaitsArrivals reports whether the named backups will do while servers arrive, each of which may be a better choice.
func (a *appointer) awaitsArrivals(view *cluster.View) bool {
	unfit := func(l *link) bool { return !a.failing[l].IsZero() || !stays(view.Servers[l.id.Backup]) }
	return len(view.Servers) > manyServers && time.Since(a.arrivedAt) < arrivalTime &&
		len(a.named) == backups && a.exposedAt.IsZero() && !slices.ContainsFunc(a.named, unfit)
}
