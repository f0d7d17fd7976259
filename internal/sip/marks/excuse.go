package marks

import (
	"cmp"
	"context"
	"slices"

	"stayline/internal/cluster"
)

// A holder goes on without one fenced backup while the store still names it, since phones would otherwise wait for a
// second write. It never does so for the only one that the store may name. Here are its side of that, and the heir's.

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
// the oldest. One fenced backup may have been excused, so of two it is the newer.
func safest(view *cluster.View, left roster, offers []offer) (best offer, found bool) {
	byAge := func(a, b offer) int { return cmp.Compare(a.first.Number, b.first.Number) }
	sure := slices.DeleteFunc(slices.Clone(offers), func(o offer) bool {
		const holderAndOne = 2
		return len(left.Keepers) > holderAndOne && o.keeper.Incarnation != left.Holder && view.Fenced(o.keeper.Incarnation)
	})
	switch {
	case len(sure) > 0:
		return slices.MinFunc(sure, byAge), true
	case len(offers) > 1:
		return slices.MaxFunc(offers, byAge), true
	}
	return best, false
}
