package etcd

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	retries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_store_retries_total", Help: "Requests sent again, to another member, after a failure or a delay.",
	})
	recoveries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_store_recovered_batches_total", Help: "Batches whose outcome was read from their receipt.",
	})
	refusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_store_busy_total", Help: "Transactions refused because too many waited.",
	})
	writeSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_store_write_seconds", Help: "Time from sending a batch of writes to its outcome.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
	})
)
