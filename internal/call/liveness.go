package call

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

const (
	// probeAfter is how long an end may give no sign before it is asked. Silence alone never ends a call,
	// since many phones send nothing while they hold or are muted.
	probeAfter = 30 * time.Second
	// The first probe comes sooner when audio has just stopped, and sooner still if the BYE would be lost.
	probeStopped = 10 * time.Second
	probeRehomed = 2 * time.Second
	// Some ends answer OPTIONS for any dialog, so now and then the probe is a re-INVITE.
	probesPerReinvite = 10
	// audibleFor covers the time between reports and a pause in speech.
	audibleFor = 3 * media.ReportEvery
	// reconnectTime is how long a silent phone that lost its connection keeps its call.
	reconnectTime = 2 * time.Minute
)

// quality sums up an anchor's reports.
type quality struct {
	Packets uint64 `cbor:"1,keyasint,omitempty"`
	Lost    uint64 `cbor:"2,keyasint,omitempty"`
	// Jitter is the sum over packets, in microseconds.
	Jitter uint64 `cbor:"3,keyasint,omitempty"`
}

func (q quality) jitterMS() float64 { return float64(q.Jitter/max(q.Packets, 1)) / 1000 }

func (s *step) reported(r Reported) {
	l := s.findLeg(func(l *leg) bool { return l.Anchor == r.Anchor && l.State != clearing })
	if l == nil {
		return
	}
	if r.Learnt != l.Learnt {
		l.Learnt, s.out.SaveSoon = r.Learnt, true
	}
	l.Quality.Packets += uint64(r.Packets)
	l.Quality.Lost += uint64(r.Lost)
	l.Quality.Jitter += uint64(r.Packets) * uint64(r.Jitter.Microseconds())
	if r.Heard {
		l.audioAt, l.stopped = r.At.Add(-r.Quiet), r.Quiet > time.Second
		if l.Alive = latest(l.Alive, l.audioAt); l.audioAt.After(latest(l.Doubted, l.backAt)) {
			s.found(l)
		}
		s.out.SaveSoon = s.out.SaveSoon || l.unconfirmed() // An heir would know of no other sign from it.
	}
	if r.Packets > 0 {
		l.probes = 0
	}
	if l.State != up || s.Now.Sub(l.Alive) < l.probeWait() || !l.idle() {
		return
	}
	if l.probes++; l.probes%probesPerReinvite == 0 {
		l.Owed = true
	} else {
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
}

// probeWait returns how long the end may give no sign before it is asked.
func (l *leg) probeWait() time.Duration {
	switch {
	case l.Rehomed && l.probes == 0 && !l.Holding:
		return probeRehomed
	case l.Rehomed:
		return probeStopped
	case l.probes > 0 || l.Holding || l.audioAt.IsZero():
		return probeAfter
	}
	return probeStopped
}

func (s *step) audible(l *leg) bool { return s.Now.Sub(l.audioAt) < audibleFor }

// unanswered handles a request of ours that timed out, and reports whether the end stays in the call.
func (s *step) unanswered(l *leg) bool {
	quiet := s.Now.Sub(l.Alive)
	stays := quiet < audibleFor || l.search.lost && l.isPhone() && quiet < reconnectTime
	if !stays {
		s.vanish(l)
	}
	return stays
}

// vanish clears an end that went without a BYE, as of its last sign of life.
func (s *step) vanish(l *leg) { s.departed(l, vanished, l.Alive) }

// disowned clears an end that no longer knows the dialog. One that was there a moment ago, or until an outage,
// hung up, and its BYE was lost.
func (s *step) disowned(l *leg) {
	if l.missing() || s.Now.Sub(l.Alive) < probeAfter {
		s.departed(l, completed, l.Alive)
	} else {
		s.vanish(l)
	}
}
