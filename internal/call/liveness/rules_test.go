package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
)

// heldThroughOutage returns a silent end that could not be heard from 20 s until the given time.
func heldThroughOutage(until float64) *story {
	s := &story{Watch: new(NewWatch(start))}
	s.CalleeAnswered(start)
	s.outage(20, until)
	return s
}

// The end repeats its BYE for as long as the bill wants copies. The network loses one, and repeats another up to 1 s late.
func TestNoStrayCopyDatesAByeTooLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20000) {
		r := rand.New(rand.NewPCG(seed, 1))
		left := 20 + 11*r.Float64()
		var copies []float64
		for _, age := range []float64{0, 0.5, 1.5, 3.5, 7.5, 11.5, 15.5, 19.5, 23.5} {
			copies = append(copies, left+age+0.02*r.Float64())
		}
		lost, stray := r.IntN(2*len(copies)), copies[r.IntN(6)]+r.Float64()
		if lost < len(copies) {
			copies = slices.Delete(copies, lost, lost+1)
		}
		copies = slices.DeleteFunc(slices.Sorted(slices.Values(append(copies, stray))), func(c float64) bool { return c < 30.1 })
		s := heldThroughOutage(30)
		s.Leave(at(copies[0]))
		s.hungUp(Arrival{At: at(copies[0]), Late: true, Calm: at(copies[0]).Sub(at(30)), After: Outage{at(20), at(30)}})
		for _, next := range copies[1:] {
			if s.Inquire(at(next), Ways{}); !s.DrawsCopy() {
				break
			}
			s.again(next)
		}
		// Nothing tells the second copy from a first that is half a second later.
		if end := s.Bill().End; end.At.Sub(at(left)) > Precision || end.Earliest.Sub(at(left)) > Precision {
			t.Fatalf("seed %d: it left at %.2f, and is billed until %v for copies at %.2f", seed, left, end.At.Sub(start), copies)
		}
	}
}

func TestCalleeMayHaveAnsweredAtAnyTimeSinceItLastRangIfAFaultCameBetween(t *testing.T) {
	for name, tell := range map[string]func(s *story) Arrival{
		"the holder has forgotten the fault": func(s *story) Arrival {
			s.outage(1.5, 22)
			return Arrival{At: at(29)}
		},
		"only the holder knows of it, and not when it began": func(*story) Arrival {
			return Arrival{At: at(29), Late: true, Calm: 3 * time.Second}
		},
		"the same, and the call knows of a later one": func(s *story) Arrival {
			s.outage(29.2, 31)
			return Arrival{At: at(29), Late: true, Calm: 200 * time.Millisecond}
		},
		"the same, and the call has changed hands": func(s *story) Arrival {
			s.inherit()
			return Arrival{At: at(29), Late: true, Calm: 3 * time.Second}
		},
		"an heir has heard its audio, and passed the call on": func(s *story) Arrival {
			s.outage(1.5, 10)
			s.audio(10.1, 10.1)
			s.inherit()
			return Arrival{At: at(10.2), Late: true, Calm: 200 * time.Millisecond}
		},
		"the fault is dated as it ends": func(s *story) Arrival {
			s.outage(4.95, 4.99)
			return Arrival{At: at(5), Late: true, Calm: time.Millisecond}
		},
		"the fault is dated too late": func(s *story) Arrival {
			s.outage(4, 5)
			return Arrival{At: at(5.5)}
		},
		"the network repeats a 180 after it": func(s *story) Arrival {
			s.outage(1.5, 2.2)
			s.Rang(Arrival{At: at(2.3), Late: true, Calm: closeEnough})
			return Arrival{At: at(3), Late: true, Calm: 800 * time.Millisecond}
		},
	} {
		s := &story{Watch: new(NewWatch(start))}
		s.Rang(Arrival{At: at(1)})
		a := tell(s)
		s.CalleeAnswered(a.At)
		s.AnswerArrived(a)
		if earliest := s.Bill().Start.Earliest; earliest.After(at(1.5)) || earliest.Before(start) {
			t.Errorf("%s: it answered at %v or later", name, earliest.Sub(start))
		}
	}
}

func TestEchoFromBeforeTheLossOfTouchCounts(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	s.AskedLightly(9, ByOptions, at(40))
	s.Probed(9, Accepted, false, wiretime.Arrival(at(40)))
	s.Tested(ByOptions, Unknown)
	s.Disconnect(at(41))
	s.Leave(at(42))
	if s.hungUp(Arrival{At: at(42), Stream: true, InOrder: true}); s.Bill().End.At.Before(at(40)) {
		t.Errorf("it is billed until %v", s.Bill().End.At.Sub(start))
	}
}

