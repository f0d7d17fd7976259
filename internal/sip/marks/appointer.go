package marks

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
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

// appointer decides which server is a tenure's backup, and has the store name it. It is one goroutine.
type appointer struct {
	tenure *Tenure
	cfg    Config
	// named is the link whose replica the store names, and next the one that is to take its place. Either may be nil.
	named, next  *link
	failingSince time.Time // Zero while named works.
	adoptedAt    time.Time // Zero until the tenure has the marks of all that it inherits.
	entered      bool      // The store's entry is this tenure's, though it may name no backup.
	serial       uint64
	rests        map[ident.Incarnation]rest
}

type rest struct {
	length time.Duration
	until  time.Time
}

func newAppointer(t *Tenure) *appointer {
	return &appointer{tenure: t, cfg: t.service.cfg, rests: map[ident.Incarnation]rest{}}
}

func (a *appointer) run(ctx context.Context) {
	unprotected.Inc()
	defer func() {
		if a.named == nil {
			unprotected.Dec()
		}
	}()
	review := time.NewTicker(reviewEvery)
	defer review.Stop()
	for ctx.Err() == nil {
		view := a.tenure.service.latest.Load()
		a.review(ctx, view.View)
		var namedSlow, namedBroken, nextSlow, nextBroken, nextFilled, adopted <-chan struct{}
		if a.named != nil && a.failingSince.IsZero() {
			namedSlow, namedBroken = a.named.slow, a.named.ctx.Done()
		}
		if a.next != nil {
			nextSlow, nextBroken, nextFilled = a.next.slow, a.next.ctx.Done(), a.next.filled
		}
		if a.adoptedAt.IsZero() { // A replica named now would lack connections that the last holder's has.
			nextFilled, adopted = nil, a.tenure.adopted
		}
		select {
		case <-ctx.Done():
		case <-review.C:
		case <-view.outdated:
		case <-adopted:
			a.adoptedAt = time.Now()
		case <-nextFilled:
			next := a.next
			a.next = nil
			a.name(ctx, next)
		case <-nextSlow:
			a.dropNext(ctx)
		case <-nextBroken:
			a.dropNext(ctx)
		case <-namedSlow:
			a.doubtNamed(ctx)
		case <-namedBroken:
			a.doubtNamed(ctx)
		}
	}
}

// doubtNamed has review look for another backup. Phones wait meanwhile: the fault may be this server's own
// link, and its heir will then need the marks.
func (a *appointer) doubtNamed(ctx context.Context) {
	a.failingSince = time.Now()
	a.rest(ctx, a.named)
}

func (a *appointer) dropNext(ctx context.Context) {
	a.rest(ctx, a.next)
	a.next.fail(errSlow)
	a.tenure.leave(a.next)
	a.next = nil
}

// review lets go of a backup that is fenced or has failed for too long, and starts to fill a better one.
func (a *appointer) review(ctx context.Context, view *cluster.View) {
	for _, l := range [...]*link{a.named, a.next} {
		if l != nil && view.Fenced(l.id.Backup) {
			l.fail(errFenced)
			a.tenure.leave(l) // An heir's view is newer, and shows the fence too.
		}
	}
	switch {
	case a.named == nil:
	case view.Fenced(a.named.id.Backup):
		a.name(ctx, nil)
	case !a.named.late.Load() && !a.named.broken():
		a.failingSince = time.Time{}
	case !a.failingSince.IsZero() && time.Since(a.failingSince) > longestWait:
		a.name(ctx, nil)
	}
	maps.DeleteFunc(a.rests, func(_ ident.Incarnation, r rest) bool { return time.Since(r.until) > lastRest })
	best, found := a.choose(view)
	if found && a.next == nil && (a.named == nil || a.named.id.Backup != best.Incarnation || !a.failingSince.IsZero()) {
		a.serial++
		a.next = openLink(ctx, a.tenure, best, a.serial)
	}
	if !a.entered && !a.adoptedAt.IsZero() && !a.awaitsFirst(view) {
		a.name(ctx, nil)
	}
}

