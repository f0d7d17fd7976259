package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"stayline/internal/media/engine"
	"stayline/internal/media/link"
)

var (
	relayed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stayline_media_relayed_packets_total",
		Help: "RTP and RTCP packets handed to the engine for phones and carriers.",
	})
	waits = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "stayline_media_wait_seconds",
		Help:    "How long the oldest packet of each batch waited in the packet ring.",
		Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1},
	})
	openAnchors = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_media_anchors",
		Help: "Anchors that relay audio on this server.",
	})
	handshakesEnded = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "stayline_media_dtls_handshakes_total",
		Help: "DTLS handshakes with browsers, by outcome: completed or failed.",
	}, []string{"outcome"})

	badChecks = engine.Dropped.WithLabelValues("stun_refused")
	notAudio  = engine.Dropped.WithLabelValues("not_rtp")
	strangers = engine.Dropped.WithLabelValues("stranger")
	forged    = engine.Dropped.WithLabelValues("srtp_refused")
	noAnchor  = engine.Dropped.WithLabelValues("no_anchor")
	notPeer   = engine.Dropped.WithLabelValues("not_peer")
	toOwnPort = engine.Dropped.WithLabelValues("own_port")
	unclaimed = engine.Dropped.WithLabelValues("parked_in_vain")
	stale     = engine.Dropped.WithLabelValues("stale")

	olderEpoch    = link.Refused.WithLabelValues("older_epoch")
	staleInstalls = link.Refused.WithLabelValues("older_install")
)