func TestTroubleThatEndedWhileTheEndTalkedDelaysNoBye(t *testing.T) {
	s := &story{Watch: new(NewWatch(start))}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.audio(1, 1)
	s.MoveAnchor(Outage{at(5), at(5.1)})
	s.Leave(at(6))
	s.hungUp(Arrival{At: at(6), Late: true, Calm: 3 * time.Second})
	if s.Report(media.Report{At: at(6)}); s.Bill().End != Exactly(at(6)) {
		t.Errorf("it is billed until %v", s.Bill().End.At.Sub(start))
	}
}

func TestEndThatKnowsNoDialogIsSavedAsGone(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	s.clear(40)
	s.TakeNews()
	if s.Disowned(wiretime.Arrival(at(40))); !s.TakeNews().Save {
		t.Error("an heir would bill it until our BYE")
	}
}

func TestOnlyWhatPrecedesAByeOnItsConnectionShowsThatItWasNotHeldUp(t *testing.T) {
	for until, tell := range map[float64]func(s *story, bye func()){
		32: func(s *story, bye func()) {
			s.Requested(Arrival{At: at(31), Stream: true, InOrder: true})
			s.AckCame(Arrival{At: at(31), Stream: true, InOrder: true})
			bye()
		},
		20: func(s *story, bye func()) {
			s.ask(31)
			bye()
			s.Replied(s.seq, false)
		},
	} {
		s := heldThroughOutage(30)
		tell(s, func() {
			s.Leave(at(32))
			s.hungUp(Arrival{At: at(32), Stream: true, InOrder: true})
		})
		if end := s.Bill().End.At; !end.Equal(at(until)) {
			t.Errorf("it is billed until %v, and not %v s", end.Sub(start), until)
		}
	}
}

func TestCopiesDateAByeThatAMoveMayHaveDelayed(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	s.Leave(at(30))
	s.hungUp(Arrival{At: at(30), MayBeThird: true})
	for _, next := range []float64{30.5, 31.5} {
		if s.Inquire(at(next), Ways{}); s.DrawsCopy() {
			s.again(next)
		}
	}
	if end := s.Bill().End; end != Exactly(at(30)) {
		t.Errorf("it is billed until %v", end.At.Sub(start))
	}
}

func TestSilentEndIsNotBilledForTheTimeThatItsByeWaitedInItsConnection(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	s.Leave(at(44))
	s.hungUp(Arrival{At: at(44), Late: true, Calm: 1, After: Outage{at(40), at(44)}, Stream: true, InOrder: true})
	if bill := s.Bill(); bill.Length() != 40*time.Second || bill.Length()+bill.Doubt() < 44*time.Second {
		t.Errorf("it is billed %v with a doubt of %v", bill.Length(), bill.Doubt())
	}
}

func TestSilentEndIsAskedOnceWhenItsConnectionHasMoved(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	if s.MoveConnection(at(30)); s.NextProbe(false).After(at(31)) {
		t.Errorf("it is asked at %v", s.NextProbe(false).Sub(start))
	}
	if s.ask(31); s.NextProbe(false).Before(at(31).Add(ProbeAfter)) {
		t.Errorf("it is asked again at %v", s.NextProbe(false).Sub(start))
	}
}

func TestEndOutOfTouchIsAskedAsSoonAsItMakesARequest(t *testing.T) {
	s := heldThroughOutage(30)
	s.ask(30)
	if s.Requested(Arrival{At: at(33), Late: true, Calm: 3 * time.Second}); s.NextProbe(false).After(at(33)) {
		t.Errorf("it is asked at %v", s.NextProbe(false).Sub(start))
	}
}

func TestLateReinviteShowsOnlyAnEndThatSendsNoBye(t *testing.T) {
	for until, byeAt := range map[float64]float64{20: 64, 61: 99} {
		s := heldThroughOutage(60)
		s.Requested(Arrival{At: at(61), Late: true})
		s.AckCame(Arrival{At: at(61), Late: true})
		s.inherit()
		s.clear(62)
		s.Disowned(wiretime.Arrival(at(62)))
		for now := at(62); !s.Inquire(now, Ways{End: true, Direct: true}).Settled; {
			if now = s.Deadline(); now.After(at(byeAt)) {
				s.hungUp(Arrival{At: at(byeAt), Late: true})
			}
		}
		if end := s.Bill().End.At; !end.Equal(at(until)) {
			t.Errorf("it is billed until %v, and not %v s", end.Sub(start), until)
		}
	}
}