// awaitsFirst reports whether phones should wait on for the tenure's first backup. A server that is slow to get one
// may be about to be replaced, and its heir will then need the marks that the store still names.
func (a *appointer) awaitsFirst(view *cluster.View) bool {
	for _, keeper := range [...]ident.Incarnation{a.tenure.inherited.Backup, a.tenure.inherited.Holder} {
		if view.Live(keeper) && keeper != a.cfg.Self.Incarnation {
			return time.Since(a.adoptedAt) < longestWait
		}
	}
	return a.next != nil && time.Since(a.adoptedAt) < firstWait
}

// choose prefers a server that stays, then one that is not the address's home and so its next holder, then a steady
// one. Among equals it spreads the addresses by rendezvous hashing, so that a server which comes or goes changes few backups.
func (a *appointer) choose(view *cluster.View) (best cluster.Server, found bool) {
	var bestScore []uint64
	for inc, server := range view.Servers {
		if server.Fenced || inc == a.cfg.Self.Incarnation || time.Now().Before(a.rests[inc].until) {
			continue
		}
		sum := sha256.Sum256(append(a.tenure.address.IP.AsSlice(), server.Name...))
		score := []uint64{count(!server.Draining && !server.Limping), count(server.Name != a.tenure.address.Home), count(server.Steady), binary.BigEndian.Uint64(sum[:])}
		if slices.Compare(score, bestScore) > 0 {
			best, bestScore = server, score
		}
	}
	return best, bestScore != nil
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
	backupFailures.Inc()
	a.cfg.Log.Warn("a backup of connections is failing", "address", l.id.IP, "backup", l.id.Backup, "reason", cmp.Or(context.Cause(l.ctx), errSlow))
}

// name has the store name a link's replica, or none, and then lets the last one go. If that fails, the address is
// no longer this server's: the links stay, so that nothing more is confirmed without them, and name returns when
// the tenure ends.
func (a *appointer) name(ctx context.Context, l *link) {
	var id replicaID
	if l != nil {
		id = l.id
	}
	if !a.write(ctx, id) {
		<-ctx.Done()
		return
	}
	if a.named != nil {
		a.named.dismiss()
	}
	unprotected.Add(float64(count(l == nil)) - float64(count(a.named == nil)))
	a.named, a.failingSince, a.entered = l, time.Time{}, true
	a.tenure.enter()
	a.cfg.Log.Info("connections have a new backup", "address", a.tenure.address.IP, "epoch", a.tenure.address.Epoch, "backup", id.Backup)
}

// write first shows that the server hears the store and has its lease: one that is about to be replaced would
// spoil the marks that its heir needs. Until then it could send nothing to a phone anyway.
func (a *appointer) write(ctx context.Context, id replicaID) bool {
	held := a.tenure.address
	for {
		stored, rev := read[cluster.Address](ctx, a.cfg.Store, held.Key())
		// An heir that a fence names holds the address before the store shows that, or even the last heir.
		inherited := held.From != 0 && rev != 0 && stored.Epoch < held.Epoch
		if !inherited && (stored.Holder != held.Holder || stored.Epoch != held.Epoch) {
			return false
		}
		for !a.cfg.Leased() && clock.Pause(ctx, leasePoll) {
			continue
		}
		result := submit(ctx, a.cfg.Store, store.Txn{
			If: []store.Cond{{Key: held.Key(), Rev: rev}}, Then: []store.Op{{Key: storeKey(held.IP), Value: codec.Encode(id)}},
		})
		if result.OK || result.Err != nil {
			return result.Err == nil
		}
	}
}

// read returns the zero value for a key that is missing or cannot be read.
func read[T any](ctx context.Context, session store.Session, key string) (value T, rev store.Revision) {
	result := submit(ctx, session, store.Txn{Reads: []store.Query{{Key: key}}})
	if result.Err != nil || len(result.Pages[0].Entries) == 0 {
		return value, 0
	}
	entry := result.Pages[0].Entries[0]
	if decoded, err := codec.Decode[T](entry.Value); err == nil {
		value = decoded
	}
	return value, entry.Rev
}

// submit gives up when ctx ends. Phones wait for each, so it is urgent.
func submit(ctx context.Context, session store.Session, txn store.Txn) store.Result {
	if ctx.Err() != nil {
		return store.Result{Err: ctx.Err()}
	}
	done := make(chan store.Result, 1)
	txn.Urgent = true
	session.Submit(txn, func(result store.Result) { done <- result })
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return store.Result{Err: ctx.Err()}
	}
}
