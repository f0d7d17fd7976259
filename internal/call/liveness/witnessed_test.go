package liveness

import (
	"testing"
	"time"

	"stayline/internal/call/wiretime"
	"stayline/internal/media"
)

func talker() *story {
	s := &story{Watch: new(NewWatch(start))}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.audio(5, 5)
	return s
}

func TestFaultAfterAByeTakesNothingBack(t *testing.T) {
	s := talker()
	s.Leave(at(10))
	s.hungUp(Arrival{At: at(10), Stream: true, InOrder: true})
	s.outage(9.9, 11)
	if s.Reroute(); s.Bill().End != Exactly(at(10)) {
		t.Errorf("it is billed %v with a doubt of %v", s.Bill().Length(), s.Bill().Doubt())
	}
}

func TestStopInAFaultDoesNotDateAByeThatAConnectionBringsLater(t *testing.T) {
	s := talker()
	s.outage(6, 21)
	s.byeOnConnection(20, Outage{at(6), at(21)})
	s.Report(media.Report{At: at(21), Heard: true, Quiet: 14 * time.Second, Began: 21 * time.Second, Listened: time.Minute})
	if bill := s.Bill(); bill.Length() != 7*time.Second || bill.Doubt() < 13*time.Second {
		t.Errorf("it is billed %v with a doubt of %v", bill.Length(), bill.Doubt())
	}
}

func TestCopiesDateASilentEndsByeThatIts481Overtook(t *testing.T) {
	s := talker()
	s.audio(6, 6.5)
	s.answers(7)
	s.Leave(at(12.3))
	s.Disowned(wiretime.Arrival(at(12.3)))
	s.hungUp(Arrival{At: at(12.5)})
	if s.HungUpAgain(Arrival{At: at(13.5)}, at(13.5)); s.Bill().End != Exactly(at(12)) {
		t.Errorf("it is billed %v with a doubt of %v", s.Bill().Length(), s.Bill().Doubt())
	}
}

func TestAudioBeforeACalleesOnlyDescriptionShowsThatIts200WasLost(t *testing.T) {
	for name, c := range map[string]struct {
		first, rang                 float64
		earlyMedia, stream, inDoubt bool
	}{
		"three copies were lost":     {first: 6.5, inDoubt: true},
		"it had early media":         {first: 6.5, earlyMedia: true},
		"no copy leaves at that age": {first: 4.5},
		"it has rung since":          {first: 6.5, rang: 8},
		"its connection was sound":   {first: 6.5, stream: true},
	} {
		s := &story{Watch: new(NewWatch(start))}
		s.Rang(Arrival{At: at(c.rang)})
		s.Report(media.Report{At: at(c.first), Heard: true})
		if !c.earlyMedia {
			s.DescribedByAnswer()
		}
		s.CalleeAnswered(at(10))
		if s.AnswerArrived(Arrival{At: at(10), Stream: c.stream}); s.start().Earliest.Equal(at(c.first)) != c.inDoubt {
			t.Errorf("%s: it answered at %v or later", name, s.start().Earliest.Sub(start))
		}
	}
}

func TestEarlyMediaDoesNotShowThatACallerHadA200ThatItAcknowledgedLater(t *testing.T) {
	for _, ackFirst := range []bool{false, true} {
		s := &story{Watch: new(NewWatch(start))}
		s.CallerAnswered(start, true)
		if ackFirst {
			s.Acknowledged(wiretime.Arrival(at(2)))
		}
		s.Report(media.Report{At: at(1), Heard: true, Began: 9 * time.Second, Listened: 9 * time.Second})
		if s.Acknowledged(wiretime.Arrival(at(2))); s.start() != (Moment{start, at(1.75), at(1.75)}) {
			t.Errorf("with the ACK first (%t) it starts at %v", ackFirst, s.start())
		}
	}
}

func TestCancelledCalleesAnswerIsAwaitedForAsLongAsItsConnectionMayBackOff(t *testing.T) {
	s := &story{Watch: new(NewWatch(start))}
	s.Rang(Arrival{At: at(1), Stream: true})
	s.outage(2, 16)
	s.Cancel(at(16))
	s.SettleCancel(true, at(27), 0)
	s.CalleeAnswered(at(27))
	s.AnswerArrived(Arrival{At: at(27), Stream: true})
	if s.SettleCancel(false, at(27), 0); !s.Leaving() || s.Bill().Doubt() < 25*time.Second {
		t.Errorf("it has a doubt of %v", s.Bill().Doubt())
	}
}

func TestCancelledCalleesAnswerIsAwaitedThoughTheCutWasFoundLate(t *testing.T) {
	s := &story{Watch: new(NewWatch(start))}
	s.Rang(Arrival{At: at(1), Stream: true})
	s.outage(5, 16) // It began at 2.
	s.Cancel(at(16))
	if s.SettleCancel(true, at(29), 0); !s.Cancelled() {
		t.Error("its answer is no longer awaited")
	}
}

