package liveness

import (
	"testing"
	"time"
)

// holdOnConnection has an end reply to each probe until the given time, and returns when the next is made.
func holdOnConnection(until time.Time) (*story, time.Time) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.AllowPulses(true)
	for {
		now := s.NextProbe(false)
		s.Probe(false)
		s.seq++
		if s.AskedLightly(s.seq, now); now.After(until) {
			return s, now
		}
		s.Replied(s.seq, false)
		s.Probed(s.seq, Declined, false, now)
	}
}

func TestSilentEndIsNotBilledForTheTimeThatItsByeWaitedInItsConnection(t *testing.T) {
	s, _ := holdOnConnection(at(10))
	s.Leave(at(14))
	s.hungUp(Arrival{At: at(14), Stream: true, InOrder: true})
	if bill := s.Bill(); (bill.Length()-10*time.Second).Abs() > probeOften || bill.Length()+bill.Doubt() < 14*time.Second {
		t.Errorf("it is billed %v with a doubt of %v", bill.Length(), bill.Doubt())
	}
}

func TestByeThatCrossesAPulseIsBilledExactly(t *testing.T) {
	s, asked := holdOnConnection(at(10))
	left := asked.Add(closeEnough)
	s.Leave(left)
	s.hungUp(Arrival{At: left, Stream: true, InOrder: true})
	if end := s.Bill().End; end != Exactly(left) {
		t.Errorf("it left at %v", end)
	}
}

func TestEndThatIgnoresAPulseIsLeftAloneUntilItsUsualProbe(t *testing.T) {
	s, asked := holdOnConnection(start)
	if s.Insist() || s.NextProbe(false).Sub(asked) != ProbeAfter {
		t.Errorf("it gets a re-INVITE, or is asked after %v", s.NextProbe(false).Sub(asked))
	}
}
