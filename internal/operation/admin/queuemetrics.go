package admin

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"stayline/internal/queues"
)

// Every node reports every queue.
var queueMetrics = []struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(queues.Report) float64
}{
	{queueDesc("joined_total", "Callers who have joined the queue."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.Joined) }},
	{queueDesc("answered_total", "Callers whom an agent answered."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.Answered) }},
	{queueDesc("abandoned_total", "Callers who gave up."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.Abandoned) }},
	{queueDesc("called_back_total", "Call-backs that an agent took."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.CalledBack) }},
	{queueDesc("overflowed_total", "Callers who met a limit."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.Overflowed) }},
	{queueDesc("answered_wait_seconds_total", "The waits of those who were answered."), prometheus.CounterValue, func(r queues.Report) float64 { return float64(r.AnsweredWaitMS) / 1000 }},
	{queueDesc("waiting", "Callers who wait now."), prometheus.GaugeValue, func(r queues.Report) float64 { return float64(r.Waiting) }},
	{queueDesc("longest_wait_seconds", "The longest of their waits so far."), prometheus.GaugeValue, func(r queues.Report) float64 { return float64(r.LongestWaitMS) / 1000 }},
	{queueDesc("agents_in", "Agents that are logged in, not paused, and can be rung."), prometheus.GaugeValue, func(r queues.Report) float64 { return float64(r.AgentsIn) }},
	{queueDesc("agents_free", "Those of them that are idle."), prometheus.GaugeValue, func(r queues.Report) float64 { return float64(r.AgentsFree) }},
}

func queueDesc(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("stayline_queue_"+name, help, []string{"tenant", "queue"}, nil)
}

// collectQueues stops where the ledger does not answer, which stayline_store_reachable shows.
func (s stateCollector) collectQueues(ctx context.Context, out chan<- prometheus.Metric) {
	for dir, after := s.Provisioning.Current(), ""; ; {
		reports, last, err := queueReports(ctx, s.Ledger, dir, "", after, math.MaxInt, time.Time{})
		if after = last; err != nil || reports == nil {
			return
		}
		for _, report := range reports {
			for _, metric := range queueMetrics {
				out <- prometheus.MustNewConstMetric(metric.desc, metric.kind, metric.value(report), report.Tenant, report.Extension)
			}
		}
	}
}
