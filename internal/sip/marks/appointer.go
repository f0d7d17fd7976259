package marks

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

const (
	// reviewEvery is how soon the end of a rest is acted on.
	reviewEvery = 100 * time.Millisecond
	// A server that fails as a backup is not tried again for a rest, which doubles while it goes on failing.
	firstRest, lastRest = 200 * time.Millisecond, time.Minute
	// longestWait is for a failing backup that no other can replace. It outlasts the time in which the cluster
	// replaces a server whose links are bad.
	longestWait = 5 * time.Second
	// firstWait is how long after adoption phones wait for a tenure's first backup, if that keeps no earlier marks good.
	firstWait = 250 * time.Millisecond
	leasePoll = 2 * time.Millisecond
)

// appointer decides which servers are a tenure's backups, and has the store name them. It is one goroutine.
type appointer struct {
	placing
	tenure *Tenure
	cfg    Config
	// named are the links whose replicas the store names, and next those that are to join them.
	named, next []*link
	failing     map[*link]time.Time // Since when each named one has been late or broken.
	adoptedAt   time.Time           // Zero until the tenure has the marks of all that it inherits.
	entered     bool                // The store's entry is this tenure's, though it may name no backup.
	exposedAt   time.Time           // Since when no backup in another site has worked, though there could be one.
	failedAt    time.Time           // When a backup was last given a rest.
	arrivals                        // crowd.go
	serial      uint64
	rests       map[ident.Incarnation]rest
}

type rest struct {
	length time.Duration
	until  time.Time
}

func newAppointer(t *Tenure) *appointer {
	return &appointer{
		placing: placing{t.service.cfg.Self.Place, t.address}, tenure: t, cfg: t.service.cfg,
		failing: map[*link]time.Time{}, rests: map[ident.Incarnation]rest{},
	}
}

func (a *appointer) run(ctx context.Context) {
	unprotected.Inc()
	defer func() { unprotected.Sub(float64(count(len(a.named) == 0))) }()
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for adopted := a.tenure.adopted; ctx.Err() == nil; {
		view := a.tenure.service.latest.Load()
		entered := a.entered
		if a.review(ctx, view.View); a.entered != entered {
			continue
		}
		select {
		case <-ctx.Done():
		case <-review.C:
		case <-view.outdated:
		case <-a.tenure.linkChanged:
		case <-adopted:
			a.adoptedAt, adopted = time.Now(), nil
		}
	}
}

// review starts to fill the backups that are wanted, and has the store name those that are to be waited for.
func (a *appointer) review(ctx context.Context, view *cluster.View) {
	a.noteFailures(ctx, view)
	a.noteArrivals(view)
	wanted := a.choose(view)
	a.next = slices.DeleteFunc(a.next, func(l *link) bool {
		unwanted := !slices.Contains(wanted, l.id.Backup) || a.workingAmong(a.named, l.id.Backup) != nil
		if unwanted {
			l.dismiss()
		}
		return unwanted
	})
	for _, inc := range wanted {
		if a.working(inc) == nil && !a.holdsBack() && !a.awaitsArrivals(view) {
			a.serial++
			a.next = append(a.next, openLink(ctx, a.tenure, view.Servers[inc], a.serial))
		}
	}
	if a.adoptedAt.IsZero() { // A replica named now would lack connections that the last holder's have.
		return
	}
	kept := a.keep(view, wanted)
	same := len(kept) == len(a.named) && !slices.ContainsFunc(kept, func(l *link) bool { return !slices.Contains(a.named, l) })
	if !a.awaitsFar(view, kept) && (!same || !a.entered && !a.awaitsFirst(view)) {
		a.name(ctx, kept)
	}
}

// noteFailures gives a rest to each backup that has begun to fail, and drops it unless the store names it.
func (a *appointer) noteFailures(ctx context.Context, view *cluster.View) {
	maps.DeleteFunc(a.rests, func(_ ident.Incarnation, r rest) bool { return time.Since(r.until) > lastRest })
	for _, l := range slices.Concat(a.named, a.next) {
		if l.outworn = l.detoured.Load() && time.Since(l.opened) > detourTime || l.predatesOutage(); view.Fenced(l.id.Backup) {
			l.fail(errFenced)
		}
		switch {
		case !l.late.Load() && !l.broken():
			delete(a.failing, l)
		case slices.Contains(a.next, l):
			a.rest(ctx, l)
			l.fail(errSlow)
			a.tenure.leave(l)
			a.next = slices.DeleteFunc(a.next, func(other *link) bool { return other == l })
		case a.failing[l].IsZero():
			a.rest(ctx, l)
			a.failing[l] = time.Now()
		}
	}
}

// working returns a server's link that is neither failing nor outworn, if it has one.
func (a *appointer) working(inc ident.Incarnation) *link {
	return a.workingAmong(slices.Concat(a.named, a.next), inc)
}

func (a *appointer) workingAmong(links []*link, inc ident.Incarnation) *link {
	for _, l := range links {
		if l.id.Backup == inc && a.failing[l].IsZero() && !l.outworn {
			return l
		}
	}
	return nil
}

