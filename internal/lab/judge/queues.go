package judge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/queues"
	"stayline/internal/records"
)

// sameTurn is how far apart two offers may ring that were decided together.
const sameTurn = 250 * time.Millisecond

// Queued sums up the calls to queues.
type Queued struct {
	Joined   int `json:"joined"`
	Answered int `json:"answered"`
	// Hit counts those that were waiting when a fault touched their calls, and LongestLine the most that waited in one queue.
	Hit         int    `json:"hit"`
	LongestLine int    `json:"longest_line"`
	Wait        Spread `json:"wait_ms"`
	// Offer is from when a caller and an agent were both free until the agent rang, and OfferInFault the same around faults.
	Offer        Spread `json:"offer_ms"`
	OfferInFault Spread `json:"offer_in_fault_ms"`
}

// offer is an agent's ringing for a caller.
type offer struct {
	*end
	caller *call
	// ready is since when the caller had been waiting with no agent ringing.
	ready trace.Time
}

// queuer is a caller who heard a queue's answer.
type queuer struct {
	*call
	offers []offer
}

// served is when it first had an offer, or else gave up.
func (q queuer) served() trace.Time {
	if len(q.offers) > 0 {
		return q.offers[0].Invited
	}
	return cmp.Or(q.Ended, forever)
}

func (j *judge) judgeQueues() {
	lines, desks := map[string][]queuer{}, map[int][]offer{}
	var waits []time.Duration
	for _, c := range j.calls {
		if c.Kind != trace.Queue {
			continue
		}
		q := queuer{c, j.offersOf(c)}
		for _, o := range q.offers {
			desks[o.Party.Phone] = append(desks[o.Party.Phone], o)
		}
		if c.Answered == 0 {
			continue
		}
		lines[c.Dialled] = append(lines[c.Dialled], q)
		if j.judgeVisit(q); len(q.offers) > 0 {
			waits = append(waits, max(0, q.served().Sub(c.Answered)))
		}
		if slices.ContainsFunc(c.faults, func(f *fault) bool { return c.Answered <= f.At && f.At <= q.served() }) {
			j.traffic.Queued.Hit++
		}
	}
	j.traffic.Queued.Wait = summarize(waits)
	for _, q := range j.population.Queues {
		j.judgeOrder(lines[q.Number])
		j.judgeKept(lines[q.Number], q.Agents, desks)
	}
	j.judgeOffers(desks)
	j.judgeQueueReports()
}

func (j *judge) offersOf(c *call) (offers []offer) {
	ready := c.Answered
	for _, e := range slices.SortedFunc(slices.Values(c.ends), func(a, b *end) int { return cmp.Compare(a.Invited, b.Invited) }) {
		if !e.Caller && e.Party.Phone >= 0 && j.population.Phones[e.Party.Phone].Agent {
			offers, ready = append(offers, offer{e, c, cmp.Or(ready, e.Invited)}), j.freedAt(e)
		}
	}
	return offers
}

// freedAt is when the cluster could first know that an agent's dialog was over.
func (j *judge) freedAt(e *end) trace.Time {
	if e.Cause == trace.HungUp {
		return e.Ended
	}
	return e.Ended.Add(j.population.Phones[e.Party.Phone].RTT)
}

// slack is how late the lab and its network may make a message.
func (j *judge) slack() time.Duration {
	if j.scenario.Network.EndpointLoss > 0 {
		return j.signalLate + lostCopies
	}
	return j.signalLate
}

// judgeVisit wants the record to have the caller's whole wait, and the agent that it talked to.
func (j *judge) judgeVisit(q queuer) {
	if j.traffic.Queued.Joined++; len(q.records) == 0 {
		return
	}
	visits := q.records[0].Queues
	if len(visits) != 1 || trace.At(visits[0].JoinedAt) > q.Answered.Add(sameTurn) || trace.At(visits[0].JoinedAt) < q.Started.Add(-sameTurn) {
		j.count(scenario.LostPlaces, "%v joined its queue at %v, and its record has %+v", q.call, q.Answered, visits)
		return
	}
	visit := visits[0]
	left := trace.At(visit.JoinedAt).Add(time.Duration(visit.WaitMS) * time.Millisecond)
	named := slices.IndexFunc(q.offers, func(o offer) bool {
		return o.Answered != 0 && o.SIPCallID == visit.SIPCallID && j.population.Phones[o.Party.Phone].Extension == visit.Agent
	})
	talked := slices.IndexFunc(q.offers, func(o offer) bool { return o.Audio.Accepted > 0 })
	switch {
	case (visit.Outcome == records.Answered) != (named >= 0) || talked >= 0 && talked != named:
		j.count(scenario.WrongReports, "%v had %d offers, and its record has %+v", q.call, len(q.offers), visit)
	case named < 0:
	case left < q.offers[named].Answered.Add(-billingError):
		j.count(scenario.LostPlaces, "%v waited until %v, and its record says %v", q.call, q.offers[named].Answered, left)
	default:
		j.traffic.Queued.Answered++
	}
}

