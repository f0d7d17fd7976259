package directory

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stayline/internal/base/limit"
)

// Queue is an extension that answers, and keeps its callers in order until an agent is free.
type Queue struct {
	Extension string `yaml:"extension" json:"extension"`
	// Name is shown before the caller on the agent's phone, unless the number that was dialled has a name.
	Name string `yaml:"name,omitempty" json:"name,omitempty"`
	// Agents are phones of the tenant and outside numbers.
	Agents   []Destination `yaml:"agents" json:"agents"`
	Strategy Strategy      `yaml:"strategy,omitempty" json:"strategy,omitempty" doc:"longest_idle (the default), ring_all or in_order."`
	// Priority decides between queues that share an agent. The higher is served first.
	Priority int `yaml:"priority,omitempty" json:"priority,omitempty"`
	// PriorityNumbers puts a caller who has dialled one of them, or calls from one, ahead of the others.
	PriorityNumbers []string       `yaml:"priority_numbers,omitempty" json:"priority_numbers,omitempty"`
	RingSeconds     limit.Positive `yaml:"ring_s,omitempty" json:"ring_s,omitempty" minimum:"1"`
	WrapSeconds     int            `yaml:"wrap_s,omitempty" json:"wrap_s,omitempty"`
	// Music is given as a tenant's is, and takes its place.
	Music string `yaml:"music,omitempty" json:"music,omitempty"`
	// AnnounceSeconds is how often a caller is told its position; with 0, never.
	AnnounceSeconds int `yaml:"announce_s,omitempty" json:"announce_s,omitempty"`
	// MaxWaiting and MaxWaitSeconds send a caller to Overflow. Without one, the call then ends. Neither has a default.
	MaxWaiting     limit.Positive `yaml:"max_waiting,omitempty" json:"max_waiting,omitempty" minimum:"1"`
	MaxWaitSeconds limit.Positive `yaml:"max_wait_s,omitempty" json:"max_wait_s,omitempty" minimum:"1"`
	Overflow       Destination    `yaml:"overflow,omitempty" json:"overflow,omitempty"`
	// Callback lets a caller press 1, hang up, and be called when its turn comes.
	Callback bool      `yaml:"callback,omitempty" json:"callback,omitempty"`
	Hours    *Hours    `yaml:"hours,omitempty" json:"hours,omitempty"`
	Record   Recording `yaml:"record,omitempty" json:"record,omitempty" level:"2" doc:"always, on_demand or never."`
}

// TenantQueue is a queue in a listing.
type TenantQueue struct {
	Tenant string `json:"tenant"`
	Queue
}

// Strategy says which of the free agents a caller is offered to.
type Strategy string

// The strategies. An empty one is LongestIdle.
const (
	LongestIdle Strategy = "longest_idle"
	RingAll     Strategy = "ring_all"
	InOrder     Strategy = "in_order"
)

const (
	maxAgents        = 5000
	maxPriority      = 100
	maxPauseSeconds  = 3600
	defaultAgentRing = 15
)

var strategy = newForm(`longest_idle|ring_all|in_order`, "longest_idle, ring_all or in_order")

// Ring is how long an offer rings.
func (q Queue) Ring() time.Duration {
	return time.Duration(cmp.Or(q.RingSeconds, defaultAgentRing)) * time.Second
}

// Queue implements Directory.
func (s *Snapshot) Queue(tenant, extension string) (Queue, bool) {
	return decode[Queue](s.get(KindQueue, tenant, extension))
}

// Queues implements Directory.
func (s *Snapshot) Queues(tenant string) []Queue { return collect[Queue](s, KindQueue, tenant) }

// HasQueues implements Directory.
func (s *Snapshot) HasQueues(tenant string) bool {
	for range s.table.Scan(prefix(KindQueue, tenant), "") {
		return true
	}
	return false
}

func (q Queue) name() string             { return q.Extension }
func (q Queue) addTo(t *Tenant)          { t.Queues = append(t.Queues, q) }
func (q Queue) listed(tenant string) any { return TenantQueue{tenant, q} }

func (q Queue) destinations() map[string]Destination {
	all := map[string]Destination{}
	for i, agent := range q.Agents {
		all[fmt.Sprint("agents.", i)] = agent
	}
	if q.Overflow != "" {
		all["overflow"] = q.Overflow
	}
	return q.Hours.with(all)
}

func (q Queue) check(e *edit, at place) {
	e.checkRecording(at, q.Record)
	e.optional(at, "name", q.Name, text)
	e.optional(at, "strategy", string(q.Strategy), strategy)
	e.within(at, "priority", q.Priority, maxPriority)
	e.positive(at, "ring_s", q.RingSeconds, maxRingSeconds)
	e.within(at, "wrap_s", q.WrapSeconds, maxPauseSeconds)
	e.within(at, "announce_s", q.AnnounceSeconds, maxPauseSeconds)
	e.positive(at, "max_waiting", q.MaxWaiting, maxCount)
	e.positive(at, "max_wait_s", q.MaxWaitSeconds, maxCallSeconds)
	e.checkHours(at, q.Hours)
	for i, number := range bounded(e, at, "priority_numbers", q.PriorityNumbers, 0, maxListLength) {
		e.match(at, fmt.Sprint("priority_numbers.", i), number, e164)
	}
	if string(q.Overflow) == q.Extension {
		e.fail(at, "overflow", "a queue cannot overflow into itself; name a mailbox, a phone or another queue")
	}
	seen := map[Destination]bool{}
	for i, agent := range bounded(e, at, "agents", q.Agents, 1, maxAgents) {
		switch field := fmt.Sprint("agents.", i); {
		case !extension.fits(string(agent)):
			e.fail(at, field, "an agent is a phone's extension or an outside number, and %.40q is neither", agent)
		case seen[agent]:
			e.fail(at, field, "agent %s is listed twice", agent)
		}
		seen[agent] = true
	}
}

// checkAgents makes each agent one person under one name. Under two, it could be offered two callers.
// One that is stored so already stands in the way of no other change.
func (e *edit) checkAgents(next *Snapshot, tenant string) {
	for _, q := range next.Queues(tenant) {
		old, _ := e.base.Queue(tenant, q.Extension)
		for i, agent := range q.Agents {
			problem := next.unfitAgent(tenant, string(agent))
			if problem != "" && (problem != e.base.unfitAgent(tenant, string(agent)) || !slices.Contains(old.Agents, agent)) {
				e.failAt(Ref{KindQueue, tenant, q.Extension}, fmt.Sprint("agents.", i), "agent %s %s", agent, problem)
			}
		}
	}
}

func (s *Snapshot) unfitAgent(tenant, agent string) string {
	named, inside := s.Named(tenant, agent)
	switch owner, _, _ := s.Number(agent); {
	case inside && named.Kind == KindPhone:
		return ""
	case inside:
		return fmt.Sprintf("is a %s; list phones and outside numbers", named.Kind)
	case !e164.fits(agent):
		return "is no phone; write an outside number in E.164 form with its plus, such as +12025550100"
	case owner == tenant:
		return "is one of the tenant's own numbers; list the phone's extension"
	}
	return ""
}
