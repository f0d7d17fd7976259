package registrar

import (
	"errors"
	"slices"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/sip"
	"stayline/internal/store"
)

const (
	// maxRunning makes batches worth their while, yet leaves calls only a short queue to wait behind when every
	// server has a stampede at once.
	maxRunning = 384
	// maxJobs holds a stampede. Past it, or past maxPhoneJobs for one extension, a job is dropped.
	maxJobs      = 1 << 17
	maxPhoneJobs = 2 * MaxBindings
	busyRetry    = 50 * time.Millisecond
)

// job is one read, change and conditional write of an extension's bindings.
type job struct {
	held    *holding // The address on whose authority it writes.
	request *request // Nil for upkeep.
	// change may be called again after a conflict, and does not alter its argument.
	change func(stored []Binding) []Binding
	// done is called once the store is known to hold the bindings, unless the address has been lost. It may be nil.
	done func(stored []Binding)
}

func (r *Registrar) enqueue(p *phone, j *job) bool {
	if r.jobs >= maxJobs || len(p.jobs) >= maxPhoneJobs {
		r.tidy(p)
		return false
	}
	if r.jobs++; j.request != nil {
		r.waiting[j.request.transaction] = true
	}
	if p.jobs = append(p.jobs, j); len(p.jobs) == 1 {
		r.queue(p)
		r.startJobs()
	}
	return true
}

func (r *Registrar) queue(p *phone) {
	p.place = r.ready.PushBack(p)
	r.hurry(p)
}

// hurry puts a phone that a call is waiting for ahead of a stampede.
func (r *Registrar) hurry(p *phone) {
	awaited := func(e *entry) bool { return e.Flow.Transport != sip.UDP && r.cfg.Flows.Awaited(e.Flow) }
	if p.place != nil && r.cfg.Flows != nil && slices.ContainsFunc(p.entries, awaited) {
		r.ready.MoveToFront(p.place)
	}
}

func (r *Registrar) startJobs() {
	for r.running < maxRunning && r.ready.Len() > 0 {
		p := r.ready.Remove(r.ready.Front()).(*phone)
		p.place = nil
		r.running++
		// A request guesses that the store is as last seen, which its write checks. Upkeep reads first, so that
		// it decides after an outage and not in one.
		if j := p.jobs[0]; j.request != nil && (p.rev != 0 || len(p.entries) == 0) {
			if next := j.change(p.stored); !slices.Equal(next, p.stored) {
				r.write(p, p.stored, p.rev, next)
				continue
			}
		}
		r.read(p, nil)
	}
}

// attempt is the pair of revisions on which a write was conditional.
type attempt struct{ bindings, address store.Revision }

// read goes on from the stored bindings. failed is the write that has just been refused, if any.
func (r *Registrar) read(p *phone, failed *attempt) {
	j := p.jobs[0]
	r.step(p, store.Txn{Reads: []store.Query{{Key: Prefix + p.path}}}, func(result store.Result) {
		stored, rev, err := decodeRead(result)
		if err != nil {
			r.cfg.Log.Error("cannot read bindings", "extension", p.path, "error", err)
		}
		// If the bindings did not cause the refusal, then the address has passed to another holder.
		if err != nil || failed != nil && *failed == (attempt{rev, j.held.Rev}) {
			r.finish(p)
			return
		}
		if next := j.change(stored); slices.Equal(next, stored) {
			r.succeed(p, stored, rev)
		} else {
			r.write(p, stored, rev, next)
		}
	})
}

func (r *Registrar) write(p *phone, stored []Binding, rev store.Revision, next []Binding) {
	held, key := p.jobs[0].held, Prefix+p.path
	txn := store.Txn{
		If:   []store.Cond{{Key: key, Rev: rev}, {Key: held.Key(), Rev: held.Rev}},
		Then: []store.Op{{Key: key, Delete: true}},
	}
	if len(next) > 0 {
		txn.Then[0] = store.Op{Key: key, Value: codec.Encode(next)}
	}
	for _, binding := range next {
		if !slices.Contains(stored, binding) {
			txn.Then = append(txn.Then, store.Op{Key: binding.key(boundPrefix), Value: codec.Encode(binding)})
		}
	}
	for _, binding := range stored {
		if slices.ContainsFunc(next, func(b Binding) bool { return b.samePlace(&binding) }) {
			continue
		}
		txn.Then = append(txn.Then, store.Op{Key: binding.key(boundPrefix), Delete: true})
		if binding.address() != held.IP {
			txn.Then = append(txn.Then, store.Op{Key: binding.key(displacedPrefix), Value: codec.Encode(notice{binding, r.cfg.Loop.Now()})})
		}
	}
	tried := attempt{rev, held.Rev}
	r.step(p, txn, func(result store.Result) {
		switch {
		case !result.OK:
			r.read(p, &tried)
		case len(next) == 0:
			r.succeed(p, nil, 0)
		default:
			r.succeed(p, next, result.Rev)
		}
	})
}

// step submits one transaction of a phone's first job. It gives the job up if the address or the store is lost.
func (r *Registrar) step(p *phone, txn store.Txn, then func(store.Result)) {
	r.submit(txn, func(result store.Result) {
		switch {
		case p.jobs[0].held.released:
			// The write may have displaced a binding at another of our addresses; its notice says so.
			r.finish(p)
		case errors.Is(result.Err, store.ErrBusy):
			r.cfg.Loop.After(busyRetry, func() { r.step(p, txn, then) })
		case result.Err != nil:
			r.finish(p)
		default:
			then(result)
		}
	})
}

func (r *Registrar) succeed(p *phone, stored []Binding, rev store.Revision) {
	p.stored, p.rev = stored, rev
	r.follow(p, stored)
	if done := p.jobs[0].done; done != nil {
		done(stored)
	}
	r.finish(p)
}

func (r *Registrar) finish(p *phone) {
	r.jobs--
	r.running--
	if request := p.jobs[0].request; request != nil {
		delete(r.waiting, request.transaction)
	}
	if p.jobs = slices.Delete(p.jobs, 0, 1); len(p.jobs) > 0 {
		r.queue(p)
	}
	r.tidy(p)
	r.startJobs()
}
