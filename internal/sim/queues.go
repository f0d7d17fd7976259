package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/limit"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/trace"
	"stayline/internal/provision/directory"
)

// Stories of queues. In a Queues plan each tenant has these.
const (
	desk      = "600" // Bob alone, with positions and call-backs.
	pair      = "601" // Bob and carol, by longest idle, with a wrap-up.
	everybody = "602" // Rings both.
	ladder    = "603" // Bob, and then carol.
	urgent    = "604" // Bob, ahead of the desk.
	unstaffed = "605" // Holds one caller for a while, and overflows to carol.
	onCall    = "606" // An outside number.

	wrapTime, longestWait = time.Second, 4 * time.Second
	// mayQueue is how long a caller bears having no offer, which is long enough for a leg whose end is silent to be given up.
	mayQueue = 3 * patience
)

var queuesProvisioned = sync.OnceValue(func() directory.Directory {
	file := provisioning()
	for t := range file.Tenants {
		tenant, both := &file.Tenants[t], []directory.Destination{bob, carol}
		tenant.Queues = []directory.Queue{
			{Extension: desk, Agents: both[:1], AnnounceSeconds: 2, Callback: true},
			{Extension: pair, Agents: both, WrapSeconds: int(wrapTime.Seconds())},
			{Extension: everybody, Agents: both, Strategy: directory.RingAll},
			{Extension: ladder, Agents: both, Strategy: directory.InOrder, RingSeconds: 3},
			{Extension: urgent, Agents: both[:1], Priority: 1},
			{Extension: unstaffed, Agents: []directory.Destination{secure}, MaxWaiting: 1, MaxWaitSeconds: limit.Positive(longestWait.Seconds()), Overflow: carol},
			{Extension: onCall, Agents: []directory.Destination{outside}},
		}
		for _, q := range tenant.Queues {
			tenant.Numbers = append(tenant.Numbers, directory.Number{Number: numberOf(t, q.Extension), Destination: directory.Destination(q.Extension)})
		}
	}
	return build(file)
})

// QueueStories lists those of queues. They need a Queues plan.
func QueueStories() []string { return slices.Sorted(maps.Keys(queueStories)) }

const rush = "queue-rush"

var queueStories = map[string]func(*stage){
	rush:               queueRush,
	"queue-of-three":   func(s *stage) { s.serve(s.join(desk, desk, desk), s.bob) },
	"queue-two-agents": func(s *stage) { s.serve(s.join(pair, pair, pair, pair), s.bob, s.carol) },
	"queue-ring-all":   func(s *stage) { s.serve(s.join(everybody, everybody), s.bob, s.carol) },
	"queue-in-order":   func(s *stage) { s.serve(s.join(ladder), s.carol) },
	"queue-outside":    func(s *stage) { s.serve(s.join(onCall), s.carrier) },
	"queue-login":      queueWhileLoggedOut,
	"queue-busy-agent": queueWhileBusy,
	"queue-overflow":   queueOverflows,
	"queue-callback":   queueCallback,
	"queue-transfer":   transferToQueue,
}

// DrawQueues returns a seed's plain, harsh or draining plan, with queues in place of its stories.
func DrawQueues(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 11))
	return withQueues(pick(r, Draw, Draw, Draw, DrawHarsh, DrawDrains)(seed), r, slices.DeleteFunc(QueueStories(), func(story string) bool { return story == rush }))
}

// DrawQueueRaces has dispatchers disagree: most of its plans lose one of three distant sites, and half of its callers come in a rush.
func DrawQueueRaces(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 12))
	return withQueues(pick(r, DrawSites, DrawSites, Draw)(seed), r, append(QueueStories(), slices.Repeat([]string{rush}, len(queueStories))...))
}

func withQueues(plan Plan, r *rand.Rand, stories []string) Plan {
	plan.Queues, plan.Office, plan.Unfinished = true, false, false
	for i := range plan.Calls {
		plan.Calls[i] = pick(r, stories...)
	}
	for i := range plan.Faults { // These stories are longer.
		plan.Faults[i].At *= time.Duration(1 + r.IntN(3))
	}
	return plan
}

