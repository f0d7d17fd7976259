// Package parking has the programs that keep a call in a slot, and that take it out again. A slot is a hold in the
// ledger, so it has one call at a time, on whichever server that runs.
package parking

import (
	"strings"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

// A phone asks for a parked call maxTries times, tryAgain apart. A colleague may be taking it, or be about to fail.
const (
	maxTries = 5
	tryAgain = 100 * time.Millisecond
)

func holdOf(w script.World, slot string) string {
	return notes.TenantOf(w.Directory, w.Tenant).Key("park/" + slot)
}

// Parked keeps a caller in a slot.
type Parked struct {
	// Slot is the one that is wanted, or empty for any, until the call Has one.
	Slot string `cbor:"1,keyasint,omitempty"`
	Has  bool   `cbor:"2,keyasint,omitempty"`
	// By is the phone that is rung back. A caller without one has dialled the parking itself, to learn a slot for a transfer.
	By      string `cbor:"3,keyasint,omitempty"`
	Retried bool   `cbor:"4,keyasint,omitempty"`
}

// Next implements script.Program. It takes the slot before it answers, so that a transfer to a full one fails.
func (p *Parked) Next(w script.World, last script.Outcome) []script.Verb {
	lot, _ := w.Directory.Parking(w.Tenant)
	switch {
	case last.Result.Held == "" && p.Retried && !p.Has:
		return []script.Verb{script.HangUp(routing.Busy)}
	case last.Result.Held == "" && !p.Has: // In an attended transfer, the parker's own call gives the slot up with the first try.
		p.Retried = last.Of != script.Starts
		return []script.Verb{script.Commit(notes.Txn{Hold: p.wanted(w, lot)})}
	case last.Of == script.Commits:
		p.Slot, p.Has = strings.TrimPrefix(last.Result.Held, holdOf(w, "")), true
		answer := script.Answer()
		if answer.Lenient = true; p.By == "" {
			return []script.Verb{answer, script.Play(spoken.ParkedAt + spoken.Digits(p.Slot)), script.Wait(lot.Return())}
		}
		return []script.Verb{answer, script.Wait(lot.Return())}
	case last.Of == script.Dials, w.Line.Spent && p.By != "": // Whoever takes it out needs a leg too.
		return []script.Verb{script.Wait(lot.Return())}
	case p.By == "":
		return []script.Verb{script.HangUp(routing.Completed)}
	}
	return []script.Verb{script.Dial(directory.Destination(p.By), "")}
}

func (p *Parked) wanted(w script.World, lot directory.Parking) (holds []string) {
	for _, slot := range lot.Slots {
		if p.Slot == "" || slot == p.Slot {
			holds = append(holds, holdOf(w, slot))
		}
	}
	return holds
}

// Complete implements script.Program.
func (*Parked) Complete(script.World, string) bool { return true }

// Retrieval connects a phone to the call in a slot. The phone is answered only if it gets that.
type Retrieval struct {
	Slot  string `cbor:"1,keyasint"`
	Tries int    `cbor:"2,keyasint,omitempty"`
}

// Next implements script.Program.
func (r *Retrieval) Next(w script.World, last script.Outcome) []script.Verb {
	ask := script.Ask(script.Question{Notes: new(notes.Named(notes.HoldKey(holdOf(w, r.Slot))))})
	switch {
	case w.Caller.Tenant != w.Tenant || w.Caller.Extension == "":
		return []script.Verb{script.HangUp(routing.Barred)}
	case last.Of == script.Starts:
		return []script.Verb{ask}
	case last.Failure == routing.NotFound && r.Tries < maxTries:
		return []script.Verb{script.Wait(tryAgain), ask}
	case last.Failed():
		return []script.Verb{script.HangUp(last.Failure)}
	case len(last.Page.Notes) == 0:
		return []script.Verb{script.HangUp(routing.NotFound)}
	}
	_, parked := last.Page.Notes[0].Holder()
	r.Tries++
	return []script.Verb{script.Retrieve(parked, r.Slot)}
}

// Complete implements script.Program.
func (*Retrieval) Complete(script.World, string) bool { return true }
