package scenario

import (
	"math/rand/v2"
	"strconv"

	"stayline/internal/base/limit"
	"stayline/internal/provision/directory"
)

const (
	queueArea = 297
	// These extensions are longer than any other phone's.
	firstQueue, firstAgent = 60_000_000, 61_000_000
	// One agent in sharedAgent serves its tenant's next busier queue too.
	sharedAgent = 4
	maxAgents   = 4000
)

// Queue is reached by its Number.
type Queue struct {
	Tenant            int
	Extension, Number string
	Weight            float64 // Its share of the calls to queues.
	Agents            []int
}

func (s *Scenario) checkQueues(c *checker) {
	within(c, "agents", s.Agents, 0, maxAgents)
	within(c, "queues", s.Queues, min(1, s.Agents), s.Agents)
	c.skew("queue_skew", s.QueueSkew)
	c.require(s.Queues > 0 || s.CallMix.Queue == 0, "call_mix.queue", "is above 0, but there are no queues")
}

// addQueues deals queues to tenants, and agents to queues, by their shares of calls. Agents are phones of their own.
func (p *Population) addQueues(random *rand.Rand) {
	s := p.scenario
	weights, lacking, busier := s.QueueSkew.Weights(s.Queues), s.TenantCallSkew.Weights(s.Tenants), map[int]int{}
	for t := range p.Tenants {
		p.Tenants[t].CallWeight *= 1 - s.CallMix.Queue
	}
	for i, extra := range apportion(s.Agents-s.Queues, weights) {
		q := Queue{Tenant: neediest(lacking, weights[i]), Extension: strconv.Itoa(firstQueue + i), Number: publicNumber(queueArea, i), Weight: weights[i]}
		p.Tenants[q.Tenant].CallWeight += s.CallMix.Queue * q.Weight
		for n := range 1 + extra {
			q.Agents = append(q.Agents, p.addAgent(q.Tenant, random))
			if other, has := busier[q.Tenant]; has && n%sharedAgent == 1 {
				p.Queues[other].Agents = append(p.Queues[other].Agents, q.Agents[n])
			}
		}
		p.Queues, busier[q.Tenant] = append(p.Queues, q), i
	}
}

// addAgent adds a phone that is connected as a random other one is.
func (p *Population) addAgent(tenant int, random *rand.Rand) int {
	agent, i := p.Phones[random.IntN(p.scenario.Phones)], len(p.Phones)
	agent.Index, agent.Tenant, agent.Extension, agent.Direct, agent.Agent = i, tenant, strconv.Itoa(firstAgent+i), publicNumber(directArea, i), true
	p.Phones, p.Tenants[tenant].Phones = append(p.Phones, agent), append(p.Tenants[tenant].Phones, i)
	return i
}

func (p *Population) provisionQueues(file *directory.File) {
	for _, q := range p.Queues {
		entry := directory.Queue{Extension: q.Extension, RingSeconds: limit.Positive(p.scenario.Ring[1]) + 30}
		for _, agent := range q.Agents {
			entry.Agents = append(entry.Agents, p.destination(agent))
		}
		tenant := &file.Tenants[q.Tenant]
		tenant.Queues = append(tenant.Queues, entry)
		tenant.Numbers = append(tenant.Numbers, directory.Number{Number: q.Number, Destination: directory.Destination(q.Extension)})
	}
}