// queuer is a caller in a queue. Each has a number of its own, by which the judge knows whom an agent is offered.
type queuer struct {
	*visitor
	number, queue string
	// It took its ticket between these times.
	from, by time.Duration
	// callback says that it has hung up, and still has its place.
	callback bool
}

func (q *queuer) gone() bool { return q.Over() && !q.callback }

// join has a caller join each queue in turn.
func (s *stage) join(queues ...string) (callers []*queuer) {
	for _, queue := range queues {
		q := s.dialQueue(queue)
		q.joins()
		callers = append(callers, q)
	}
	return callers
}

func (s *stage) dialQueue(queue string) *queuer {
	q := &queuer{number: fmt.Sprint("+1212555010", len(s.queuers)), queue: queue, from: s.world.now, by: runLimit}
	q.visitor = &visitor{stage: s, end: s.dialAs(s.carrier, q.number, numberOf(s.tenant, queue))}
	s.queuers, q.withCluster = append(s.queuers, q), true
	return q
}

func (q *queuer) joins() {
	q.connected(q.end)
	q.by = q.world.now
}

// queueRush has the callers of queues that share an agent dial at once.
func queueRush(s *stage) {
	callers := []*queuer{s.dialQueue(desk), s.dialQueue(everybody), s.dialQueue(urgent)}
	for _, q := range callers {
		q.joins()
	}
	s.serve(callers, s.bob, s.carol)
}

// inLine is keep for all the callers, who must be sent music unless an agent has answered them.
func (s *stage) inLine(callers []*queuer, done func() bool) {
	w, began, silent := s.world, s.world.now, map[*queuer]time.Duration{}
	for ; !done(); s.wait() {
		for _, q := range callers {
			if q.gone() {
				s.excuse(append(s.rivals, q.end)...)
				s.broken("the call of %s was lost in its queue, with %s", q.number, q.Cause)
			}
			if q.callback || q.fed() || slices.ContainsFunc(s.offersOf(q), (*end).Up) {
				silent[q] = w.now
			} else if w.now-max(began, silent[q], w.judge.excusedAt, w.faults.lastAt) > silenceLimit {
				s.excuse(s.rivals...)
				s.broken("%s hears nothing in its queue", q.number)
			}
		}
		if s.overdue(max(began, w.faults.lastAt), mayQueue) {
			s.hope(!w.plan.Fixed, "an agent can be reached") // Its registration may have gone with its address.
			s.broken("%d callers wait, and get no further", len(callers))
		}
	}
}

// serve has the agents take all the callers, one after another.
func (s *stage) serve(callers []*queuer, agents ...*party) {
	rung := func(p *party) bool { return len(p.offered) > 0 }
	for len(callers) > 0 {
		s.inLine(callers, func() bool { return slices.ContainsFunc(agents, rung) })
		offer := s.ring(agents[slices.IndexFunc(agents, rung)], func() bool { return false })
		if !offer.Ringing() {
			continue
		}
		offer.Answer()
		s.rivals = append(s.rivals, offer)
		if q := s.queuerOf(offer); q.callback && q.isCalledBack(offer) || !q.callback && q.isAnswered(offer) {
			callers = slices.DeleteFunc(callers, func(other *queuer) bool { return other == q })
		}
	}
}

// isAnswered reports false if the offer was withdrawn as the agent answered it.
func (q *queuer) isAnswered(agent *end) bool {
	q.await(patience, func() bool { return agent.Over() || agent.confirmedAt != 0 && q.world.judge.bridged(agent) })
	if q.excuse(agent); agent.Over() {
		return false
	}
	q.withCluster = false
	q.talk(q.end, agent)
	if q.world.rand.IntN(2) == 0 {
		q.hangUp(agent, q.end)
	} else {
		q.hangUp(q.end, agent)
	}
	return true
}

