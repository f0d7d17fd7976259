package queue

import (
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// Hint says that some agents seem to be free for a ticket.
type Hint struct {
	Ticket Ticket  `cbor:"1,keyasint"`
	Agents []Agent `cbor:"2,keyasint"`
}

// Agent is one as a dispatcher found it.
type Agent struct {
	Name string     `cbor:"1,keyasint"`
	Rest notes.Rest `cbor:"2,keyasint,omitzero"`
}

// claim holds all the agents, unless anything has happened to one of them since the hint was made.
func (h *Hint) claim() script.Verb {
	tenant, _ := h.Ticket.Queue()
	conditions := []notes.Condition{notes.Present(notes.HoldKey(string(h.Ticket))), {Key: notes.Offering(string(h.Ticket)), Test: notes.Takes}}
	for _, agent := range h.Agents {
		name := tenant.Agent(agent.Name)
		conditions = append(conditions, notes.Condition{Key: name, Test: notes.Takes},
			notes.Absent(notes.AwayKey(name)), notes.Condition{Key: notes.RestKey(name), Value: agent.Rest.Value()})
	}
	return script.Commit(notes.Txn{If: conditions}).Thrift()
}

func (h *Hint) offer(ring time.Duration) script.Verb {
	agents := make([]directory.Destination, len(h.Agents))
	for i, agent := range h.Agents {
		agents[i] = directory.Destination(agent.Name)
	}
	return script.Offer(agents, ring)
}

// miss gives the agents up, and lets the ticket be offered again.
func (h *Hint) miss(w script.World, why routing.Failure) script.Verb {
	tenant, _ := h.Ticket.Queue()
	txn := notes.Txn{Release: []string{notes.Offering(string(h.Ticket))}}
	for _, agent := range h.Agents {
		name, rest := tenant.Agent(agent.Name), agent.restAfter(w, h.Ticket.Turn(), why)
		txn.Release, txn.Put = append(txn.Release, name), append(txn.Put, notes.Note{Key: notes.RestKey(name), Value: rest.Value()})
	}
	return script.Commit(txn).Thrift()
}

// restAfter leaves the agent free for others if its refusal is of this caller alone. A fault on the way says nothing of the caller.
func (a Agent) restAfter(w script.World, turn string, why routing.Failure) notes.Rest {
	switch {
	case why == routing.Incompatible, why == routing.Unidentified:
		if rest, fits := a.Rest.Refusing(turn, w.Now); fits {
			return rest
		}
	case why.Cause == routing.Busy.Cause, why.Cause == routing.NoAnswer.Cause, why.Cause == routing.Unidentified.Cause:
		return a.Rest.Declining(turn, w.Now)
	}
	rest := notes.RestFor(w.Now, notes.MissRest)
	rest.Missed = turn
	return rest
}
