package client

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_ledger_commit_seconds", Help: "Time from proposing a batch to the ledger until its result.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
	})
	resends = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_ledger_resends_total", Help: "Times that this node left a silent connection to the ledger and sent again on another.",
	})
)
