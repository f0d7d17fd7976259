package member

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	voting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_member_voting", Help: "1 while this member votes and knows a leader, in both logs.",
	})
	rejoins = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_member_joins_total", Help: "Times that this member joined a log as a learner, on a new, empty or old disk.",
	})
	syncSeconds = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_member_disk_sync_seconds", Help: "The quickest of the last few synced writes to the member's disk.",
	})
	freeBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_member_disk_free_bytes", Help: "Free space on the member's disk.",
	})
)
