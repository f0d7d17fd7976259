package sim

import (
	"slices"
	"time"

	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/queues"
	"stayline/internal/records"
)

// The promises of queues, judged from the INVITEs that agents get and from the records.

// queuerOf returns the caller whom an end was rung for, or nil.
func (s *stage) queuerOf(e *end) *queuer {
	_, from := e.Users()
	if i := slices.IndexFunc(s.queuers, func(q *queuer) bool { return q.number == from }); i >= 0 && !e.Caller && e.party.stage == s && e.party != s.alice {
		return s.queuers[i]
	}
	return nil
}

func (s *stage) offersOf(q *queuer) (offers []*end) {
	for _, e := range s.world.street.ends {
		if s.queuerOf(e) == q {
			offers = append(offers, e)
		}
	}
	return offers
}

func (s *stage) queue(extension string) directory.Queue {
	q, _ := s.world.directory().Queue(s.alice.Domain[:2], extension)
	return q
}

// Without a fault, an agent rings within offerTime and offerTrips between sites of the decision.
const (
	offerTime  = 250 * time.Millisecond
	offerTrips = 16
)

// checkOffer is for each end as it begins to ring.
func (s *stage) checkOffer(e *end) {
	w, q := s.world, s.queuerOf(e)
	if q == nil || q.queue == unstaffed || s.mayRingAgain() {
		return
	}
	decidable := q.from // The offer cannot have been decided before.
	if !w.plan.Rough && !s.struckSince(decidable) {
		decidable = max(decidable, w.now-offerTime-offerTrips*w.plan.SiteRTT)
	}
	for _, other := range w.street.ends {
		if other.party == e.party && other.End.Ended != 0 {
			decidable = max(decidable, sinceStart(other.End.Ended))
		}
		// A phone's own INVITE may cross the offer.
		if other != e && other.party == e.party && other.End.Ended == 0 && !other.Over() && (!other.Caller || other.Answered != 0 && e.party != s.carrier) {
			w.fail("%v is offered %s while it has another call", e, q.number)
		}
	}
	ahead := 0
	for _, other := range s.queuers {
		first := other.queue == q.queue && other.by <= q.from || s.queue(other.queue).Priority > s.queue(q.queue).Priority && other.by <= decidable
		if first && (other.End.Ended == 0 || other.callback) && len(s.offersOf(other)) == 0 {
			ahead++
		}
	}
	if ahead > s.idleAgents(q.queue) {
		w.fail("%s is offered to %v before %d callers who are ahead of it", q.number, e, ahead)
	}
}

// idleAgents counts those that may have been kept for earlier callers.
func (s *stage) idleAgents(queue string) (idle int) {
	for _, p := range []*party{s.bob, s.carol} {
		engaged := func(e *end) bool { return e.party == p && !e.Over() }
		if slices.Contains(s.queue(queue).Agents, directory.Destination(p.User)) && !slices.ContainsFunc(s.world.street.ends, engaged) {
			idle++
		}
	}
	return idle
}

// checkQueues holds each queue's report against its callers and their records, once every call is over.
func (s *stage) checkQueues() {
	w := s.world
	if !w.plan.Queues {
		return
	}
	tenant := notes.TenantOf(w.directory(), s.alice.Domain[:2])
	all := w.directory().Queues(tenant.Name)
	tallied := ledger.Inspect(w.store.ledger, queues.Tally(tenant, all))
	for i, queue := range all {
		got, want := queues.CountsIn(tallied, i, epoch), s.recordedCounts(tenant.Name, queue.Extension)
		if got.AnsweredWaitMS = 0; got != want {
			w.fail("queue %s reports %+v, and its records say %+v", queue.Extension, got, want)
		}
		var dialled, heard int64
		for _, q := range s.queuers {
			if q.queue == queue.Extension {
				if dialled++; q.by != runLimit {
					heard++
				}
			}
		}
		if got.Joined < heard || got.Joined > dialled {
			w.fail("queue %s counts %d callers; %d dialled it and %d heard its answer", queue.Extension, got.Joined, dialled, heard)
		}
	}
	for _, agent := range ledger.Inspect(w.store.ledger, &ledger.Survey{Tenant: tenant, Numbers: []string{bob, carol, outside}, All: true}).Agents {
		if agent.Busy || agent.Offered {
			w.fail("every call is over, and agent %s is %+v", agent.Name, agent)
		}
	}
}

func (s *stage) recordedCounts(tenant, queue string) queues.Counts {
	n := map[records.Outcome]int64{}
	for _, record := range s.world.judge.records {
		for _, visit := range record.Queues {
			if visit.Tenant == tenant && visit.Queue == queue {
				n[visit.Outcome]++
				s.checkVisit(record, visit)
			}
		}
	}
	return queues.Counts{
		Joined:   n[records.Answered] + n[records.Abandoned] + n[records.Overflowed] + n[records.AskedForCallback],
		Answered: n[records.Answered], Abandoned: n[records.Abandoned], Overflowed: n[records.Overflowed],
		CalledBack: n[records.CalledBack], Waiting: n[records.AskedForCallback] - n[records.CalledBack],
	}
}

// checkVisit holds that a caller has kept its time waited, and that the record names the agent who answered.
func (s *stage) checkVisit(record records.Record, visit records.Visit) {
	w := s.world
	agent := w.judge.endOf(records.Leg{SIPCallID: visit.SIPCallID})
	if agent == nil {
		if visit.Outcome == records.Answered || visit.Outcome == records.CalledBack {
			w.fail("no agent answered %+v", visit)
		}
		return
	}
	q, joined := s.queuerOf(agent), visit.JoinedAt.Sub(epoch)
	left := joined + time.Duration(visit.WaitMS)*time.Millisecond
	billed := slices.ContainsFunc(record.Legs, func(l records.Leg) bool {
		return l.SIPCallID == agent.SIPCallID && l.Party == visit.Agent && l.BillableMS == visit.TalkMS
	})
	if (span{q.from, q.by}).miss(joined).Abs() > billingError || left < sinceStart(agent.Answered)-billingError || !billed {
		w.fail("%s joined by %v and %v answered at %v, but the record has %+v", q.number, q.by, agent, sinceStart(agent.Answered), visit)
	}
}
