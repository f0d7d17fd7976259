package queue

import (
	"bytes"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/ledger/notes"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// Request is a caller's wish to be called back. It takes the place of the call's id in the ticket's note, so the ticket
// keeps its turn and outlives the call.
type Request struct {
	Number string `cbor:"1,keyasint" level:"2"`
	Name   string `cbor:"2,keyasint,omitempty" level:"2"`
	// Dialled and Label are the Caller's.
	Dialled string `cbor:"3,keyasint,omitempty" level:"2"`
	Label   string `cbor:"4,keyasint,omitempty" level:"2"`
}

// requestMark begins no call's id.
const requestMark = "!"

// ReadRequest reads a ticket's note, unless a call holds that.
func ReadRequest(note notes.Note) (request Request, is bool) {
	if value, is := bytes.CutPrefix(note.Value, []byte(requestMark)); is {
		request, _ = codec.Decode[Request](value) // Only replace writes it.
		return request, true
	}
	return request, false
}

// request reports false unless the caller is a colleague, or shows a whole number that the tenant's phones may dial.
func (c *Caller) request(w script.World) (Request, bool) {
	r := Request{w.Shown.Visible(), w.Shown.Name, c.Dialled, c.Label}
	target := routing.Dial(w.Directory, w.Tenant, r.Number)
	colleague := w.Caller.Tenant == w.Tenant && w.Caller.Extension == r.Number
	return r, (colleague || strings.HasPrefix(r.Number, "+")) && target.Kind != routing.Refusal && !target.Emergency && !target.IsScripted()
}

func (r Request) replace(t Ticket) notes.Txn {
	note := notes.Note{Key: notes.HoldKey(string(t)), Value: append([]byte(requestMark), codec.Encode(r)...)}
	return notes.Txn{Release: []string{string(t)}, Put: []notes.Note{note}}
}

// Drop takes a Request out of its line, so that it counts as abandoned.
func Drop(t Ticket) notes.Txn {
	return notes.Txn{If: []notes.Condition{notes.Absent(notes.HoldKey(notes.Offering(string(t))))}, Put: []notes.Note{{Key: notes.HoldKey(string(t))}}}
}

// Callback is a call that makes one offer of a Request. If an agent answers, it puts that through to the caller. If the call
// ends before, however it does, the ticket is still in its place.
type Callback struct {
	Hint    Hint    `cbor:"1,keyasint"`
	Request Request `cbor:"2,keyasint"`
	// Taken says that the script is now the agent's.
	Taken bool `cbor:"3,keyasint,omitempty"`
}

// Next implements script.Program.
func (c *Callback) Next(w script.World, last script.Outcome) []script.Verb {
	switch {
	case c.Taken && last.Of == script.Starts:
		answer := script.Answer()
		answer.Lenient = true
		return []script.Verb{answer, script.Play(spoken.CallingBack), script.Dial(directory.Destination(c.Request.Number), "")}
	case c.Taken:
		return []script.Verb{script.Play(spoken.CallbackFailed), script.HangUp(last.Failure)}
	case last.Of == script.Starts:
		return []script.Verb{c.Hint.claim()}
	case last.Result.Done:
		_, extension := c.Hint.Ticket.Queue()
		q, _ := w.Directory.Queue(w.Tenant, extension)
		return []script.Verb{c.Hint.offer(q.Ring())}
	case last.Of == script.Offers:
		return []script.Verb{c.Hint.miss(w.Now), script.HangUp(last.Failure)}
	}
	return []script.Verb{script.HangUp(routing.Busy)}
}

// Complete implements script.Program.
func (*Callback) Complete(script.World, string) bool { return true }

// Answered returns what must be written with the save of the agent's answer.
func (c *Callback) Answered() notes.Txn {
	tenant, queue := c.Hint.Ticket.Queue()
	c.Taken = true
	return notes.Txn{Put: Drop(c.Hint.Ticket).Put, Add: count(tenant, queue, records.CalledBack)}
}
