package part

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The counters that several parts share.
var (
	StaleRefused = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_stale_orders_total", Help: "Messages from other servers refused for a fenced incarnation or an older epoch.",
	}, []string{"reason"})
	Dropped = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_call_messages_dropped_total", Help: "Messages of calls dropped because a queue was full or they waited too long.",
	}, []string{"queue"})
)
