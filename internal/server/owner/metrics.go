package owner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	callsOwned = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_calls", Help: "Calls that this server owns.",
	})
	callsEnded = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_calls_ended_total", Help: "Call records written, by cause.",
	}, []string{"cause"})
	callsClaimed = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_calls_claimed_total", Help: "Calls claimed from another server, by takeover or handover.",
	}, []string{"by"})
	staleLookups = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_stale_lookups_total", Help: "New calls that were routed again, since the nearest member's copy of a phone was behind.",
	})
)
