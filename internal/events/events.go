// Package events says what a tenant's followers are told of its calls, agents and queues. An event is added to a log in the
// ledger by the very write that makes it true. So it exists exactly once, and has the same place at every node.
package events

import (
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/ledger/notes"
)

// Type says what has happened. docs/reference/events.md lists them.
type Type string

// The types that no call gives.
const (
	AgentStatus Type = "agent.status"
	// Gap stands where a follower may have missed events.
	Gap Type = "gap"
)

// Event is one event.
type Event struct {
	Type   Type      `json:"type" cbor:"1,keyasint" level:"2"`
	At     time.Time `json:"at,omitzero" cbor:"2,keyasint" level:"2"`
	Tenant string    `json:"tenant,omitempty" cbor:"3,keyasint" level:"2"`

	Call      ident.CallID `json:"call_id,omitempty" cbor:"4,keyasint,omitempty" level:"2"`
	From      string       `json:"from,omitempty" cbor:"5,keyasint,omitempty" level:"2"`
	FromName  string       `json:"from_name,omitempty" cbor:"6,keyasint,omitempty" level:"2"`
	To        string       `json:"to,omitempty" cbor:"7,keyasint,omitempty" level:"2"`
	Direction string       `json:"direction,omitempty" cbor:"8,keyasint,omitempty" level:"2"`

	// Party is the phone, outside number or agent that it is about.
	Party string `json:"party,omitempty" cbor:"9,keyasint,omitempty" level:"2"`
	Queue string `json:"queue,omitempty" cbor:"10,keyasint,omitempty" level:"2"`
	// Cause is why a call ended, or left a queue.
	Cause    string `json:"cause,omitempty" cbor:"11,keyasint,omitempty" level:"2"`
	Status   string `json:"status,omitempty" cbor:"12,keyasint,omitempty" level:"2"`
	WrapUpMS int64  `json:"wrap_up_ms,omitempty" cbor:"13,keyasint,omitempty" level:"2"`
}

// LogOf returns the log of a tenant's events. The zero Tenant's has those of all.
func LogOf(tenant notes.Tenant) notes.Log { return notes.Log(tenant.Key("")) }

// In returns the note that adds the event to a log.
func (e *Event) In(log notes.Log) notes.Note { return log.Append(codec.Encode(e)) }

// Notes adds the event to each log that may want it.
func (e *Event) Notes(tenant notes.Tenant) []notes.Note {
	return []notes.Note{e.In(LogOf(tenant)), e.In(LogOf(notes.Tenant{}))}
}

// Read reads an entry of a log.
func Read(note notes.Note) (Event, error) {
	e, err := codec.Decode[Event](note.Value)
	e.At = e.At.Round(time.Millisecond).UTC()
	return e, err
}
