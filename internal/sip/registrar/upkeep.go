package registrar

import (
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/store"
)

const (
	// inheritDelay lets a takeover's claims have the store first. Calls find bindings without their holder.
	inheritDelay = 100 * time.Millisecond
	// A lost site's fixed addresses have several times as many bytes in bindings as in calls, and no phone waits for those.
	// So they are read after the re-INVITEs, with a pause after each page.
	unreachedDelay, unreachedPause = 5 * time.Second, 250 * time.Millisecond
	pageSize                       = 500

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
	pollPause   = time.Second - sweepTick
)

// readBindings reads an address's bindings, a page at a time.
func (r *Registrar) readBindings(held *holding, after string, each func(Binding)) {
	query := &ledger.ListPhones{Address: held.IP, After: after, Limit: pageSize}
	ledger.Ask(r.cfg.Ledger, ledger.Usual, query, onLoop(r, func(page ledger.PhonePage, err error) {
		if errors.Is(err, store.ErrBusy) {
			r.cfg.Loop.After(busyRetry, func() { r.readBindings(held, after, each) })
		}
		if held.released || err != nil {
			return
		}
		for _, phone := range page.Phones {
			bindings, err := decode(phone, held.IP)
			if err != nil {
				r.cfg.Log.Error("cannot read bindings", "extension", phone.Path, "error", err)
			}
			for _, binding := range bindings {
				each(binding)
			}
		}
		next := func() { r.readBindings(held, page.Phones[len(page.Phones)-1].Path, each) }
		switch {
		case page.More && held.unreached:
			r.cfg.Loop.After(unreachedPause, next)
		case page.More:
			next()
		}
	}))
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
	if e.Flow.Transport.Reliable() && r.cfg.Flows != nil && !r.cfg.Flows.Connected(e.Flow) {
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
		if e := r.entries[r.cursor]; e.Sleeps {
			r.remind(e, now)
		}
		switch e := r.entries[r.cursor]; {
		case len(e.phone.jobs) > 0:
			r.hurry(e.phone) // Its REGISTER may have come before its binding was read, or before the call.
		case r.due(e, now):
			r.removeIfDue(e)
		case now.After(e.expires) && r.wakeable(e, now): // Its flow is of no more use.
		case now.After(e.upkeep) && r.cfg.Flows != nil:
			e.upkeep = now.Add(r.tend(e))
		}
	}
}

func (r *Registrar) removeIfDue(e *entry) {
	r.amend(e, func(stored []Binding, i int) []Binding {
		if !r.due(e, r.cfg.Loop.Now()) { // The job has waited through an outage.
			return stored
		}
		return slices.Delete(stored, i, i+1)
	})
}

// due reports whether the entry's binding is to be removed.
func (r *Registrar) due(e *entry, now time.Time) bool {
	return now.After(e.expires) && !r.inOutage(now) && !r.wakeable(e, now) || r.deprovisioned(e, now) || e.ousted()
}

func (r *Registrar) inOutage(now time.Time) bool {
	return !r.unanswered.IsZero() && now.Sub(r.unanswered) > outageAfter
}

// pollAnswered ends an outage, if there was one. No phone could refresh in it, and each has backed off since,
// so every binding gets a full interval, as it would from an heir.
func (r *Registrar) pollAnswered() {
	now := r.cfg.Loop.Now()
	if r.inOutage(now) {
		for _, e := range r.entries {
			e.expires = now.Add(e.Interval + grace)
		}
	}
	r.unanswered = now.Add(pollPause)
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
	case e.Flow.Transport == sip.UDP: // A NAT need not show, since its phone may name the public address.
		e.seat.mapping.note(r.cfg.Loop.Now(), r.cfg.Flows.Silent(e.Flow))
		return r.cfg.Flows.KeepAlive(e.Flow, e.URI)
	case !r.cfg.Flows.Connected(e.Flow):
		// The reset of a connection that closed here may have been lost, as it is while the gate is shut.
		if r.cfg.Flows.Reset(e.Flow, e.Sequence); e.sure && !e.Sleeps {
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

// pollNotices costs the ledger one read a second for each server, where a watch would cost it one for each write.
func (r *Registrar) pollNotices() {
	if len(r.entries) == 0 {
		r.unanswered = time.Time{}
		return
	}
	if r.polling {
		return
	}
	r.polling = true
	addresses, asked := slices.Clone(r.addresses), r.cfg.Loop.Now()
	if r.unanswered.IsZero() {
		r.unanswered = asked
	}
	query := &ledger.ListNotices{Limit: 4 * pageSize}
	for _, held := range addresses {
		query.Addresses = append(query.Addresses, held.IP)
	}
	ledger.Ask(r.cfg.Ledger, ledger.Usual, query, onLoop(r, func(found ledger.Notices, err error) {
		r.cfg.Loop.After(pollPause, func() { r.polling = false })
		for _, notice := range found.Notices {
			r.heed(addresses[slices.Index(query.Addresses, notice.Binding.Address)], notice, r.polled)
		}
		if err == nil {
			r.polled = asked
			r.pollAnswered()
		}
	}))
}

// heed forgets a displaced binding, or stores it again if the phone has come back and been answered from
// memory since. Two servers' clocks are compared here, but only to choose between two flows that the phone
// has both used since the last poll.
func (r *Registrar) heed(held *holding, notice ledger.Notice, lastPoll time.Time) {
	displaced, err := codec.Decode[Binding](notice.Binding.Value)
	if err != nil || held.released {
		return
	}
	remove := func([]Binding) { // If that fails, the next poll finds the notice again.
		ledger.Submit(r.cfg.Ledger, ledger.Usual, &ledger.Dismiss{Address: held.IP, Key: notice.Key(), Serial: notice.Serial}, func(ledger.Done, error) {})
	}
	e := r.phones[notice.Path].find(&displaced)
	if e == nil {
		remove(nil)
		return
	}
	r.enqueue(e.phone, &job{held: held, done: remove, change: func(bindings []Binding) []Binding {
		present := slices.ContainsFunc(bindings, func(b Binding) bool { return e.samePlace(&b) })
		if present || e.phone.find(&e.Binding) != e || !e.unchecked.After(notice.At) || e.unchecked.Before(lastPoll) {
			return bindings
		}
		others := slices.DeleteFunc(slices.Clone(bindings), func(b Binding) bool { return b.ID == e.ID })
		return slices.Insert(others, 0, e.Binding)
	}})
}