// keep returns the links that the store should name. A backup that is no longer wanted stays until its successor is full.
// Phones wait for failing ones while no other works: the fault may be this server's own link, and its heir will
// then need the marks.
func (a *appointer) keep(view *cluster.View, wanted []ident.Incarnation) (kept []*link) {
	for _, inc := range wanted {
		if l := a.working(inc); l != nil && l.filledAt.Load() != nil {
			kept = append(kept, l)
		}
	}
	for _, l := range a.named {
		if len(kept) < len(wanted) && a.failing[l].IsZero() && !slices.ContainsFunc(kept, func(k *link) bool { return k.id.Backup == l.id.Backup }) {
			kept = append(kept, l)
		}
	}
	if len(kept) > 0 {
		return kept
	}
	return slices.DeleteFunc(slices.Clone(a.named), func(l *link) bool {
		return view.Fenced(l.id.Backup) || !a.failing[l].IsZero() && time.Since(a.failing[l]) > longestWait
	})
}

// awaitsFirst reports whether phones should wait on for the tenure's first backup. A server that is slow to get one
// may be about to be replaced, and its heir will then need the marks that the store still names.
func (a *appointer) awaitsFirst(view *cluster.View) bool {
	for _, k := range a.tenure.inherited.Keepers {
		if view.Live(k.Incarnation) && k.Incarnation != a.cfg.Self.Incarnation {
			return time.Since(a.adoptedAt) < longestWait
		}
	}
	return len(a.next) > 0 && time.Since(a.adoptedAt) < firstWait
}

// awaitsFar reports whether the store must go on naming what it does, since the links would not outlive this site.
func (a *appointer) awaitsFar(view *cluster.View, links []*link) bool {
	isFar := func(l *link) bool { return a.far(l.backup) }
	possible := slices.ContainsFunc(view.SortedServers(), func(s cluster.Server) bool {
		return !s.Fenced && stays(s) && a.far(s)
	})
	if !possible || slices.ContainsFunc(links, func(l *link) bool { return isFar(l) && a.failing[l].IsZero() }) {
		a.exposedAt = time.Time{}
		return false
	}
	a.exposedAt = cmp.Or(a.exposedAt, time.Now())
	return (!a.entered || slices.ContainsFunc(a.named, isFar)) && time.Since(a.exposedAt) < longestWait
}

// choose passes over the servers that rest.
func (a *appointer) choose(view *cluster.View) []ident.Incarnation {
	best := a.rank(slices.DeleteFunc(view.SortedServers(), func(s cluster.Server) bool {
		inc := s.Incarnation
		return s.Fenced || inc == a.cfg.Self.Incarnation || time.Now().Before(a.rests[inc].until) && a.working(inc) == nil
	}))
	if !a.entered { // Phones wait for the first, and each handshake takes time from their adoption.
		return best[:min(len(best), 1)]
	}
	return best
}

func count(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

func (a *appointer) rest(ctx context.Context, l *link) {
	if ctx.Err() != nil {
		return
	}
	length := min(cmp.Or(2*a.rests[l.id.Backup].length, firstRest), lastRest)
	a.rests[l.id.Backup] = rest{length, time.Now().Add(length)}
	a.failedAt = time.Now()
	backupFailures.Inc()
	a.cfg.Log.Warn("a backup of connections is failing", "address", l.id.IP, "backup", l.id.Backup, "reason", cmp.Or(context.Cause(l.ctx), errSlow))
}

// name has the store name these links' replicas, and then lets the others go. If that fails, the address is
// no longer this server's: the links stay, so that nothing more is confirmed without them, and name returns when
// the tenure ends.
func (a *appointer) name(ctx context.Context, links []*link) {
	if !a.tenure.mayName(links) {
		return
	}
	held, self := a.tenure.address, a.cfg.Self
	keepers, others := []keeper{{Incarnation: self.Incarnation, Endpoint: self.Endpoint}}, []ident.Incarnation{}
	for _, l := range links {
		keepers, others = append(keepers, keeper{l.id.Backup, l.backup.Endpoint, l.id.Serial}), append(others, l.id.Backup)
	}
	next := roster{replicaID: replicaID{IP: held.IP, Epoch: held.Epoch, Holder: held.Holder}}.with(keepers)
	if !slices.ContainsFunc(links, func(l *link) bool { return a.failing[l].IsZero() }) {
		a.tenure.doubtStore()
	}
	if !a.tenure.record(ctx, next) {
		<-ctx.Done()
		return
	}
	for _, l := range a.named {
		if !slices.Contains(links, l) {
			l.dismiss()
			delete(a.failing, l)
		}
	}
	unprotected.Add(float64(count(len(links) == 0)) - float64(count(len(a.named) == 0)))
	a.named, a.entered = links, true
	a.next = slices.DeleteFunc(a.next, func(l *link) bool { return slices.Contains(links, l) })
	a.tenure.enter(links)
	a.cfg.Log.Info("connections have a new backup", "address", held.IP, "epoch", held.Epoch, "backup", next.Backup, "all", others)
}
