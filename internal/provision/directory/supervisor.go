package directory

import (
	"fmt"
	"slices"
)

// Supervisor is a phone's permission to listen to colleagues' calls, to whisper to them and to join them.
type Supervisor struct {
	// Agents are extensions. That of a queue stands for its agents, and "*" for all of the tenant's phones.
	Agents     []string `yaml:"agents" json:"agents"`
	ListenOnly bool     `yaml:"listen_only,omitempty" json:"listen_only,omitempty"`
}

const allPhones = "*"

// Covers reports whether the permission, which may be nil, is for a phone of the tenant.
func (s *Supervisor) Covers(dir Directory, tenant, agent string) bool {
	return s != nil && slices.ContainsFunc(s.Agents, func(name string) bool {
		queue, _ := dir.Queue(tenant, name)
		return name == allPhones || name == agent || slices.Contains(queue.Agents, Destination(agent))
	})
}

func (s *Supervisor) check(e *edit, at place) {
	if s == nil {
		return
	}
	e.listed(at, "supervisor.agents", len(s.Agents), 1, maxAgents)
	for i, name := range s.Agents[:min(len(s.Agents), maxAgents)] {
		e.match(at, fmt.Sprint("supervisor.agents.", i), name, extension)
	}
}
