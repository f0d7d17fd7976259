package registrar

import (
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/store"
)

const (
	// inheritDelay lets a takeover's claims have the store first. Calls find bindings without their holder.
	inheritDelay = 100 * time.Millisecond
	pageSize     = 500

	// The sweep visits every entry once in sweepParts ticks.
	sweepTick  = 250 * time.Millisecond
	sweepParts = 4
	// upkeepSpread scatters the first keep-alives of the bindings that an heir takes on together.
	upkeepSpread  = 3 * time.Second
	driftCheck    = 2 * time.Second
	leftoverCheck = 15 * time.Second
	// directoryLag allows for an heir whose directory does not have a new extension or password yet.
	directoryLag = 3 * time.Second
	// outageAfter is how long the store must give no answer before refreshes are taken to have gone unanswered too.
	outageAfter = 2 * time.Second
)

// readBindings reads an address's bindings, a page at a time.
func (r *Registrar) readBindings(held *holding, after string, each func(Binding)) {
	query := store.Query{Key: addressPrefix(boundPrefix, held.IP), Prefix: true, After: after, Limit: pageSize}
	r.submit(store.Txn{Reads: []store.Query{query}}, func(result store.Result) {
		if errors.Is(result.Err, store.ErrBusy) {
			r.cfg.Loop.After(busyRetry, func() { r.readBindings(held, after, each) })
		}
		if held.released || result.Err != nil {
			return
		}
		page := result.Pages[0]
		for _, stored := range page.Entries {
			if binding, err := codec.Decode[Binding](stored.Value); err != nil {
				r.cfg.Log.Error("cannot read a binding", "key", stored.Key, "error", err)
			} else {
				each(binding)
			}
		}
		if page.More {
			r.readBindings(held, page.Entries[len(page.Entries)-1].Key, each)
		}
	})
}

// adopt takes on an inherited binding. One that has gone in the meantime does no harm: it is checked against
// the store before it serves a refresh.
func (r *Registrar) adopt(binding Binding) {
	p := r.phone(binding.path())
	e := p.find(&binding)
	if e == nil {
		e = r.add(p, binding)
	}
	r.cfg.Guard.Trust(auth.Caller{Tenant: e.Tenant, Extension: e.Extension}, e.Flow.Remote)
	if e.Flow.Transport != sip.UDP && r.cfg.Flows != nil && !r.cfg.Flows.Connected(e.Flow) {
		r.cfg.Flows.Reset(e.Flow, e.Sequence)
	}
}

func (r *Registrar) sweep() {
	r.cfg.Loop.After(sweepTick, r.sweep)
	r.pollNotices()
	now := r.cfg.Loop.Now()
	if dir := r.cfg.Directory(); dir != r.dir {
		r.dir, r.dirVersion = dir, r.dirVersion+1
	}
	// It goes backwards, so that an entry which drop moves into a gap is never skipped.
	if r.cursor = min(r.cursor, len(r.entries)); r.cursor == 0 {
		r.cursor, r.stride = len(r.entries), len(r.entries)/sweepParts+1
	}
	for range min(r.stride, r.cursor) {
		r.cursor--
		switch e := r.entries[r.cursor]; {
		case len(e.phone.jobs) > 0:
			r.hurry(e.phone) // Its REGISTER may have come before its binding was read, or before the call.
		case r.due(e, now):
			r.amend(e, func(stored []Binding, i int) []Binding {
				if !r.due(e, r.cfg.Loop.Now()) { // The job has waited through an outage.
					return stored
				}
				return slices.Delete(stored, i, i+1)
			})
		case now.After(e.upkeep) && r.cfg.Flows != nil:
			e.upkeep = now.Add(r.tend(e))
		}
	}
}

// due reports whether the entry's binding is to be removed.
func (r *Registrar) due(e *entry, now time.Time) bool {
	return now.After(e.expires) && !r.inOutage(now) || r.deprovisioned(e, now) || e.ousted()
}

func (r *Registrar) inOutage(now time.Time) bool {
	return !r.unanswered.IsZero() && now.Sub(r.unanswered) > outageAfter
}

// pollAnswered ends an outage, if there was one. No phone could refresh in it, and each has backed off since,
// so every binding gets a full interval, as it would from an heir.
func (r *Registrar) pollAnswered() {
	if now := r.cfg.Loop.Now(); r.inOutage(now) {
		for _, e := range r.entries {
			e.expires = now.Add(e.Interval + grace)
		}
	}
	r.unanswered = time.Time{}
}

// deprovisioned reports whether the entry's extension has been deleted or given another password. Its phone must
// not ring for whoever gets that extension next, nor a thief's after the theft has been noticed.
func (r *Registrar) deprovisioned(e *entry, now time.Time) bool {
	if e.dirVersion != r.dirVersion {
		e.dirVersion = r.dirVersion
		if e.provisioned(r.dir) {
			e.missing = time.Time{}
		} else if e.missing.IsZero() {
			e.missing = now
		}
	}
	return !e.missing.IsZero() && now.Sub(e.missing) >= directoryLag
}

