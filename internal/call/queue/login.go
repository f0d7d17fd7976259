package queue

import (
	"slices"
	"strings"
	"time"

	"stayline/internal/call/routing"
	"stayline/internal/call/script"
	"stayline/internal/events"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/media/spoken"
	"stayline/internal/provision/directory"
)

// Status is what an agent has chosen, for all its queues. One that has never chosen is In.
type Status string

// The statuses. The values are stored.
const (
	In     Status = "in"
	Out    Status = "out"
	Paused Status = "paused"
)

// Codes has the status that each of an agent's codes sets.
var Codes = map[routing.CodeKind]Status{routing.AgentIn: In, routing.AgentOut: Out, routing.AgentPause: Paused}

var confirmations = map[Status]media.Sounds{In: spoken.AgentIn, Out: spoken.AgentOut, Paused: spoken.AgentPaused}

// Set gives an agent the status. That ends its wrap-up, and its idle time begins anew. name is from notes.Tenant.Agent.
func (s Status) Set(name string, now time.Time) notes.Txn {
	away := notes.Note{Key: notes.AwayKey(name)}
	if s != In {
		away.Value = []byte(s)
	}
	tenant, _, _ := notes.ParseKey(name)
	event := events.Event{Type: events.AgentStatus, At: now, Tenant: tenant.Name, Party: strings.TrimPrefix(name, tenant.Agent("")), Status: string(s)}
	return notes.Txn{Put: append(event.Notes(tenant), away, notes.Note{Key: notes.RestKey(name), Value: notes.RestFor(now, 0).Value()})}
}

// Login sets the status of the phone that calls. It says so only once that is stored.
type Login struct {
	Status Status `cbor:"1,keyasint"`
}

// Next implements script.Program. The status changes with the save that answers, so the agent may hang up at once.
func (l *Login) Next(w script.World, last script.Outcome) []script.Verb {
	if last.Of == script.Starts {
		return []script.Verb{script.Accept()}
	}
	lists := func(q directory.Queue) bool {
		return slices.Contains(q.Agents, directory.Destination(w.Caller.Extension))
	}
	answer := script.Answer()
	if answer.Lenient = true; !slices.ContainsFunc(w.Directory.Queues(w.Tenant), lists) {
		return []script.Verb{answer, script.Play(spoken.NoAgent), script.HangUp(routing.NotFound)}
	}
	change := l.Status.Set(notes.TenantOf(w.Directory, w.Tenant).Agent(w.Caller.Extension), w.Now)
	return []script.Verb{script.Commit(change).Thrift(), answer, script.Play(confirmations[l.Status]), script.HangUp(routing.Completed)}
}

// Complete implements script.Program.
func (*Login) Complete(script.World, string) bool { return true }