func (q *queuer) isCalledBack(agent *end) bool {
	v := &visitor{stage: q.stage, end: agent}
	v.await(patience, func() bool { return agent.Over() || agent.confirmedAt != 0 && v.fed() })
	if v.excuse(agent); agent.Over() {
		return false
	}
	v.withCluster = true
	for put := false; !put; put = v.isPutThrough(v.carrier) {
		v.stay(func() bool { return len(v.carrier.offered) > 0 || v.times("callback_failed") > 0 })
		v.hope(len(v.carrier.offered) > 0, "the carrier can be reached")
		if to, _ := v.carrier.offered[0].Users(); to != q.number {
			v.broken("%s was called in place of %s", to, q.number)
		}
	}
	return true
}

// dialCode has bob change his status.
func (s *stage) dialCode(code, confirmation string) {
	v := s.visit(s.bob, code)
	if v.isDismissed(); v.times(confirmation) != len(v.said()) {
		s.broken("%v dialled %s, and was told %q", v.end, code, v.said())
	}
}

// queueWhileLoggedOut has callers of two priorities gather, and one give up, before their agent comes back.
func queueWhileLoggedOut(s *stage) {
	s.dialCode("*23", "agent_out")
	callers := s.join(desk, desk, desk, urgent)
	s.inLine(callers, func() bool { return callers[2].times("you_are_caller three") > 0 })
	callers[0].HangUp(trace.HungUp)
	s.inLine(callers[1:], func() bool { return callers[1].times("you_are_next") > 0 })
	if len(s.bob.offered) > 0 {
		s.broken("an agent was rung while it was logged out")
	}
	s.dialCode("*22", "agent_in")
	s.serve(callers[1:], s.bob)
}

func queueWhileBusy(s *stage) {
	agent, colleague := s.call(s.bob, alice, s.alice)
	callers := s.join(desk)
	s.talk(agent, colleague)
	s.hangUp(colleague, agent)
	s.serve(callers, s.bob)
}

// queueOverflows turns one caller away at once, and the other after its time.
func queueOverflows(s *stage) {
	callers := s.join(unstaffed, unstaffed)
	first := callers[0]
	s.serve(callers, s.carol)
	if waited := sinceStart(s.offersOf(first)[0].Invited) - first.from; waited < longestWait*9/10 {
		s.broken("%s overflowed after only %v", first.number, waited)
	}
}

// queueCallback has the second of three callers hang up, and keep its turn.
func queueCallback(s *stage) {
	s.dialCode("*24", "agent_paused")
	callers := s.join(desk, desk, desk)
	q := callers[1]
	q.callback = true
	for !q.Over() && q.times("callback_promise") == 0 {
		s.inLine(callers, func() bool { return q.Over() || len(q.said()) > q.heard })
		q.heard = len(q.said())
		s.keyIn(q.end, "1")
	}
	q.isDismissed()
	s.dialCode("*22", "agent_in")
	s.serve(callers, s.bob)
}

func transferToQueue(s *stage) {
	customer, transferor := s.call(s.carrier, alice, s.alice)
	s.queuers = []*queuer{{visitor: &visitor{stage: s, end: customer}, number: outside, queue: desk, from: s.world.now, by: runLimit}}
	transferor.Refer(desk, nil)
	if !s.transferred(transferor, customer) {
		s.transferFailed(transferor)
		s.hope(false, "the transfer is made")
	}
	transferor.HangUp(trace.Transferred)
	s.queuers[0].by, customer.withCluster = s.world.now, true
	s.serve(slices.Clone(s.queuers), s.bob)
}

// dialAs is dial with the caller's and the callee's numbers as they are to be sent.
func (s *stage) dialAs(from *party, user, number string) *end {
	s.dialledAt = s.world.now
	e := &end{party: from}
	var err error
	if e.Leg, err = from.Dial(user, number, ua.Use{User: e}); err != nil {
		panic(err)
	}
	s.world.street.ends = append(s.world.street.ends, e)
	return e
}