// tend looks after an entry's flow, and returns when to do so again.
func (r *Registrar) tend(e *entry) time.Duration {
	switch {
	case e.Flow.Transport == sip.UDP && e.NAT:
		return r.cfg.Flows.KeepAlive(e.Flow, e.URI)
	case e.Flow.Transport == sip.UDP:
	case !r.cfg.Flows.Connected(e.Flow):
		// The reset of a connection that closed here may have been lost, as it is while the gate is shut.
		if r.cfg.Flows.Reset(e.Flow, e.Sequence); e.sure {
			r.amend(e, withoutLeftover)
		}
		return leftoverCheck
	default:
		if at := r.cfg.Flows.Sequence(e.Flow); drifted(e.Sequence, at) {
			r.amend(e, func(stored []Binding, i int) []Binding {
				stored[i].Sequence = at
				return stored
			})
		}
	}
	return driftCheck
}

// withoutLeftover removes a binding whose connection has closed, if a newer one came from the same IP address.
// That is most likely the same phone after a restart, which nothing in its REGISTER need show.
func withoutLeftover(stored []Binding, i int) []Binding {
	if slices.ContainsFunc(stored[:i], func(newer Binding) bool {
		return newer.Flow.Remote.Addr() == stored[i].Flow.Remote.Addr() && newer.RegID == stored[i].RegID
	}) {
		return slices.Delete(stored, i, i+1)
	}
	return stored
}

// amend lets edit change a copy of the stored bindings, if the entry's is still among them at index i.
func (r *Registrar) amend(e *entry, edit func(stored []Binding, i int) []Binding) {
	r.enqueue(e.phone, &job{held: r.holding(e.address()), change: func(stored []Binding) []Binding {
		if i := slices.IndexFunc(stored, func(b Binding) bool { return e.samePlace(&b) }); i >= 0 {
			return edit(slices.Clone(stored), i)
		}
		return stored
	}})
}

// notice says that a REGISTER at another address removed or replaced a binding.
type notice struct {
	Binding Binding   `cbor:"1,keyasint"`
	At      time.Time `cbor:"2,keyasint"`
}

// pollNotices costs the store one read a second for each server, where a watch would cost it one for each write.
func (r *Registrar) pollNotices() {
	if r.polling || len(r.entries) == 0 {
		return
	}
	r.polling = true
	addresses, asked := slices.Clone(r.addresses), r.cfg.Loop.Now()
	if r.unanswered.IsZero() {
		r.unanswered = asked
	}
	var txn store.Txn
	for _, held := range addresses {
		txn.Reads = append(txn.Reads, store.Query{Key: addressPrefix(displacedPrefix, held.IP), Prefix: true, Limit: 4 * pageSize})
	}
	r.submit(txn, func(result store.Result) {
		r.cfg.Loop.After(time.Second-sweepTick, func() { r.polling = false })
		for i, page := range result.Pages {
			for _, stored := range page.Entries {
				r.heed(addresses[i], stored, r.polled)
			}
		}
		if result.Err == nil {
			r.polled = asked
			r.pollAnswered()
		}
	})
}

// heed forgets a displaced binding, or stores it again if the phone has come back and been answered from
// memory since. Two servers' clocks are compared here, but only to choose between two flows that the phone
// has both used since the last poll.
func (r *Registrar) heed(held *holding, stored store.Entry, lastPoll time.Time) {
	displaced, err := codec.Decode[notice](stored.Value)
	if err != nil || held.released {
		return
	}
	remove := func([]Binding) { r.remove(stored) }
	e := r.phones[displaced.Binding.path()].find(&displaced.Binding)
	if e == nil {
		remove(nil)
		return
	}
	r.enqueue(e.phone, &job{held: held, done: remove, change: func(bindings []Binding) []Binding {
		present := slices.ContainsFunc(bindings, func(b Binding) bool { return e.samePlace(&b) })
		if present || e.phone.find(&e.Binding) != e || !e.unchecked.After(displaced.At) || e.unchecked.Before(lastPoll) {
			return bindings
		}
		others := slices.DeleteFunc(slices.Clone(bindings), func(b Binding) bool { return b.ID == e.ID })
		return slices.Insert(others, 0, e.Binding)
	}})
}

// remove deletes a key that polls look for, unless it has changed. If that fails, the next poll finds it again.
func (r *Registrar) remove(entry store.Entry) {
	r.submit(store.Txn{If: []store.Cond{{Key: entry.Key, Rev: entry.Rev}}, Then: []store.Op{{Key: entry.Key, Delete: true}}}, func(store.Result) {})
}
