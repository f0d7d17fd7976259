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
	openAnchors = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stayline_media_anchors",
		Help: "Anchors that relay audio on this server.",
	})

	notAudio  = engine.Dropped.WithLabelValues("not_rtp")
	strangers = engine.Dropped.WithLabelValues("stranger")
	noAnchor  = engine.Dropped.WithLabelValues("no_anchor")
	notPeer   = engine.Dropped.WithLabelValues("not_peer")
	ownPorts  = engine.Dropped.WithLabelValues("own_port")
	unclaimed = engine.Dropped.WithLabelValues("parked_in_vain")
	stale     = engine.Dropped.WithLabelValues("stale")

	olderEpoch    = link.Refused.WithLabelValues("older_epoch")
	staleInstalls = link.Refused.WithLabelValues("older_install")
)
