package queues

import (
	"context"
	"maps"
	"slices"
	"time"

	"stayline/internal/call/queue"
	"stayline/internal/call/routing"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// State is what an agent is doing, whatever its status.
type State string

// The states.
const (
	Idle        State = "idle"
	Ringing     State = "ringing"
	Busy        State = "busy"
	WrapUp      State = "wrap_up"
	Missed      State = "missed"
	Unavailable State = "unavailable"
)

// Agent is a phone or an outside number that some queues list.
type Agent struct {
	Tenant    string       `json:"tenant"`
	Agent     string       `json:"agent"`
	Name      string       `json:"name,omitempty" doc:"That of its phone."`
	Queues    []string     `json:"queues"`
	Status    queue.Status `json:"status" enum:"in,out,paused"`
	State     State        `json:"state" enum:"idle,ringing,busy,wrap_up,missed,unavailable"`
	IdleSince time.Time    `json:"idle_since,omitzero" doc:"The end of its last queue call or offer, or its last change of status."`
}

// Agents lists the tenant's in order of name, for Describe.
func (c Centre) Agents() []Agent { return c.roster(c.Directory.Queues(c.Tenant)) }

func (c Centre) roster(queues []directory.Queue) (agents []Agent) {
	serves := map[directory.Destination][]string{}
	for _, q := range queues {
		for _, agent := range q.Agents {
			serves[agent] = append(serves[agent], q.Extension)
		}
	}
	for _, agent := range slices.Sorted(maps.Keys(serves)) {
		agents = append(agents, Agent{Tenant: c.Tenant, Agent: string(agent), Queues: serves[agent]})
	}
	return agents
}

// Describe adds what the ledger knows of some agents.
func (c Centre) Describe(ctx context.Context, agents []Agent) error {
	survey, named := &ledger.Survey{Tenant: c.tenant(), All: true}, map[string]*Agent{}
	for i, agent := range agents {
		named[agent.Agent] = &agents[i]
		if phone, isPhone := c.Directory.Phone(c.Tenant, agent.Agent); isPhone {
			survey.Phones, agents[i].Name = append(survey.Phones, agent.Agent), phone.Name
		} else {
			survey.Numbers = append(survey.Numbers, agent.Agent)
		}
	}
	found, err := ledger.Get(ctx, c.Log, survey)
	for _, known := range found.Agents {
		agent := named[known.Name]
		if agent.Status, agent.State = queue.In, c.stateOf(known); known.Away != "" {
			agent.Status = queue.Status(known.Away)
		}
		if known.Rest.Since != 0 {
			agent.IdleSince = time.UnixMilli(known.Rest.Since).UTC()
		}
	}
	return err
}

func (c Centre) stateOf(a ledger.Agent) State {
	switch {
	case a.Offered:
		return Ringing
	case a.Busy:
		return Busy
	case a.Unregistered || !routing.TakesOffers(c.Directory, c.Tenant, directory.Destination(a.Name)):
		return Unavailable
	case a.Rest.Until <= c.Now.UnixMilli():
		return Idle
	case a.Rest.Missed != "":
		return Missed
	}
	return WrapUp
}

// Set changes an agent's status. A late copy of its write finds another Rest, and so undoes no later change.
func (c Centre) Set(ctx context.Context, agent string, status queue.Status) error {
	book, name := ledger.Notebook{Log: c.Log}, c.tenant().Agent(agent)
	for {
		page, err := book.Find(ctx, notes.Named(notes.RestKey(name)))
		if err != nil {
			return err
		}
		txn := status.Set(name, c.Now)
		txn.If = []notes.Condition{{Key: notes.RestKey(name), Value: page.Value(notes.RestKey(name))}}
		if results, err := book.Commit(ctx, txn); err != nil || results[0].Done {
			return err
		}
	}
}
