package engine

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Dropped counts audio packets that went no further, by reason.
var Dropped = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stayline_media_dropped_packets_total",
	Help: "Audio packets that the relay did not pass on, by reason.",
}, []string{"reason"})

// The reasons that engines share.
var (
	Unsent   = Dropped.WithLabelValues("send_failed")
	Oversize = Dropped.WithLabelValues("oversize")
	Withheld = Dropped.WithLabelValues("gate_closed")
)
