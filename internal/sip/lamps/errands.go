package lamps

import (
	"fmt"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/loop"
	"stayline/internal/cluster"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/txn"
)

// lastWrite is how long after its fence shows a server may still have had a write confirmed: the longest lease.
const lastWrite = 3 * time.Second

// storedErrand is what another server needs to finish an errand.
type storedErrand struct {
	Runner  ident.Incarnation `cbor:"1,keyasint"`
	Serial  uint64            `cbor:"2,keyasint"`
	Mailbox Phone             `cbor:"3,keyasint"`
}

func (s storedErrand) key() string { return fmt.Sprintf("%d/%d", s.Runner, s.Serial) }

// errand is a change of a mailbox that not all of its devices have confirmed.
type errand struct {
	storedErrand
	ticket uint64
	told   map[string]bool // By device.
	until  time.Time
	wait   time.Duration
	repeat loop.Timer
}

// errands tell each change of a mailbox to its own devices, many of which expect that without subscribing. Every flow
// of a device gets it, again and again until the device answers on one. An errand is stored before the change, so that
// another server finishes it if this one is lost.
type errands struct {
	*env
	send   func(to ident.Incarnation, message Message)
	serial uint64
	open   map[Phone]*errand
}

// store returns an errand that is for begin or for cancel. done is called from any goroutine.
func (r *errands) store(mailbox Phone, done func(error)) storedErrand {
	r.serial++
	stored := storedErrand{r.Self, r.serial, mailbox}
	r.Store.PutErrand(stored.key(), codec.Encode(stored), done)
	return stored
}

// cancel needs no outcome. An errand that stays in the store is run once more when its server is lost.
func (r *errands) cancel(stored storedErrand) { r.Store.PutErrand(stored.key(), nil, func(error) {}) }

// begin replaces any earlier errand of the mailbox, since a NOTIFY always has the latest state.
func (r *errands) begin(stored storedErrand) {
	if earlier := r.open[stored.Mailbox]; earlier != nil {
		if earlier.storedErrand == stored {
			return
		}
		r.finish(earlier)
	}
	r.serial++
	e := &errand{storedErrand: stored, ticket: r.serial, told: map[string]bool{}, until: r.Loop.Now().Add(registrar.MaxInterval), wait: retryTime}
	r.open[e.Mailbox] = e
	r.run(e)
}

func (r *errands) finish(e *errand) {
	e.repeat.Stop()
	delete(r.open, e.Mailbox)
	r.cancel(e.storedErrand)
}

func (r *errands) run(e *errand) {
	r.Locate(e.Mailbox, func(contacts []registrar.Contact, err error) {
		r.Loop.Post(func() {
			if r.open[e.Mailbox] != e {
				return
			}
			if untold := r.flash(e, contacts); err == nil && !untold || r.Loop.Now().After(e.until) {
				r.finish(e)
				return
			}
			e.repeat.Start(r.Loop, e.wait, func() { r.run(e) })
			e.wait = min(2*e.wait, txn.Timeout)
		})
	})
}

// flash reports whether any device has yet to answer.
func (r *errands) flash(e *errand, contacts []registrar.Contact) (untold bool) {
	for _, contact := range contacts {
		if e.told[contact.Device] {
			continue
		}
		untold = true
		for _, flow := range contact.Flows {
			if holder := r.view.Addresses[flow.Local.Addr()].Holder; r.view.Live(holder) {
				r.send(holder, Message{Flash: &flash{e.Mailbox, contact.URI, flow, contact.Device, e.ticket}})
			}
		}
	}
	return untold
}

func (r *errands) flashed(f flash) {
	if e := r.open[f.Phone]; e != nil && e.ticket == f.Ticket {
		e.told[f.Device] = true
	}
}

// setView looks for errands without a server after each loss, and at a start, which may follow the loss of all.
func (r *errands) setView(before *cluster.View) {
	lost := before == nil
	if !lost {
		for incarnation := range before.Servers {
			lost = lost || before.Live(incarnation) && !r.view.Live(incarnation)
		}
	}
	if lost {
		r.Loop.After(inheritDelay, func() { r.adopt("") })
		r.Loop.After(inheritDelay+lastWrite, func() { r.adopt("") })
	}
}

// adopt is for the oldest live server.
func (r *errands) adopt(cursor string) {
	for incarnation := range r.view.Servers {
		if incarnation < r.Self && r.view.Live(incarnation) {
			return
		}
	}
	r.Store.Errands(cursor, func(values [][]byte, next string, err error) {
		r.Loop.Post(func() {
			if err != nil {
				r.Loop.After(retryTime, func() { r.adopt(cursor) })
				return
			}
			for _, value := range values {
				if stored, err := codec.Decode[storedErrand](value); err == nil && r.view.Fenced(stored.Runner) {
					r.begin(stored)
				}
			}
			if next != "" {
				r.adopt(next)
			}
		})
	})
}