// Its stack refuses dialogs that it never had, and keeps those that have just ended.
func TestOurByesAnswerCountsOnceALaterEchoHasFailedItsTest(t *testing.T) {
	s, ways := heldThroughOutage(21), Ways{End: true, Direct: true}
	s.Reroute()
	s.answers(22)
	s.Tested(ByOptions, Unknown)
	s.Tested(ByBye, Unknown)
	s.Leave(at(60))
	for seq := range uint32(2) { // The second follows our BYE.
		s.Inquire(at(60), ways)
		s.AskedLightly(10+seq, ByOptions, at(60))
		s.Probed(10+seq, Accepted, false, wiretime.Arrival(at(60)))
		s.Cleared()
	}
	if until := s.billedUntil(); !until.Equal(at(60)) {
		t.Errorf("it is billed until %v", until.Sub(start))
	}
}

func TestEndWhoseProxyRefusesOurByeMayHaveStayed(t *testing.T) {
	s := talker()
	s.audio(10, 10)
	s.clear(10)
	if s.RefusedBye(wiretime.Arrival(at(10))); !s.billedUntil().Equal(at(10)) || s.Bill().Doubt() == 0 {
		t.Errorf("it is billed %v with a doubt of %v", s.Bill().Length(), s.Bill().Doubt())
	}
}

// Its server was cut off from the ends at 6 s, reported the stop, and was replaced at 7.5 s.
func TestStopThatALostHolderReportedAtOnceIsNoWitness(t *testing.T) {
	for _, inherited := range []bool{false, true} {
		s := talker()
		s.Report(media.Report{At: at(6.3), Heard: true, Quiet: 300 * time.Millisecond, Began: 6 * time.Second, Listened: time.Minute})
		if inherited {
			s.inherit()
		}
		s.outage(7.2, 7.6)
		s.clear(16)
		if s.Disowned(wiretime.Arrival(at(16))); !s.billedUntil().Equal(at(6)) || s.Bill().Doubt() < 10*time.Second {
			t.Errorf("it is billed %v with a doubt of %v", s.Bill().Length(), s.Bill().Doubt())
		}
	}
}

func TestEndThatPausesAndIsSlowToAcceptOurByeLeftIfItsAudioStoppedAtThat(t *testing.T) {
	for stop, doubted := range map[float64]bool{20.05: false, 20.6: true} {
		s, ways := talker(), Ways{End: true}
		s.audio(6, 6.5)
		s.answers(7)
		s.audio(19, 19)
		s.clear(20)
		s.ask(20)
		s.Report(media.Report{At: at(21), Heard: true, Quiet: at(21).Sub(at(stop)), Began: 21 * time.Second, Listened: time.Minute})
		if s.Inquire(at(21), ways); s.Inquire(at(23), ways).Settled {
			t.Fatal("its answer is not waited for")
		}
		s.ReplyCame(s.seq, Arrival{At: at(23)})
		if s.Cleared(); !s.billedUntil().Equal(at(stop)) || s.Bill().Doubt() > 0 != doubted || s.Bill().Doubt() > 3*time.Second {
			t.Errorf("with a stop at %v it is billed %v with a doubt of %v", stop, s.Bill().Length(), s.Bill().Doubt())
		}
	}
}

func TestStopAtALostOwnersByeCountsOnlyIfTheEndThenKnowsNoDialog(t *testing.T) {
	for _, disowned := range []bool{false, true} {
		s := talker()
		s.clear(6)
		s.Report(media.Report{At: at(6.3), Heard: true, Quiet: 300 * time.Millisecond, Began: 6 * time.Second, Listened: time.Minute})
		s.inherit()
		if s.outage(7.4, 9); disowned {
			s.Disowned(wiretime.Arrival(at(9)))
		} else {
			s.Postpone(at(9))
		}
		if s.billedUntil(); s.Bill().Doubt() == 0 != disowned {
			t.Errorf("with a 481 (%t) it has a doubt of %v", disowned, s.Bill().Doubt())
		}
	}
}

func TestAudioAfterOurByeShowsThatTheEndLackedThatOnlyIfItStopsAtACopy(t *testing.T) {
	for name, c := range map[string]struct {
		replied, stop, until float64
		doubted              bool
	}{
		"it says 100 Trying":     {20.02, 24, 20, false},
		"its answers are lost":   {23.5, 23, 20, true},
		"our copies were lost":   {23.5, 23.5, 23.5, false},
		"it takes long to reply": {24.5, 24.5, 20, true},
	} {
		s := talker()
		s.audio(19, 19)
		s.clear(20)
		s.ask(20)
		s.ReplyCame(s.seq, Arrival{At: at(c.replied)})
		s.Report(media.Report{At: at(25), Heard: true, Quiet: at(25).Sub(at(c.stop)), Began: 25 * time.Second, Listened: time.Minute})
		s.ReplyCame(s.seq, Arrival{At: at(max(c.replied, c.stop))})
		if s.Cleared(); !s.billedUntil().Equal(at(c.until)) || s.Bill().Doubt() > 0 != c.doubted {
			t.Errorf("%s: it is billed %v with a doubt of %v", name, s.Bill().Length(), s.Bill().Doubt())
		}
	}
}
