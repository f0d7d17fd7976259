package judge_test

import (
	"fmt"
	"testing"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/queues"
	"stayline/internal/records"
)

// queue has two callers join at 41 s and 42 s. Their one agent rings at the given times, and talks for 3 s. It returns the first's visit.
func (y *story) queue(rings ...float64) *records.Visit {
	y.scenario.Agents, y.scenario.Queues = 1, 1
	people := scenario.Populate(y.scenario)
	q := people.Queues[0]
	visits := make([]records.Visit, len(rings))
	for i, rang := range rings {
		id, joined := trace.CallID(6+i), float64(41+i)
		y.addCall(&trace.Call{ID: id, Kind: trace.Queue, Dialled: q.Number, Started: at(joined), Status: 200, StatusAt: at(joined), Answered: at(joined), Ended: at(rang + 3)})
		agent := &trace.End{
			ID: trace.EndID(id) * 10, Call: id, Party: trace.Party{Phone: q.Agents[0], Trunk: -1}, SIPCallID: fmt.Sprint("agent", i),
			Invited: at(rang), Answered: at(rang), Ended: at(rang + 3), Cause: trace.HungUp,
		}
		y.log(rang+3, trace.Event{End: agent})
		visits[i] = records.Visit{
			Queue: q.Extension, JoinedAt: wall(joined), WaitMS: int64(1000 * (rang - joined)), Outcome: records.Answered,
			Agent: people.Phones[q.Agents[0]].Extension, SIPCallID: agent.SIPCallID,
		}
		y.observed.Records[len(y.observed.Records)-1].Queues = visits[i : i+1]
	}
	y.observed.Queues = []queues.Report{{Extension: q.Extension, Counts: queues.Counts{Joined: 2, Answered: 2}}}
	return &visits[0]
}

func TestASoundQueuePasses(t *testing.T) {
	y := newStory(t)
	y.queue(41.01, 44.04)
	if report := y.judge(); report.Verdict != judge.Pass || report.Traffic.Queued.Answered != 2 || report.Traffic.Queued.Offer.Worst != 30 {
		t.Error(report.Summary())
	}
}

func init() {
	broken = append(broken, []doctored{
		{"caller overtaken", scenario.LostPlaces, func(y *story) { y.queue(45.1, 42.1) }},
		{"caller overtaken as the run ends", scenario.LostPlaces, func(y *story) { y.queue(float64(y.scenario.Run)+4, float64(y.scenario.Run)+1) }},
		{"wait begun anew", scenario.LostPlaces, func(y *story) { y.queue(44, 47).JoinedAt = wall(43) }},
		{"wait cut short", scenario.LostPlaces, func(y *story) { y.queue(44, 47).WaitMS = 1000 }},
		{"agent rung in a call", scenario.DoubleOffers, func(y *story) { y.queue(41.1, 44) }},
		{"agent left idle", scenario.OfferDelayMax, func(y *story) { y.scenario.Pass[scenario.OfferDelayMax] = 1000; y.queue(41.1, 45.2) }},
		{"wrong agent recorded", scenario.WrongReports, func(y *story) { y.queue(41.1, 44.2).Agent = "1000" }},
		{"answer counted twice", scenario.WrongReports, func(y *story) { y.queue(41.1, 44.2); y.observed.Queues[0].Answered++ }},
		{"agent stuck as busy", scenario.StuckCalls, func(y *story) { y.observed.Agents = []queues.Agent{{Status: "in", State: queues.Busy}} }},
	}...)
}
