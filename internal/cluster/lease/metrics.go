package lease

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
		Name: "stayline_lease_length_seconds", Help: "The lease that this server asks for, which grows when renewals are slow.",
	})
	renewalGap = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_lease_renewal_gap_seconds", Help: "Time between one extension of the lease and the next.",
		Buckets: prometheus.ExponentialBuckets(0.005, 2, 10),
	})
)
