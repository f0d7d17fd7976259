package delivery

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	waitingDrafts = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_voicemail_undelivered", Help: "Recordings whose calls have ended, and that are not in their mailboxes yet.",
	})
	delivered = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_voicemail_delivered_total", Help: "Messages that this member delivered after their callers had hung up.",
	})
	waitingMails = promauto.NewGauge(prometheus.GaugeOpts{Name: "stayline_voicemail_mails_waiting", Help: "Messages whose e-mail is not sent yet."})
	mails        = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_voicemail_mails_total", Help: "This member's tries to send a message by e-mail.",
	}, []string{"outcome"})

	finished     = promauto.NewCounter(prometheus.CounterOpts{Name: "stayline_recordings_total", Help: "Recorded calls whose files this member has made."})
	waitingHooks = promauto.NewGauge(prometheus.GaugeOpts{Name: "stayline_recording_webhooks_waiting", Help: "Recordings of which a webhook is still to be told."})
	hookTries    = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_recording_webhooks_total", Help: "This member's tries to tell a webhook of a recording.",
	}, []string{"outcome"})
)
