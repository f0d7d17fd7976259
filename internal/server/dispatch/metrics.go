package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	surveys = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_queue_surveys_total", Help: "Times that this server has read a tenant's lines and agents.",
	})
	hints = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_queue_hints_total", Help: "Times that this server has told a caller of a free agent.",
	})
)
