package warden

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	droppedPackets = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_lease_dropped_packets_total", Help: "Lease packets that were forged, malformed or could not be sent.",
	}, []string{"reason"})
	verdicts = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_lease_verdicts_total", Help: "Verdicts of this server's lease holder.",
	}, []string{"kind"})
	leaseLength = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_lease_length_seconds", Help: "The lease that this server asks for, which follows the delays of its renewals.",
	})
	renewalGap = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_lease_renewal_gap_seconds", Help: "Time between one extension of the lease and the next.",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 10),
	})
	refreshTime = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_gate_refresh_seconds", Help: "Time taken to move the kernel's deadline.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 4, 7),
	})
	refreshFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_gate_refresh_failures_total", Help: "Times that the kernel's deadline could not be moved.",
	})
)

func (t *tally) record() {
	for _, gap := range t.Gaps {
		renewalGap.Observe(gap.Seconds())
	}
	for _, took := range t.Refreshes {
		refreshTime.Observe(took.Seconds())
	}
	refreshFailures.Add(float64(t.Failures))
	droppedPackets.WithLabelValues("forged").Add(float64(t.Dropped.Forged))
	droppedPackets.WithLabelValues("malformed").Add(float64(t.Dropped.Malformed))
	droppedPackets.WithLabelValues("unsent").Add(float64(t.Dropped.Unsent))
}
