package dispatch

import (
	"stayline/internal/call/routing"
	"stayline/internal/ledger"
	"stayline/internal/provision/directory"
)

// roster is what one version of the directory says of a tenant's queues. It reads each queue when that is first wanted.
type roster struct {
	dir    directory.Directory
	tenant string
	teams  map[string]*team
	agents map[string]*member
}

// team is a queue with those of its agents that the directory lets it ring.
type team struct {
	strategy directory.Strategy
	priority int
	members  []*member
}

// member is an agent, shared by its teams.
type member struct {
	name          string
	phone, barred bool
	// listed and free are set only while a survey is being made or matched.
	listed bool
	free   *ledger.Agent
}

func newRoster(dir directory.Directory, tenant string) *roster {
	return &roster{dir, tenant, map[string]*team{}, map[string]*member{}}
}

// team returns nil for a queue that has been deleted.
func (r *roster) team(queue string) *team {
	if t := r.teams[queue]; t != nil {
		return t
	}
	q, exists := r.dir.Queue(r.tenant, queue)
	if !exists {
		return nil
	}
	t := &team{strategy: q.Strategy, priority: q.Priority}
	for _, agent := range q.Agents {
		if m := r.member(agent); !m.barred {
			t.members = append(t.members, m)
		}
	}
	r.teams[queue] = t
	return t
}

func (r *roster) member(agent directory.Destination) *member {
	name := string(agent)
	if r.agents[name] == nil {
		_, isPhone := r.dir.Phone(r.tenant, name)
		r.agents[name] = &member{name: name, phone: isPhone, barred: !routing.TakesOffers(r.dir, r.tenant, agent)}
	}
	return r.agents[name]
}

// list adds the agents of some queues to a survey, each once.
func (r *roster) list(queues []string, survey *ledger.Survey) {
	var listed []*member
	for _, queue := range queues {
		t := r.team(queue)
		if t == nil {
			continue
		}
		for _, m := range t.members {
			if !m.listed {
				m.listed, listed = true, append(listed, m)
			}
		}
	}
	for _, m := range listed {
		if m.listed = false; m.phone {
			survey.Phones = append(survey.Phones, m.name)
		} else {
			survey.Numbers = append(survey.Numbers, m.name)
		}
	}
}
