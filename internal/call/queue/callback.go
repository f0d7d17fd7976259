package queue

import (
	"bytes"
	"strings"
	"time"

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
	// Withheld says that a colleague had hidden itself from outsiders for its call.
	Withheld bool `cbor:"5,keyasint,omitempty" level:"3"`
	// Refusals counts the tries that reached a carrier or a phone, and were refused there.
	Refusals int `cbor:"6,keyasint,omitempty" level:"4"`
}

const (
	// A call-back that could not be made is put off for retryAfter, or for one part in retryShare of its wait if that is longer.
	retryAfter = 10 * time.Second
	retryShare = 4
	// Each further refusal makes retryAfter refusalGrowth times as long, and the maxRefusals'th drops the call-back.
	refusalGrowth, maxRefusals = 5, 4
	// lookAgain is how often a call-back asks whether its caller is still on the line.
	lookAgain = 500 * time.Millisecond
)

// ReadRequest reads a ticket's note, unless a call holds that.
func ReadRequest(note notes.Note) (request Request, is bool) {
	if value, is := bytes.CutPrefix(note.Value, []byte(notes.RequestMark)); is {
		request, _ = codec.Decode[Request](value) // Only note writes it.
		return request, true
	}
	return request, false
}

// request reports false unless the caller is a colleague, or shows a whole number that the tenant's phones may dial.
func (c *Caller) request(w script.World) (Request, bool) {
	r := Request{
		Number: w.Shown.Visible(), Name: w.Shown.Name, Dialled: c.Dialled, Label: c.Label,
		Withheld: w.Caller.Withheld || w.Caller.Nameless,
	}
	colleague := w.Caller.Tenant == w.Tenant && w.Caller.Extension == r.Number
	return r, (colleague || strings.HasPrefix(r.Number, "+")) && r.mayBeDialled(w)
}

func (r Request) mayBeDialled(w script.World) bool {
	target := routing.Dial(w.Directory, w.Tenant, r.Number)
	return target.Kind != routing.Refusal && !target.IsScripted() && !routing.MayReachEmergency(w.Directory, target)
}

// Party returns the caller, as it is to be presented to agents.
func (r Request) Party(dir directory.Directory, tenant string) routing.Party {
	if _, isPhone := dir.Phone(tenant, r.Number); isPhone || !strings.HasPrefix(r.Number, "+") {
		return routing.Party{Tenant: tenant, Extension: r.Number, Withheld: r.Withheld}
	}
	return routing.Party{Tenant: tenant, Number: r.Number, Name: r.Name}
}

// promising names the hold that a caller's own call has from its Request until it is over.
func promising(t Ticket) string { return "promising/" + string(t) }

func (r Request) note(t Ticket) notes.Note {
	return notes.Note{Key: notes.HoldKey(string(t)), Value: append([]byte(notes.RequestMark), codec.Encode(r)...)}
}

func (r Request) replace(t Ticket) notes.Txn {
	return notes.Txn{Release: []string{string(t)}, Put: []notes.Note{r.note(t)}, Hold: []string{promising(t)}}
}

// Drop takes a Request out of its line, so that it counts as abandoned.
func Drop(t Ticket) notes.Txn {
	return notes.Txn{
		If:  []notes.Condition{notes.Absent(notes.HoldKey(notes.Offering(string(t))))},
		Put: []notes.Note{{Key: notes.HoldKey(string(t))}, {Key: notes.PutOffKey(string(t))}, {Key: notes.PutOffKey(t.line())}},
	}
}

// Callback is a call that makes one offer of a Request. If an agent answers, it puts that through to the caller. If the call
// ends before it has reached the caller, however it does, the ticket is still in its place.
type Callback struct {
	Hint    Hint    `cbor:"1,keyasint"`
	Request Request `cbor:"2,keyasint"`
	// Taken says that the script is now the agent's.
	Taken bool `cbor:"3,keyasint,omitempty"`
	// Owed is set from then until the ticket is given up.
	Owed bool `cbor:"4,keyasint,omitempty" level:"3"`
}

// Next implements script.Program.
func (c *Callback) Next(w script.World, last script.Outcome) []script.Verb {
	stillOnLine := script.Ask(script.Question{Notes: new(notes.Named(notes.HoldKey(promising(c.Hint.Ticket))))})
	switch {
	case c.Taken && last.Of == script.Starts:
		answer := script.Answer()
		answer.Lenient = true
		return []script.Verb{answer, stillOnLine}
	case last.Of == script.Asks && len(last.Page.Notes) > 0:
		return []script.Verb{script.Wait(lookAgain), stillOnLine}
	case last.Of == script.Asks:
		return c.dial()
	case c.Owed:
		return []script.Verb{script.Play(spoken.Failure), script.HangUp(last.Failure)}
	case c.Taken:
		return []script.Verb{script.Play(spoken.CallbackFailed), script.HangUp(last.Failure)}
	case last.Of == script.Starts:
		return []script.Verb{c.Hint.claim()}
	case last.Result.Done && !c.Request.mayBeDialled(w):
		return []script.Verb{script.Commit(notes.Txn{Put: Drop(c.Hint.Ticket).Put}), script.HangUp(routing.Barred)}
	case last.Result.Done:
		_, extension := c.Hint.Ticket.Queue()
		q, _ := w.Directory.Queue(w.Tenant, extension)
		return []script.Verb{c.Hint.offer(q.Ring())}
	case last.Of == script.Offers:
		return []script.Verb{c.Hint.miss(w, last.Failure), script.HangUp(last.Failure)}
	}
	return []script.Verb{script.HangUp(routing.Busy)}
}

func (c *Callback) dial() []script.Verb {
	return []script.Verb{script.Play(spoken.CallingBack), script.Dial(directory.Destination(c.Request.Number), "")}
}

// Complete implements script.Program.
func (*Callback) Complete(script.World, string) bool { return true }

// PutOff lets those behind a caller who could not be dialled go first for a while, which counts from when the agent is free.
// If no line was free, that holds for all the queue's call-backs: the callers who wait may be the ones who have the lines.
func (c *Callback) PutOff(agentFree time.Time, noLine bool) notes.Txn {
	t, least := c.Hint.Ticket, retryAfter
	for range c.Request.Refusals - 1 {
		least *= refusalGrowth
	}
	name, wait := string(t), max(least, agentFree.Sub(t.Joined())/retryShare)
	if noLine {
		name, wait = t.line(), retryAfter
	}
	return notes.Txn{
		If:  []notes.Condition{notes.Present(notes.HoldKey(string(t)))},
		Put: []notes.Note{{Key: notes.PutOffKey(name), Value: notes.RestFor(agentFree, wait).Value()}},
	}
}

// Refused is PutOff after a refusal that may last. The last one drops the Request.
func (c *Callback) Refused(agentFree time.Time) notes.Txn {
	if c.Request.Refusals++; c.Request.Refusals >= maxRefusals {
		return notes.Txn{Put: Drop(c.Hint.Ticket).Put}
	}
	txn := c.PutOff(agentFree, false)
	txn.Put = append(txn.Put, c.Request.note(c.Hint.Ticket))
	return txn
}

// Made returns what must be written with the save that has the caller dialled.
func (c *Callback) Made() notes.Txn {
	tenant, queue := c.Hint.Ticket.Queue()
	c.Owed = false
	return notes.Txn{Put: Drop(c.Hint.Ticket).Put, Add: count(tenant, queue, records.CalledBack)}
}
