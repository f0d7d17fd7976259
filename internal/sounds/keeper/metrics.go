package keeper

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	files        = gauge("stayline_sounds_files", "Sound files on this member's disk.")
	fileBytes    = gauge("stayline_sounds_bytes", "The size of those files.")
	roomBytes    = gauge("stayline_sounds_room_bytes", "What new recordings may still take of this member's disk.")
	missingFiles = gauge("stayline_sounds_missing", "Sound files that this member has still to copy.")
	lostFiles    = gauge("stayline_sounds_lost", "Sound files of which no live member has a sound copy.")
	waitingFiles = gauge("stayline_sounds_s3_waiting", "Sound files that the leader has still to move to S3.")
	unavailable  = gauge("stayline_sounds_unavailable", "1 while new messages are refused because no majority of members can store them.")
	repaired     = promauto.NewCounter(prometheus.CounterOpts{Name: "stayline_sounds_repaired_total", Help: "Sound files that this member copied from another."})
)

func gauge(name, help string) prometheus.Gauge {
	return promauto.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}
