package voter

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	leading = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_ledger_leading", Help: "1 while this member leads the ledger.",
	})
	appliedEntries = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_ledger_applied_entries_total", Help: "Entries of the ledger's log that this member has applied.",
	})
	backlogBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_ledger_backlog_bytes", Help: "Batches that this member has taken and not yet applied.",
	})
	windowBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_ledger_window_bytes", Help: "How much of the ordinary batches this member may have unapplied in its log while it leads.",
	})
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "stayline_ledger_sync_seconds", Help: "Time to write and sync one group of the ledger's entries.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})
	snapshotBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_ledger_snapshot_bytes", Help: "Size on disk of this member's last snapshot of the ledger.",
	})
	snapshotFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_ledger_snapshot_failures_total", Help: "Snapshots of the ledger that this member could not save.",
	})
)