// judgeOrder wants no caller to be left waiting after a later one has had an offer. An agent is kept for a caller whose server
// is lost, so that caller's offer may come as much later as the takeover takes.
func (j *judge) judgeOrder(line []queuer) {
	slices.SortFunc(line, func(a, b queuer) int { return cmp.Compare(a.Started, b.Started) })
	for i, q := range line {
		waiting := 1
		for _, earlier := range line[:i] {
			if earlier.served() > q.Answered {
				waiting++
			}
		}
		j.traffic.Queued.LongestLine = max(j.traffic.Queued.LongestLine, waiting)
		for _, later := range line[i+1:] {
			if passed := later.served(); len(later.offers) > 0 && later.Started > q.Answered && passed < min(q.served(), j.runEnd()) && q.served() > j.dueBy(passed) {
				j.count(scenario.LostPlaces, "%v waited from %v to %v, and the later %v had an offer at %v", q.call, q.Answered, q.served(), later.call, passed)
				break
			}
		}
	}
}

// runEnd is when every caller begins to hang up. No time is judged after that, but the order still is.
func (j *judge) runEnd() trace.Time { return j.runStart.Add(j.scenario.Run.Duration()) }

// judgeKept wants an idle agent for each caller who is passed, however briefly.
func (j *judge) judgeKept(line []queuer, agents []int, desks map[int][]offer) {
	for _, q := range line {
		if len(q.offers) == 0 {
			continue
		}
		at, passed, idle := q.served(), 0, 0
		for _, other := range line {
			if other.Answered < q.Started && other.served() > at {
				passed++
			}
		}
		for _, agent := range agents {
			if idle < passed && !slices.ContainsFunc(desks[agent], func(o offer) bool { return o.Invited <= at && at < o.Ended }) {
				idle++
			}
		}
		if passed > idle && !j.unlimited(q.Answered, at) {
			j.count(scenario.LostPlaces, "%v had an offer at %v before %d earlier callers, with %d agents idle", q.call, at, passed, idle)
		}
	}
}

// dueBy returns when an offer must ring that was decided with one which rang at the given time.
func (j *judge) dueBy(rang trace.Time) trace.Time {
	const trips = 8 // Its saves and look-ups may be a site further from the store.
	margin := sameTurn + j.slack() + trips*j.scenario.Network.ClusterRTT.Duration()
	due := rang.Add(margin)
	for _, f := range j.faults {
		if f.felt(rang, due) {
			due = max(due, f.End.Add(time.Second+j.scenario.Network.AddressMove.Duration()+margin), f.unlimitedUntil())
		}
	}
	return due
}

// judgeOffers wants no agent rung while it has a call, and measures how long one was left idle while a caller waited.
func (j *judge) judgeOffers(desks map[int][]offer) {
	var calm, troubled []time.Duration
	for _, phone := range slices.Sorted(maps.Keys(desks)) {
		var last offer
		for _, o := range slices.SortedFunc(slices.Values(desks[phone]), func(a, b offer) int { return cmp.Compare(a.Invited, b.Invited) }) {
			if last.end != nil {
				if o.ready = max(o.ready, j.freedAt(last.end)); o.Invited < last.Ended {
					j.count(scenario.DoubleOffers, "%v rang %v at %v, which had %v until %v", o.caller, o.end, o.Invited, last.caller, last.Ended)
				}
			}
			if last = o; o.ready < j.runStart || o.Invited > j.runEnd() || j.unlimited(o.ready, o.Invited) {
				continue
			}
			delay := max(0, o.Invited.Sub(o.ready))
			j.worst(scenario.OfferDelayMax, delay, "%v rang %v at %v", o.caller, o.end, o.Invited)
			if slices.ContainsFunc(j.faults, func(f *fault) bool { return f.felt(o.ready, o.Invited) }) {
				troubled = append(troubled, delay)
			} else {
				calm = append(calm, delay)
			}
		}
	}
	j.traffic.Queued.Offer, j.traffic.Queued.OfferInFault = summarize(calm), summarize(troubled)
	j.measured[scenario.OfferP99] = j.traffic.Queued.Offer.P99
}

// judgeQueueReports wants each queue's counts to be exactly those of the records, and every agent to be free at the end.
func (j *judge) judgeQueueReports() {
	recorded := map[[2]string]queues.Counts{}
	for _, record := range j.observed.Records {
		for _, visit := range record.Queues {
			key := [2]string{visit.Tenant, visit.Queue}
			counts := recorded[key]
			if counts.Joined++; visit.Outcome == records.Answered {
				counts.Answered++
			} else {
				counts.Abandoned++
			}
			recorded[key] = counts
		}
	}
	for _, report := range j.observed.Queues {
		report.AnsweredWaitMS = 0
		if want := recorded[[2]string{report.Tenant, report.Extension}]; report.Counts != want {
			j.count(scenario.WrongReports, "queue %s of %s reports %+v, and its records have %+v", report.Extension, report.Tenant, report.Counts, want)
		}
	}
	for _, agent := range j.observed.Agents {
		if agent.Status != "in" || agent.State == queues.Busy || agent.State == queues.Ringing {
			j.count(scenario.StuckCalls, "agent %s of %s is %s and %s", agent.Agent, agent.Tenant, agent.Status, agent.State)
		}
	}
}