func TestAudioThatAHoldHasStoppedProvesNothingAtAnHeir(t *testing.T) {
	s := heldThroughOutage(21)
	s.answers(22)
	s.audio(23, 23)
	s.inherit()
	s.ExpectAudio(false, at(24))
	if s.outage(27, 30); s.proved().After(at(23)) {
		t.Errorf("it is proved until %v", s.proved().Sub(start))
	}
}

func TestCopiesDateTheByeOfATalkingEndWhoseAnchorKnowsNothing(t *testing.T) {
	s := heldThroughOutage(21)
	s.ExpectAudio(true, start)
	s.audio(22, 22)
	s.outage(23, 30)
	s.bye(31, true)
	for _, next := range []float64{31.5, 32.5} {
		if s.Inquire(at(next), Ways{}); s.DrawsCopy() {
			s.again(next)
		}
	}
	if end := s.Bill().End; end != Exactly(at(31)) {
		t.Errorf("it is billed until %v", end.At.Sub(start))
	}
}

func TestAudioBeforeACalleesAnswerShowsThatAShortLapseLostThat(t *testing.T) {
	s := &story{Watch: new(NewWatch(start))}
	s.outage(1, 1.02)
	s.CalleeAnswered(at(4))
	s.AnswerArrived(Arrival{At: at(4)})
	s.Report(media.Report{At: at(5), Heard: true, Began: 3900 * time.Millisecond, Listened: 4 * time.Second})
	if earliest := s.Bill().Start.Earliest; !earliest.Equal(start) {
		t.Errorf("it answered at %v or later", earliest.Sub(start))
	}
}

func TestByeThatFollowsA481IsNoFirstCopy(t *testing.T) {
	s := heldThroughOutage(21)
	s.clear(24)
	s.Disowned(wiretime.Arrival(at(24)))
	if s.hungUp(Arrival{At: at(30)}); s.Bill().End.At.After(at(20)) {
		t.Errorf("it is billed until %v", s.Bill().End.At.Sub(start))
	}
}

// The end's audio stops at 25 s, at an anchor that listens throughout. A re-INVITE from then is given up at 57 s.
func TestStopIsNoWitnessIfAHoldMayHaveTimedOutUnheard(t *testing.T) {
	for _, c := range []struct {
		name    string
		back    float64
		doubted bool
		tell    func(s *story)
	}{
		{"it knows no dialog after a long outage", 60, true, func(s *story) { s.clear(60); s.Disowned(wiretime.Arrival(at(60))) }},
		{"the same, though the other end left early", 60, true, func(s *story) { s.clear(40); s.Disowned(wiretime.Arrival(at(60))) }},
		{"its BYE follows a long outage", 60, true, func(s *story) { s.bye(60.5, true) }},
		{"its connection outwaits a shorter one", 45, true, func(s *story) { s.byeOnConnection(70, Outage{at(20), at(45)}) }},
		{"it knows no dialog before the timeout", 55, false, func(s *story) { s.clear(55); s.Disowned(wiretime.Arrival(at(55))) }},
		{"a server had its BYE before the timeout", 60, false, func(s *story) { s.bye(40, true) }},
	} {
		s := &story{Watch: new(NewWatch(start))}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		s.audio(19, 19)
		s.outage(20, c.back)
		c.tell(s)
		s.Report(media.Report{At: at(71), Heard: true, Quiet: 46 * time.Second, Began: 71 * time.Second, Listened: 71 * time.Second})
		if bill := s.Bill(); !bill.End.At.Equal(at(25)) || bill.End.Latest.Equal(s.GoneBy) != c.doubted || bill.Doubt() > 0 != c.doubted {
			t.Errorf("%s: it is billed %v with a doubt of %v", c.name, bill.Length(), bill.Doubt())
		}
	}
}

// A deadline in the past would have the call step without a rest.
func TestAByeThatInterruptsATestOfTheStackLeavesNoDeadlineBehind(t *testing.T) {
	s, ways := heldThroughOutage(24), Ways{End: true}
	s.clear(24)
	s.AskedLightly(1, ByOptions, at(24))
	s.Probed(1, Accepted, false, wiretime.Arrival(at(24)))
	s.Cleared()
	if !s.Inquire(at(24), ways).TestStack {
		t.Fatal("its stack is not tested")
	}
	s.hungUp(Arrival{At: at(25.9), Late: true})
	for now := at(25.9); !s.Inquire(now, ways).Settled; now = s.Deadline() {
		if !s.Deadline().After(now) {
			t.Fatalf("at %v its deadline is %v", now.Sub(start), s.Deadline().Sub(start))
		}
	}
}
