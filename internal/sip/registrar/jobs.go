package registrar

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/ledger"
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
	awaited := func(e *entry) bool { return e.Flow.Transport.Reliable() && r.cfg.Flows.Awaited(e.Flow) }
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
		if j := p.jobs[0]; j.request != nil && (p.serial != 0 || len(p.entries) == 0) {
			if next := j.change(p.stored); !slices.Equal(next, p.stored) {
				r.write(p, p.serial, next)
				continue
			}
		}
		r.read(p)
	}
}

func (r *Registrar) read(p *phone) {
	ledger.Ask(r.cfg.Ledger, ledger.Usual, &ledger.GetPhone{Path: p.path}, step(r, p, func() { r.read(p) }, func(found ledger.Phone) { r.change(p, found) }))
}

// change goes on from the stored bindings.
func (r *Registrar) change(p *phone, found ledger.Phone) {
	stored, err := decode(found, netip.Addr{})
	if err != nil {
		r.cfg.Log.Error("cannot read bindings", "extension", p.path, "error", err)
		r.finish(p)
		return
	}
	if next := p.jobs[0].change(stored); slices.Equal(next, stored) {
		r.succeed(p, stored, found.Serial)
	} else {
		r.write(p, found.Serial, next)
	}
}

func (r *Registrar) write(p *phone, serial ident.Serial, next []Binding) {
	bind := &ledger.Bind{Under: p.jobs[0].held.epoch(), Phone: Stored(next...), At: r.cfg.Loop.Now()}
	bind.Phone.Path, bind.Phone.Serial = p.path, serial
	ledger.Submit(r.cfg.Ledger, ledger.Usual, bind, step(r, p, func() { r.write(p, serial, next) }, func(bound ledger.Bound) {
		switch {
		case bound.OK:
			r.succeed(p, next, bound.Phone.Serial)
		case bound.Superseded:
			if held := p.jobs[0].held; !held.superseded {
				held.superseded = true
				r.cfg.Log.Warn("the ledger refuses bindings at an address, which has a later holder", "address", held.IP, "epoch", held.Epoch)
			}
			r.finish(p)
		default:
			r.change(p, bound.Phone)
		}
	}))
}

// step takes the answer to one request of a phone's first job. It gives the job up if the address or the ledger is lost.
func step[A any](r *Registrar, p *phone, again func(), then func(A)) func(A, error) {
	return onLoop(r, func(answer A, err error) {
		switch {
		case p.jobs[0].held.released:
			// The write may have displaced a binding at another of our addresses; its notice says so.
			r.finish(p)
		case errors.Is(err, store.ErrBusy):
			r.cfg.Loop.After(busyRetry, again)
		case err != nil:
			r.finish(p)
		default:
			then(answer)
		}
	})
}

func (r *Registrar) succeed(p *phone, stored []Binding, serial ident.Serial) {
	p.stored, p.serial = stored, serial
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
