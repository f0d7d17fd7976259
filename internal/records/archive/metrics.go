package archive

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	failing = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "stayline_records_failing", Help: "1 while the archive, a sink or retention fails.",
	}, []string{"task"})
	pendingRecords = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_records_pending", Help: "Call records that are still in the ledger.",
	})
	exported = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_records_exported_total", Help: "Call records that this member delivered.",
	}, []string{"sink"})
)
