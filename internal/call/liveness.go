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
	// longOutage is the shortest after which a BYE's arrival says less about its time than the outage's start.
	longOutage = 1500 * time.Millisecond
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
		l.audioAt = r.At.Add(-r.Quiet)
		l.Alive = latest(l.Alive, l.audioAt)
		s.out.SaveSoon = s.out.SaveSoon || l.unconfirmed() // An heir would know of no other sign from it.
	}
	if r.Packets > 0 {
		l.probes = 0
	}
	if l.State != up || s.Now.Sub(l.Alive) < l.probeWait() || l.Out != nil || l.Owed || len(l.Queue) > 0 {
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

// disowned clears an end that no longer knows the dialog. One that was there a moment ago hung up, and its
// BYE was lost.
func (s *step) disowned(l *leg) {
	if s.Now.Sub(l.Alive) < probeAfter {
		s.departed(l, completed, l.Alive)
	} else {
		s.vanish(l)
	}
}

// outage is the last time in which the call's ends could reach nobody.
type outage struct{ from, to time.Time }

// endOutage notes an outage that is just over. Any end may have hung up unheard in a long one.
func (s *step) endOutage(since time.Time) {
	s.outage = outage{since, s.Now}
	s.excuse(s.Now.Sub(since))
	for _, l := range s.Legs {
		if l.State == up && s.Now.Sub(since) > longOutage {
			l.Doubted, s.out.SaveSoon = s.Now, true
		}
	}
}

// missing reports whether the end has given no sign since a long outage.
func (l *leg) missing() bool { return !l.Doubted.IsZero() && !l.Alive.After(l.Doubted) }

// settleDoubt saves an end's first sign after a long outage, of which an heir would not know.
func (s *step) settleDoubt(l *leg) {
	if !l.Doubted.IsZero() && !l.missing() {
		l.Doubted, s.out.SaveSoon = time.Time{}, s.out.SaveSoon || !s.Ended
	}
}

// lastTogether returns when a call that ends at the given time last had both its ends. One that is still
// missing, though it has been asked and its audio would have been reported, went in the outage.
func (s *step) lastTogether(at time.Time) time.Time {
	together := at
	for _, l := range s.Legs {
		asked := l.Out != nil || len(l.Queue) > 0
		if l.State == up && s.peer(l) != nil && l.missing() && asked && at.Sub(l.Doubted) > 2*media.ReportEvery {
			together = txn.Earliest(together, l.Alive)
		}
	}
	return together
}

// hangUpTime returns when an end hung up, whose BYE came at the given time. Just after a long outage the BYE
// is a retransmission, or has lain unread, and the call is billed only for as long as it is known to have worked.
// One that came well before that end was taken by a server that was running, so its time is good.
func (o outage) hangUpTime(l *leg, at time.Time) time.Time {
	late := at.Sub(o.to)
	if o.to.Sub(o.from) > longOutage && late > -longOutage && late <= txn.T2+txn.T1 && !l.Alive.After(o.to) {
		return txn.Earliest(latest(o.from, l.Alive), at)
	}
	return at
}
