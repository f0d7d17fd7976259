// Package queue has the programs of a caller who waits, of a call-back, and of an agent who logs in or out.
//
// A queue has no master. A caller takes a ticket in the ledger with the save that answers it. A dispatcher sends it a
// Hint, and the call itself then holds the agents before it rings them. So a hint that is lost, late or doubled does no harm.
package queue

import (
	"strconv"
	"strings"
	"time"

	"stayline/internal/ledger/notes"
	"stayline/internal/records"
)

// Ticket is the name of a place in a line: the line's prefix, a Rank, the turn, and the time of joining.
type Ticket string

// Rank is a part of a line. All its callers come before those of a later one.
type Rank string

// The ranks.
const (
	Preferred Rank = "1"
	Ordinary  Rank = "5"
)

func nextTicket(t notes.Tenant, queue string, rank Rank, now time.Time) string {
	return t.Line(queue) + string(rank) + notes.Turn + "@" + strconv.FormatInt(now.UnixMilli(), 10)
}

// Queue returns the one whose line the ticket is in.
func (t Ticket) Queue() (notes.Tenant, string) {
	tenant, queue, _ := notes.ParseTicket(string(t))
	return tenant, queue
}

// Place sorts the tickets of any lines by rank, and then by arrival.
func (t Ticket) Place() string { return string(t[strings.LastIndexByte(string(t), '/')+1:]) }

func (t Ticket) line() string { return strings.TrimSuffix(string(t), t.Place()) }

// raisedTo returns the ticket with the same turn, in the earlier of its own rank and the given one.
func (t Ticket) raisedTo(rank Rank) Ticket {
	return min(t, Ticket(t.line()+string(rank)+t.Place()[len(rank):]))
}

// Turn sorts them by arrival alone.
func (t Ticket) Turn() string {
	ranked, _, _ := strings.Cut(t.Place(), "@")
	return ranked[max(0, len(ranked)-notes.TurnLength):]
}

// Joined returns when it was taken.
func (t Ticket) Joined() time.Time {
	_, text, _ := strings.Cut(t.Place(), "@")
	ms, _ := strconv.ParseInt(text, 10, 64) // Only nextTicket writes it.
	return time.UnixMilli(ms).UTC()
}

// These are counted beside the outcomes: every caller, and the milliseconds that those who were answered have waited.
const (
	Joined records.Outcome = "total"
	Waited records.Outcome = "answered-ms"
)

// CountKey is that of one of a queue's counts. Callers who abandon have none: a ticket ends with its call however that
// ends, so they are those who joined, wait no more, and had no other outcome. Joined sorts last, so that a backup which
// reads the counts over two pages never finds fewer callers than outcomes.
func CountKey(t notes.Tenant, queue string, of records.Outcome) string {
	return t.Key("queue/" + queue + "/count-" + string(of))
}

func count(t notes.Tenant, queue string, all ...records.Outcome) (addends []notes.Addend) {
	for _, of := range all {
		addends = append(addends, notes.Addend{Key: CountKey(t, queue, of), N: 1})
	}
	return addends
}
