package marks

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
)

// A holder goes on without one fenced backup while the store still names it, since phones would otherwise wait for a
// second write. It never does so for the only one that the store may name.
//
// While the store takes no writes nobody is fenced, and phones would wait for a lost backup even to call for help. So the one
// that is excused may also be a backup, even the only one, that has had no lease for longLapse. That knows of its lapse, and
// tells any heir, unless the grantors vouch that they did not report it.
//
// Here are the holder's side of both, and the heir's.

const longLapse = lease.LongLapse

var errLapsed = errors.New("it has long had no lease")

// excuseFenced runs for as long as the tenure.
func (t *Tenure) excuseFenced(ctx context.Context) {
	for ctx.Err() == nil {
		view := t.service.latest.Load()
		// While the view shows the address here, any heir's will show these fences too.
		if seen, held := view.Addresses[t.address.IP], t.address; view.Live(held.Holder) && seen.Holder == held.Holder && seen.Epoch == held.Epoch {
			t.mu.Lock()
			if i := slices.IndexFunc(t.links, func(l *link) bool { return view.Fenced(l.id.Backup) && !l.sole }); i >= 0 && !slices.Contains(t.links, t.excused) {
				t.excused = t.links[i]
			}
			t.mu.Unlock()
			t.release()
		}
		select {
		case <-view.outdated:
		case <-ctx.Done():
		}
	}
}

// Reported takes the grantors' report of a server that is not fenced yet. It does not block.
func (s *Service) Reported(verdict lease.Verdict) {
	span := longLapse + lease.Longest(cmp.Or(s.view().Servers[verdict.Incarnation].Lease, lease.Max))
	if span += lease.ClockError(span); verdict.Asked || verdict.Unheard < span || s.view().Level < level.Five {
		return
	}
	s.shelf.tenures.Range(func(_, t any) bool {
		t.(*Tenure).excuseLapsed(verdict.Incarnation, span)
		return true
	})
}

// excuseLapsed is for a server that has been granted nothing in the span. A replica that is younger would not know that.
func (t *Tenure) excuseLapsed(backup ident.Incarnation, span time.Duration) {
	t.mu.Lock()
	for _, l := range t.links {
		switch filled := l.filledAt.Load(); {
		case l.id.Backup != backup:
		case filled == nil:
			l.fail(errLapsed)
		case time.Since(*filled) > span && !slices.Contains(t.links, t.excused):
			t.excused = l
			l.fail(errLapsed)
		}
	}
	t.mu.Unlock()
	t.release()
}

// noteLease is called often for each replica. One whose lease has long been away stays in doubt.
func (r *replica) noteLease(leased bool) (lapsed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := clock.BootNow()
	if lapsed = now.Sub(r.leasedAt) >= longLapse; leased && !lapsed {
		r.leasedAt = now
	}
	return lapsed
}

// Resumed takes the end of this server's lapse. If nobody can have gone on without it, that puts no replica in doubt.
func (s *Service) Resumed(verdict lease.Verdict) {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	for _, replicas := range s.shelf.copies {
		for _, r := range replicas {
			r.mu.Lock()
			if r.id.Backup == s.cfg.Self.Incarnation && r.leasedAt < verdict.At && verdict.At.Sub(r.leasedAt) < verdict.Lasted+longLapse {
				r.leasedAt = verdict.At
			}
			r.mu.Unlock()
		}
	}
}

// noteLease is called often, from one goroutine, and reports whether the server has its lease.
func (s *Service) noteLease() bool {
	if !s.cfg.Leased() {
		return false
	}
	now := time.Now()
	if now.Sub(s.leasedAt) > longLapse*2/3 {
		s.resumedAt.Store(&now)
	}
	s.leasedAt = now
	return true
}

// predatesOutage reports whether the link's replica may be in doubt, so that the link must be replaced.
func (l *link) predatesOutage() bool {
	resumed := l.tenure.service.resumedAt.Load()
	return resumed != nil && l.opened.Before(*resumed)
}

// mayName is called before the store is asked to name these links.
func (t *Tenure) mayName(links []*link) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(links) == 1 && links[0] != t.excused {
		links[0].sole = true
	}
	return len(links) != 1 || links[0].sole
}

// safest returns an offer that has every confirmed mark, if it is sure of one. Of those that are each sure to, it is
// the oldest. One fenced or lapsed backup may have been excused, so of two it is the newer.
func safest(view *cluster.View, left roster, offers []offer) (best offer, found bool) {
	byAge := func(a, b offer) int { return cmp.Compare(a.first.Number, b.first.Number) }
	sure := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool {
		const holderAndOne = 2
		return o.first.Lapsed || len(left.Keepers) > holderAndOne && o.keeper.Incarnation != left.Holder && view.Fenced(o.keeper.Incarnation)
	})
	switch {
	case len(sure) > 0:
		return slices.MinFunc(sure, byAge), true
	case len(offers) > 1:
		return slices.MaxFunc(offers, byAge), true
	}
	return best, false
}
