package call

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// Package liveness decides what is known of an end. This file brings it the evidence, and sends its probes.

// reconnectTime is how long a silent phone that lost its connection keeps its call.
const reconnectTime = 2 * time.Minute

// quality sums up an anchor's reports.
type quality struct {
	Packets uint64 `cbor:"1,keyasint,omitempty"`
	Lost    uint64 `cbor:"2,keyasint,omitempty"`
	// Jitter is the sum over packets, in microseconds.
	Jitter uint64 `cbor:"3,keyasint,omitempty"`
}

func (q quality) jitterMS() float64 { return float64(q.Jitter/max(q.Packets, 1)) / 1000 }

func (s *step) reported(r Reported) {
	l := s.findLeg(func(l *leg) bool { return l.Anchor == r.Anchor && (l.State != clearing || l.Life.Bill != nil) })
	if l == nil {
		return
	}
	if r.Learnt != l.Learnt {
		l.Learnt, s.out.SaveSoon = r.Learnt, true
	}
	l.Quality.Packets += uint64(r.Packets)
	l.Quality.Lost += uint64(r.Lost)
	l.Quality.Jitter += uint64(r.Packets) * uint64(r.Jitter.Microseconds())
	l.Life.Report(r.Report)
	s.out.SaveSoon = s.out.SaveSoon || r.Heard && l.unconfirmed() // An heir would know of no other sign from it.
}

// arrival describes a request of the end's.
func (l *leg) arrival(e Received) liveness.Arrival {
	return liveness.Arrival{At: e.At, Late: e.Late || l.Astray, Stream: e.Flow.Transport != sip.UDP}
}

// settleProbe asks an end whether it is there, when it is out of touch or has given no sign for too long.
func (s *step) settleProbe(l *leg) {
	l.Life.ExpectAudio(l.Heard.Direction == sdp.SendRecv && !l.Holding)
	l.Life.Tick(s.Now)
	if l.probeAt = (time.Time{}); l.State != up || l.unconfirmed() || !s.mayProbe(l) {
		return
	}
	sparing := uint16(l.Seq) >= maxPerEpoch/2 // Each probe takes a CSeq.
	switch due := l.Life.NextProbe(sparing); {
	case due.After(s.Now):
		l.probeAt = due
	case l.Life.Probe(sparing) && !l.Owed:
		l.Owed = true
		s.settleOffer(l)
	default:
		l.enqueue(sipgo.OPTIONS, txn.Content{})
	}
}

// mayProbe lets a probe go ahead of a re-INVITE that waits for its carrier's turn.
func (s *step) mayProbe(l *leg) bool {
	return l.idle() || !l.OfferAt.IsZero() && l.Out == nil && len(l.Queue) == 0 && !s.displaced(l)
}

// settleNews acts on what has been learnt of an end in this step.
func (s *step) settleNews(l *leg) {
	news := l.Life.TakeNews()
	s.out.SaveSoon = s.out.SaveSoon || news.Save && l.Life.Answered() && !s.Recorded
	if news.Returned && l.Ack.Answers && sentNear(l.Ack.At, l.Life.Back) {
		s.sendAck(l, l.Ack.Seq) // The end has no audio without it, and by now repeats its 200 only every T2.
	}
}

// unanswered handles a request of ours that timed out, and reports whether the end stays in the call.
func (s *step) unanswered(l *leg) bool {
	quiet := s.Now.Sub(l.Life.Known())
	stays := quiet < liveness.AudibleFor || l.search.lost && l.isPhone() && quiet < reconnectTime
	if !stays {
		s.vanish(l)
	}
	return stays
}

// vanish clears an end that went without a BYE.
func (s *step) vanish(l *leg) {
	s.departed(l, vanished, s.Now)
	l.Life.Vanished()
}

// disowned clears an end that no longer knows the dialog. One that was there a moment ago, or until an outage,
// hung up, and its BYE was lost.
func (s *step) disowned(l *leg) {
	why := vanished
	if l.Life.Missing || s.Now.Sub(l.Life.Known()) < liveness.ProbeAfter {
		why = completed
	}
	s.departed(l, why, s.Now)
	l.Life.Disowned()
}
