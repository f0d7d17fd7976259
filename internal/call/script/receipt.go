package script

import (
	"time"

	"stayline/internal/media"
)

const (
	// receiptTime is how long a caller who sends no audio has to answer a request.
	receiptTime = time.Second
	// A report with cutPackets lost shows a cut. That is a second of them.
	cutPackets = 50
)

// Confirming is a Program that must know whether the caller could hear some of its prompts.
type Confirming interface {
	// Confirms reports whether the present Gather's is one. That Gather has no wait.
	Confirms() bool
}

// receipt is the evidence that the caller was in reach until a prompt's end. A server learns of a cut only after it, if ever.
type receipt struct {
	flowing bool // Its audio still came as the prompt ended.
	cut     bool
	excused bool // The prompt has begun again after an outage, whose loss is yet to be reported.
	askedAt time.Time
	unsent  bool // The request may still wait for the save.
}

func (r *receipt) report(report *media.Report, ends bool) {
	if report.Lost >= cutPackets {
		r.cut, r.excused = r.cut || !r.excused, false
	}
	r.flowing = r.flowing || ends && report.Flowing()
}

// confirm ends a Gather whose prompt has been played, once it knows whether the caller was there.
func (s *Script) confirm(w World) {
	r := &s.Entry.receipt
	switch {
	case r.flowing || r.cut || s.Entry.unplayed:
	case r.askedAt.IsZero():
		r.askedAt, r.unsent, s.Until, s.effects.Ping = w.Now, true, w.Now.Add(receiptTime), true
		return
	case !w.Line.SpokeAt.Before(r.askedAt):
		if !s.checkAnchor(w) { // It may have only just come back.
			return
		}
	case s.ranOut(w):
		r.cut = true
	default:
		return
	}
	s.finish(Outcome{Unplayed: s.Entry.unplayed, Unconfirmed: r.cut})
}
