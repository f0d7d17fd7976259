package server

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
	callsRefused = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_calls_refused_total", Help: "New calls refused with 503 because the server or the store was full.",
	})
	callsClaimed = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_calls_claimed_total", Help: "Calls claimed from another server, by takeover or handover.",
	}, []string{"by"})
	staleRefused = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_stale_orders_total", Help: "Messages from other servers refused for a fenced incarnation or an older epoch.",
	}, []string{"reason"})
	dropped = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_call_messages_dropped_total", Help: "Messages of calls dropped because a queue was full or they waited too long.",
	}, []string{"queue"})
)
