package call

import (
	"cmp"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/media"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

const (
	// probeAfter is how long an end may give no sign before it is asked. Silence alone never ends a call,
	// since many phones send nothing while they hold or are muted.
	probeAfter = 30 * time.Second
	// An end whose audio stops for the first time is asked at once, and one that is known to pause after probePaused.
	probePaused = 10 * time.Second
	// probeRehomed keeps the bill of a silent end right, although its BYE may go to an address that is gone.
	probeRehomed = 700 * time.Millisecond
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

// watch is what an owner has seen of an end's audio, and its probes.
type watch struct {
	audioAt time.Time // When its audio last came.
	shownAt time.Time // Its last sign before its last outage.
	stopped bool      // Its audio came once, and not by the last report.
	pauses  bool      // It has stayed in the call through a stop of its audio.
	// askedSeq and askedAt are of our last request.
	askedSeq uint32
	askedAt  time.Time
	// probeAt is when it is next asked, and answerBy when its answer is overdue.
	probeAt, answerBy time.Time
	probed            time.Duration // The waits for probes since it last sent RTP or had a re-INVITE for one.
}

func (s *step) reported(r Reported) {
	l := s.findLeg(func(l *leg) bool { return l.Anchor == r.Anchor && (l.State != clearing || l.Bill != nil) })
	if l == nil {
		return
	}
	if r.Learnt != l.Learnt {
		l.Learnt, s.out.SaveSoon = r.Learnt, true
	}
	l.Quality.Packets += uint64(r.Packets)
	l.Quality.Lost += uint64(r.Lost)
	l.Quality.Jitter += uint64(r.Packets) * uint64(r.Jitter.Microseconds())
	if r.Packets > 0 {
		l.probed = 0
	}
	if b := l.Bill; b != nil && b.Until.Sub(r.At) < closeEnough {
		b.anchorAnswered = true
	}
	if !r.Heard {
		l.Flowing, l.stopped = false, l.Flowing || !l.audioAt.IsZero() // It stopped as its address changed holder.
		return
	}
	if s.heardAudio(l, r.At.Add(-r.Quiet), r.Flowing()); !l.Previewed {
		s.answerArrived(l, r.At.Add(-max(r.Quiet, r.Began)))
	}
}

func (s *step) heardAudio(l *leg, at time.Time, flowing bool) {
	if at.Before(l.audioAt.Add(-closeEnough)) {
		return // A later report has overtaken it.
	}
	if at.After(latest(l.Doubted, l.away.to)) {
		s.found(l)
	}
	l.stopped, flowing = !flowing, flowing && l.away.to.Sub(at) < closeEnough
	// An heir would know of no other sign from an end that answers nothing.
	s.out.SaveSoon = s.out.SaveSoon || l.unconfirmed() || l.Unreached && flowing != l.Flowing
	l.Alive, l.audioAt, l.Flowing = latest(l.Alive, at), at, flowing
}

// presume credits an end with what would have been noticed, before its addresses change and that knowledge is lost.
func (s *step) presume(l *leg) {
	if l.Flowing { // A stop would have been reported.
		l.audioAt = cmp.Or(l.audioAt, l.Alive)
		l.Alive = latest(l.Alive, txn.Earliest(s.Now.Add(-media.StopNoticed), l.audioAt.Add(media.ReportEvery)))
	}
	// Its BYE would have reached the last owner. No Moved dates the loss of a server that dies as it drains.
	if l.State == up && !s.View.Reachable(l.Flow.Local.Addr()) && !l.missing() && !l.Unreached && !l.search.lost {
		l.Alive = latest(l.Alive, s.handedAt)
	}
}

// changeHolder notes that its anchor has a new holder, which reports a stop only of audio that it has heard.
func (l *leg) changeHolder(now time.Time) {
	l.Flowing = l.Flowing && now.Sub(l.audioAt) < closeEnough
}

// paused reports whether its audio has stopped for no reason that we know.
func (l *leg) paused() bool { return l.stopped && l.Heard.Direction == sdp.SendRecv }

// steady reports whether its audio has always come while it was in the call.
func (l *leg) steady() bool {
	return !l.pauses && !l.audioAt.IsZero() && l.Heard.Direction == sdp.SendRecv
}

// settleProbe asks an end whether it is there, when it is missing or has given no sign for too long.
func (s *step) settleProbe(l *leg) {
	if l.Holding {
		l.stopped = false // Its audio may be back after the hold, long before the next report.
	}
	if s.expired(&l.answerBy) && !l.Unreached {
		l.Unreached, s.out.SaveSoon = true, true
	}
	if l.probeAt = (time.Time{}); l.State != up || l.unconfirmed() || !s.mayProbe(l) || l.Flowing && !l.missing() {
		return
	}
	wait := l.probeWait()
	if due := latest(l.Alive, l.askedAt).Add(wait); due.After(s.Now) && !l.missing() {
		l.probeAt = due
		return
	}
	l.answerBy = s.Now.Add(txn.T1)
	if l.probed += wait; l.probed >= probesPerReinvite*max(wait, probePaused) {
		l.Owed, l.probed = true, 0
		s.settleOffer(l)
	} else {
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
}

// mayProbe lets a probe go ahead of a re-INVITE that waits for its carrier's turn.
func (s *step) mayProbe(l *leg) bool {
	return l.idle() || l.Astray && !l.missing() && !l.OfferAt.IsZero() && l.Out == nil && len(l.Queue) == 0 && !s.displaced(l)
}

// probeWait returns how long the end may give no sign before it is asked.
func (l *leg) probeWait() time.Duration {
	switch {
	case l.Unreached && !l.Owed && !l.askedSinceFault(): // It has answered only what was asked before the fault.
		return 0
	case l.Rehomed && uint16(l.Seq) < maxPerEpoch/2: // Each probe takes a CSeq.
		return probeRehomed
	case l.Rehomed:
		return probePaused
	case l.probed > 0 || !l.paused():
		return probeAfter
	case l.pauses:
		return probePaused
	}
	return media.StoppedAfter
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
func (s *step) vanish(l *leg) {
	s.departed(l, vanished, s.Now)
	l.Bill.went(s.Now, false)
}

// disowned clears an end that no longer knows the dialog. One that was there a moment ago, or until an outage,
// hung up, and its BYE was lost.
func (s *step) disowned(l *leg) {
	if l.missing() || s.Now.Sub(l.Alive) < probeAfter {
		s.departed(l, completed, s.Now)
		l.Bill.went(s.Now, false)
	} else {
		s.vanish(l)
	}
}
