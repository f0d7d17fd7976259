package admission

import (
	sipgo "github.com/emiago/sipgo/sip"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/sip"
)

var (
	callsRefused = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_calls_refused_total", Help: "New calls refused with 503 because the server or the store was full.",
	})
	callsWaiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_calls_waiting", Help: "New calls that wait to be admitted.",
	})
	overload = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_overloaded", Help: "1 while the server is offered more calls than it can set up.",
	})
)

func observe(overloaded bool, waiting int) {
	callsWaiting.Set(float64(waiting))
	if overloaded {
		overload.Set(1)
	} else {
		overload.Set(0)
	}
}

// Refusal answers a new call that is not admitted. Retry-After asks its receiver to send nothing at all for that long
// (RFC 3261 §21.5.4). A trunk carries other tenants' calls too, so it is told to try again at once.
func Refusal(request *sipgo.Request, flow sip.Flow, trunk bool) sip.Packet {
	callsRefused.Inc()
	seconds := "1"
	if trunk {
		seconds = "0"
	}
	return sip.Reply(request, flow, sipgo.StatusServiceUnavailable, "Service Unavailable", sipgo.NewHeader("Retry-After", seconds))
}
