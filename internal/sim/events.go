package sim

import (
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call/order"
	"stayline/internal/cluster"
	published "stayline/internal/events"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/records"
	"stayline/internal/store"
)

// DrawFollowed returns a seed's plan of any kind of calls, with their events. In the plain ones the API places and transfers some.
func DrawFollowed(seed uint64) Plan {
	r := rand.New(rand.NewPCG(seed, 12))
	plan := pick(r, Draw, DrawRecorded, DrawAnswered, DrawQueues)(seed)
	if plan.Followed, plan.Unfinished = true, false; !plan.Office && !plan.Queues {
		plan.Calls[0] = pick(r, OrderedStories()...)
	}
	return plan
}

// OrderedStories lists those in which the API acts for a phone.
func OrderedStories() []string { return slices.Sorted(maps.Keys(orderedStories)) }

var orderedStories = map[string]func(*stage){"placed": placeByOrder, "transferred-by-order": transferByOrder}

// insist gives an order to a server after another until done, as the API does.
func (s *stage) insist(id ident.CallID, given order.Order, done func(confirmed bool) bool) {
	w, confirmed := s.world, false
	for since := w.now; !done(confirmed) && !s.overdue(since, patience); s.pause(packetTime) {
		if servers := w.store.view.SortedServers(); len(servers) > 0 {
			if in := w.incarnations[pick(w.rand, servers...).Incarnation]; in != nil && in.server != nil {
				in.loop.Post(func() {
					in.server.Order(id, given, func(refusal order.Refusal, answered bool) { confirmed = confirmed || answered && refusal == "" })
				})
			}
		}
	}
}

func placeByOrder(s *stage) {
	given := order.Order{Key: "story", Tenant: provisioning().Tenants[s.tenant].Name, Action: order.Place, Party: alice, To: outside}
	id := given.CallID(notes.Tenant{Name: given.Tenant})
	s.dialledAt = s.world.now
	s.insist(id, given, func(bool) bool { return len(s.world.store.notes(order.PlacedPrefix+string(id)).Notes) > 0 })
	phone := s.ring(s.alice, func() bool { return s.world.store.ledger.CallIsOver(id) })
	s.hope(phone != nil && phone.Ringing(), "the phone rings")
	phone.Answer()
	var callee *end
	for callee == nil || callee.Over() {
		if callee != nil && !s.mayRingAgain() {
			s.broken("%v was cleared as it answered", callee)
		}
		callee = s.mustRing(phone, s.carrier)
		callee.Answer()
		s.hope(s.await(patience, func() bool { return s.hears(phone, callee) || callee.Over() }), "the call is answered")
	}
	s.talk(phone, callee)
	if s.hangUp(callee, phone); len(s.alice.offered) > 0 && !s.mayRingAgain() {
		s.broken("one order has rung its phone twice")
	}
}

func transferByOrder(s *stage) {
	customer, transferor := s.call(s.carrier, alice, s.alice)
	var id ident.CallID
	for _, call := range s.world.store.liveCalls() {
		if owned, _ := call.Owned(); owned.Summary.SIPCallID == customer.SIPCallID {
			id = call.ID
		}
	}
	given := order.Order{Key: "story", Tenant: provisioning().Tenants[s.tenant].Name, Action: order.Transfer, To: bob}
	s.insist(id, given, func(confirmed bool) bool { return confirmed || customer.Over() })
	var rung []*end
	for e := s.ring(s.bob, transferor.Over); e != nil; e = s.ring(s.bob, transferor.Over) {
		if len(rung) > 0 && !s.mayRingAgain() {
			s.broken("%v was rung twice for one order", e)
		}
		if rung = append(rung, e); e.Ringing() {
			e.Answer()
		}
	}
	if !transferor.Over() {
		s.talk(customer, transferor)
		s.hope(false, "the transfer is made")
	}
	s.excuse(customer, transferor)
	target := s.survivor(rung...)
	s.talk(customer, target)
	s.hangUp(target, customer)
}

func (w *world) openEvents() {
	if w.plan.Followed {
		w.store.apply(store.Txn{Then: []store.Op{{Key: cluster.FollowedKey(""), Value: codec.Encode(cluster.Followed{Until: math.MaxInt64})}}})
		w.store.ledger.Apply(0, ledger.Lone(&ledger.Commit{Txns: []notes.Txn{published.LogOf(notes.Tenant{}).Open()}}))
	}
}

// eventGrammar has what may be told of a call, of each of its parties, of each agent in it, and of its recording.
var eventGrammar = regexp.MustCompile(`^(call\.started (queue\.joined queue\.left )*call\.ended ` +
	`|(call\.ringing (call\.missed )?|call\.answered (call\.ringing |call\.held |call\.resumed )*(call\.left |$))*` +
	`|(agent\.offered agent\.missed |(agent\.offered )?agent\.answered agent\.finished )*` +
	`|(recording\.paused |recording\.resumed )*(recording\.started (recording\.paused |recording\.resumed )*recording\.stopped )?)$`)

// judgeEvents holds each call's events to that grammar, and to its record.
func (w *world) judgeEvents() {
	if !w.plan.Followed {
		return
	}
	told, causes := map[string]string{}, map[ident.CallID]string{}
	for _, note := range w.store.notes(published.LogOf(notes.Tenant{}).Entries()).Notes {
		e, _ := published.Read(note)
		if e.Type == published.AgentStatus {
			continue
		}
		about, _, _ := strings.Cut(strings.Replace(string(e.Type), "queue", "call", 1), ".")
		told[string(e.Call)+" "+about+" "+e.Party] += string(e.Type) + " "
		causes[e.Call] += e.Cause
	}
	for _, about := range slices.Sorted(maps.Keys(told)) {
		if !eventGrammar.MatchString(told[about]) {
			w.fail("the events of %s are %s", about, told[about])
		}
	}
	for _, r := range w.judge.records {
		answered := slices.ContainsFunc(r.Queues, func(v records.Visit) bool { return v.Outcome == records.Answered })
		if r.Tenant != "" && r.Cause != "overloaded" && (!strings.HasSuffix(causes[r.ID], r.Cause) || answered != strings.Contains(causes[r.ID], string(records.Answered))) {
			w.fail("call %s ended with %s after %v, and its events say %q", r.ID, r.Cause, r.Queues, causes[r.ID])
		}
	}
}
