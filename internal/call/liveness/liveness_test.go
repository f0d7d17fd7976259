package liveness

import (
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/call/wiretime"
	"stayline/internal/media"
	"stayline/internal/sip/txn"
)

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func at(seconds float64) time.Time { return start.Add(time.Duration(seconds * float64(time.Second))) }

// story drives an end that was answered at 0 s.
type story struct {
	*Watch
	seq uint32
}

func (s *story) audio(last, reported float64) {
	s.Report(media.Report{At: at(reported), Heard: true, Quiet: at(reported).Sub(at(last)), Began: at(reported).Sub(start), Packets: 1})
}

func (s *story) ask(when float64) {
	s.seq++
	s.Asked(s.seq, at(when))
}

func (s *story) answers(when float64) {
	s.ask(when)
	s.Responded(s.seq)
}

func (s *story) ignoresReinvite(when float64) {
	s.Insist()
	s.ask(when)
	s.Tick(s.Deadline())
}

func (s *story) outage(from, to float64) {
	s.Interrupt(Outage{at(from), at(to)}, at(to))
	s.InterruptReports(Outage{at(from), at(to)})
}

// inherit keeps only what is stored.
func (s *story) inherit() {
	end, _ := codec.Decode[Watch](codec.Encode(s.Watch))
	s.Watch = &end
	s.ExpectAudio(true, start)
}

func (s *story) hungUp(a Arrival) { s.HungUp(a, txn.Latest(a.At, s.Back())) }

// again is a further copy of a late BYE.
func (s *story) again(when float64) { s.HungUpAgain(Arrival{At: at(when), Late: true}, at(when)) }

func (s *story) bye(when float64, late bool) {
	s.Leave(at(when))
	s.hungUp(Arrival{At: at(when), Late: late})
}

// byeOnConnection is for an outage that only the connection's server knows of.
func (s *story) byeOnConnection(when float64, after Outage) {
	s.Leave(at(when))
	s.hungUp(Arrival{At: at(when), Late: true, After: after, Stream: true})
}

// clear has the call end, and sends our BYE unless the end is to be asked first.
func (s *story) clear(when float64) {
	s.Leave(at(when))
	s.Inquire(at(when), Ways{End: true})
}

// billedUntil lets every wait run out.
func (s *story) billedUntil() time.Time {
	for now := s.GoneBy; s.Leaving() && !s.Inquire(now, Ways{End: true}).Settled; {
		now = s.Deadline()
	}
	return s.Bill().End.At
}

func TestEndIsBilledUntilItIsLastKnownToHaveBeenThere(t *testing.T) {
	for _, c := range []struct {
		name  string
		until float64
		tell  func(s *story)
	}{
		{"its owner's loss, heard since an earlier outage", 19.65, func(s *story) {
			s.outage(10, 11)
			s.audio(12, 12)
			s.inherit()
			s.LoseOwner(Outage{at(20), at(60)})
			s.clear(60)
		}},
		{"its BYE, on a connection that has carried an answer since the outage", 25, func(s *story) {
			s.outage(20, 21)
			s.ask(21)
			s.Probed(s.seq, Accepted, false, wiretime.Arrival(start))
			s.Leave(at(25))
			s.hungUp(Arrival{At: at(25), Late: true, Calm: 4 * time.Second, After: Outage{at(20), at(21)}, Stream: true, InOrder: true})
		}},
		{"the same, though its call has been handed over since", 25, func(s *story) {
			s.outage(20, 21)
			s.answers(21)
			s.inherit()
			s.Leave(at(25))
			s.hungUp(Arrival{At: at(25), Late: true, Calm: 4 * time.Second, After: Outage{at(20), at(21)}, Stream: true, InOrder: true})
		}},
		{"midway to its BYE, on a connection that may have been silent since its audio stopped", 10.45, func(s *story) {
			s.audio(10, 10.5)
			s.Insist()
			s.ask(11)
			s.Leave(at(11.2))
			s.hungUp(Arrival{At: at(11.2), Stream: true})
		}},
		{"its BYE, on one whose re-INVITE was still waiting for the store", 11.6, func(s *story) {
			s.audio(10, 10.5)
			s.Insist()
			s.ask(11)
			s.Sent(at(11.7))
			s.Leave(at(11.6))
			s.hungUp(Arrival{At: at(11.6), Stream: true})
		}},
		{"its last packet, on one that has", 10, func(s *story) {
			s.audio(10, 10.5)
			s.Insist()
			s.ask(11)
			s.Leave(at(11.8))
			s.hungUp(Arrival{At: at(11.8), Stream: true})
		}},
		{"its BYE, behind its 100 Trying on a connection", 26, func(s *story) {
			s.outage(20, 24)
			s.ask(25)
			s.Replied(s.seq, false)
			s.Leave(at(26))
			s.hungUp(Arrival{At: at(26), Late: true, Calm: 2 * time.Second, Stream: true, InOrder: true})
		}},
		{"the outage, if that BYE comes on another connection", 20, func(s *story) {
			s.outage(20, 24)
			s.ask(25)
			s.Replied(s.seq, false)
			s.Sever()
			s.Leave(at(26))
			s.hungUp(Arrival{At: at(26), Late: true, Calm: 2 * time.Second, Stream: true, InOrder: true})
		}},
		{"its owner's loss, in the fault that took its holder", 19.65, func(s *story) {
			s.audio(12, 12)
			s.inherit()
			s.Interrupt(Outage{at(19.999), at(60)}, at(60))
			s.LoseOwner(Outage{at(20), at(60)})
			s.Leave(at(61))
			s.hungUp(Arrival{At: at(61), Late: true, After: Outage{at(19.999), at(60)}})
		}},
		{"its BYE, which came before the outage and is replayed after it", 11.9, func(s *story) {
			s.audio(10, 10.5)
			s.inherit()
			s.outage(12, 12.6)
			s.bye(11.9, false)
		}},
		{"its BYE", 60, func(s *story) { s.bye(60, false) }},
		{"ours, which it accepts", 60, func(s *story) { s.clear(60); s.Cleared() }},
		{"ours, which it never answers", 31, func(s *story) { s.answers(31); s.clear(60) }},
		{"its own BYE, which ours crossed", 57, func(s *story) { s.clear(60); s.hungUp(Arrival{At: at(57)}) }},
		{"a copy of its BYE after its 481", 60, func(s *story) { s.clear(60); s.Disowned(wiretime.Arrival(s.GoneBy)); s.hungUp(Arrival{At: at(60.4)}) }},
		{"a late copy after its 481, for one that is known to pause", 58, func(s *story) {
			s.audio(5, 6)
			s.answers(6)
			s.audio(58, 58.5)
			s.clear(60)
			s.Disowned(wiretime.Arrival(s.GoneBy))
			s.hungUp(Arrival{At: at(61.5), Late: true})
		}},
		{"a 481 that no BYE explains", 31, func(s *story) { s.answers(31); s.clear(60); s.Disowned(wiretime.Arrival(s.GoneBy)) }},
		{"a late BYE, silent since an outage", 20, func(s *story) { s.outage(20, 30); s.bye(31, true) }},
		{"a late BYE, heard in the outage", 26, func(s *story) { s.outage(20, 30); s.bye(31, true); s.audio(26, 31) }},
		{"a BYE that a running server took in the outage", 24, func(s *story) { s.outage(20, 30); s.bye(24, false) }},
		{"a BYE as a shorter outage ends", 20, func(s *story) { s.outage(20, 21.45); s.bye(21.45, false) }},
		{"0.9 s before that, if this is right for both", 20.3, func(s *story) { s.outage(20, 21.2); s.bye(21.2, false) }},
		{"a late BYE after it has answered", 33, func(s *story) { s.outage(20, 30); s.answers(30); s.bye(33, true) }},
		{"an answer to what was asked before the outage", 20, func(s *story) { s.ask(19); s.outage(20, 30); s.Responded(s.seq); s.bye(33, true) }},
		{"faults that are told in the wrong order", 20, func(s *story) { s.outage(29, 30); s.outage(20, 21); s.bye(31, true) }},
		{"a second outage, while it is out of touch", 20, func(s *story) { s.outage(20, 30); s.inherit(); s.outage(40, 41); s.clear(42) }},
		{"the same while its audio flows", 39.65, func(s *story) { s.outage(20, 30); s.audio(31, 31); s.inherit(); s.outage(40, 41); s.clear(42) }},
		{"the same if its address was lost, and then its owner, which would have saved a stop at once", 39.65, func(s *story) {
			s.Reroute()
			s.outage(20, 30)
			s.audio(31, 31)
			s.inherit()
			s.LoseOwner(Outage{at(40), at(41)})
			s.clear(42)
		}},
		{"a move, though a reopened anchor had reported before an earlier one was told", 14.15, func(s *story) {
			s.Report(media.Report{At: at(11), Heard: true, Packets: 1})
			s.InterruptReports(Outage{at(10.5), at(11)})
			s.InterruptReports(Outage{at(14.5), at(15)})
			s.bye(15, true)
			s.Report(media.Report{At: at(15)})
		}},
		{"an outage after it stopped answering", 10, func(s *story) { s.answers(10); s.ignoresReinvite(40); s.inherit(); s.outage(50, 51); s.clear(52) }},
		{"an outage that explains why it stopped answering", 39.9, func(s *story) { s.ignoresReinvite(40); s.outage(39.9, 43); s.clear(44) }},
		{"a late BYE, whose anchor dates its last packet a little earlier each time", 18, func(s *story) {
			s.audio(18, 19)
			s.bye(20, true)
			s.audio(17.999999, 20)
		}},
		{"its audio, if its connection may have held its BYE back since an outage", 23, func(s *story) {
			s.audio(5, 6)
			s.answers(6)
			s.ask(20)
			s.audio(23, 24)
			s.Responded(s.seq)
			s.byeOnConnection(25, Outage{at(20), at(22)})
		}},
		{"its BYE, on a connection that has answered since", 25, func(s *story) {
			s.answers(22.5)
			s.byeOnConnection(25, Outage{at(20), at(22)})
		}},
		{"an outage just after its audio stopped", 18, func(s *story) { s.outage(20, 21); s.bye(22, true); s.audio(18, 22) }},
		{"the same, for one that is known to pause", 20, func(s *story) {
			s.audio(5, 6)
			s.answers(6)
			s.outage(20, 21)
			s.bye(22, true)
			s.audio(18, 22)
		}},
		{"the first of two moves, either of which may have cost its connection", 10, func(s *story) {
			s.MoveConnection(at(10))
			s.MoveConnection(at(28))
			s.Disconnect(at(30))
			s.clear(31)
		}},
		{"the second of two moves, with a request between them", 28, func(s *story) {
			s.MoveConnection(at(10))
			s.Requested(Arrival{At: at(12), Late: true})
			s.MoveConnection(at(28))
			s.Disconnect(at(30))
			s.clear(31)
		}},
		{"a late BYE whose next copy follows as only the second does", 22, func(s *story) { s.outage(20, 30); s.bye(22, true); s.again(22.5) }},
		{"a late BYE that the network has doubled, from an end that knew no dialog before it", 20, func(s *story) {
			s.outage(20, 30)
			s.Leave(at(30.1))
			s.Disowned(wiretime.Arrival(s.GoneBy))
			s.Inquire(at(30.1), Ways{Anchor: true})
			s.hungUp(Arrival{At: at(31), Late: true})
			s.again(31.5)
		}},
		{"copies that were read in a bunch, and the next by chance", 20, func(s *story) {
			s.outage(20, 30)
			s.bye(29, true)
			s.again(29.001)
			s.again(29.5)
		}},
		{"an outage just after it began to hold, in which it resumed", 20, func(s *story) {
			s.audio(15, 15)
			s.ExpectAudio(false, at(18))
			s.audio(18, 18.5)
			s.outage(20, 30)
			s.ExpectAudio(false, at(30))
			s.ExpectAudio(true, at(30))
			s.bye(30, true)
			s.audio(18, 30)
		}},
		{"its lost BYE just after it first muted, which its 481 overtook", 10.7, func(s *story) {
			s.audio(9, 9)
			s.audio(10, 10.5)
			s.clear(11.3)
			s.Disowned(wiretime.Arrival(s.GoneBy))
			s.hungUp(Arrival{At: at(11.7)})
		}},
		{"an answer to an earlier owner's request", 12, func(s *story) { s.ask(12); s.inherit(); s.Responded(s.seq); s.clear(60) }},
		{"a report just before its anchor moved, where it is never heard", 10, func(s *story) {
			s.audio(10, 10)
			s.InterruptReports(Outage{at(9.55), at(10.05)})
			s.Report(media.Report{At: at(15)})
			s.clear(16)
		}},
		{"a probe that it answers as the call ends", 60, func(s *story) { s.outage(20, 30); s.clear(60); s.answers(60) }},
	} {
		s := &story{Watch: &Watch{}}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		if c.tell(s); !s.Leaving() {
			t.Fatalf("%s: the end has not left", c.name)
		}
		if got := s.billedUntil(); got.Sub(at(c.until)).Abs() > time.Millisecond {
			t.Errorf("%s: billed until %v, not %v s", c.name, got.Sub(start), c.until)
		}
	}
}

func TestCallerIsBilledFromTheFirstSignThatItHadTheAnswer(t *testing.T) {
	early := media.Report{At: at(9), Heard: true, Began: 20 * time.Second}
	for _, c := range []struct {
		name string
		from float64
		tell func(s *story)
	}{
		{"a prompt ACK", 0, func(s *story) { s.Acknowledged(wiretime.Arrival(at(0.1))) }},
		{"the ACK of any of three copies", 0.875, func(s *story) { s.Acknowledged(wiretime.Arrival(at(1.5))) }},
		{"the ACK of a later copy", 3.25, func(s *story) { s.Acknowledged(wiretime.Arrival(at(3.5))) }},
		{"an earlier ACK that another server had kept", 0, func(s *story) { s.Acknowledged(wiretime.Arrival(at(5))); s.Acknowledged(wiretime.Arrival(at(0.1))) }},
		{"audio that goes on from early media", 0, func(s *story) { s.Report(early) }},
		{"the same after an outage", 7.75, func(s *story) { s.outage(0, 8); s.Report(early) }},
		{"the same after a slow save", 3, func(s *story) { s.Sent(at(3)); s.Report(early) }},
		{"the same at an heir, whose owner may never have sent the 200", 3.75, func(s *story) { s.inherit(); s.InheritAnswer(at(4)); s.Report(early) }},
		{"a request without an ACK", 0, func(s *story) { s.UsedDialog(Arrival{At: at(28)}) }},
		{"one that may only have overtaken the ACK of a 200 that was held up", 1.75, func(s *story) { s.UsedDialog(Arrival{At: at(2)}) }},
		{"a request after an outage", 27.75, func(s *story) { s.outage(0, 27); s.UsedDialog(Arrival{At: at(28)}) }},
	} {
		s := &story{Watch: &Watch{}}
		s.CallerAnswered(start, true)
		if c.tell(s); !s.Confirmed() || !s.Start().Equal(at(c.from)) {
			t.Errorf("%s: billed from %v, not %v s", c.name, s.Start().Sub(start), c.from)
		}
	}
}

func TestCallerThatShowsNothingIsBilledNothing(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CallerAnswered(start, true)
	s.Report(media.Report{At: at(5), Heard: true, Quiet: 6 * time.Second, Began: 9 * time.Second}) // Early media only.
	if s.clear(32); s.HoldsBye() || !s.billedUntil().Equal(s.Start()) {
		t.Error("it was asked or billed")
	}
}

func TestProbesComeWhenNothingElseWouldTell(t *testing.T) {
	for _, c := range []struct {
		name string
		due  float64
		tell func(s *story)
	}{
		{"audio flows", 38, func(s *story) { s.audio(10, 10) }},
		{"audio stops", 10.2, func(s *story) { s.audio(10, 10.5) }},
		{"audio stops again", 30, func(s *story) { s.audio(10, 10.5); s.answers(10.5); s.audio(20, 20.5) }},
		{"a hold", 38, func(s *story) { s.audio(10, 10.5); s.ExpectAudio(false, at(10.5)) }},
		{"a short outage", 20.5, func(s *story) { s.outage(20, 20.2) }},
		{"a short outage, and audio after it", 49, func(s *story) { s.outage(20, 20.2); s.audio(21, 21) }},
		{"a long outage", 30, func(s *story) { s.outage(20, 30) }},
		{"its connection is found to be gone", 10.3, func(s *story) { s.answers(10); s.Disconnect(at(12)) }},
		{"its anchor moves", 12.05, func(s *story) { s.audio(10, 10); s.ask(10.9); s.InterruptReports(Outage{at(11), at(11.5)}) }},
		{"its anchor moves just after a report", 11.4, func(s *story) { s.audio(10, 10); s.MoveAnchor(Outage{at(9.55), at(10.05)}) }},
		{"its address is gone", 10.7, func(s *story) { s.Reroute(); s.answers(10); s.AllowPulses(1) }},
		{"its address is gone, and it has no place for pulses", 38, func(s *story) { s.Reroute(); s.answers(10) }},
	} {
		s := &story{Watch: &Watch{}}
		s.CalleeAnswered(start)
		s.ExpectAudio(true, start)
		if c.tell(s); s.NextProbe(false).Sub(at(c.due)).Abs() > time.Millisecond {
			t.Errorf("%s: asked at %v, not %v s", c.name, s.NextProbe(false).Sub(start), c.due)
		}
	}
}

func TestTalkingEndThatHasMissedAProbeIsAskedAgain(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.outage(20, 21)
	s.ask(21)
	s.audio(25, 25)
	s.audio(30, 30)
	if next := s.NextProbe(false); !next.Equal(at(21).Add(probePaused)) {
		t.Errorf("it is asked at %v", next.Sub(start))
	}
}

func TestThatAnEndPausesIsSaved(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.audio(5, 6)
	s.TakeNews()
	if s.answers(6); !s.TakeNews().Save {
		t.Error("an heir would take it for one that always talks")
	}
}

// The old owner's link to the phone's server was blocked, so the answers never reached it.
func TestLocalPhoneThatItsLostOwnerFoundUnresponsiveNeedsNoReinvite(t *testing.T) {
	for lost, reinvite := range map[float64]bool{22: false, 40: true} {
		s := &story{Watch: &Watch{}}
		s.CalleeAnswered(start)
		s.ignoresReinvite(18)
		s.inherit()
		s.LeaveAlone(at(lost))
		if s.ask(lost); s.Probed(s.seq, Accepted, false, wiretime.Arrival(start)) != reinvite {
			t.Errorf("with the owner lost at %v s, it gets a re-INVITE: %t", lost, !reinvite)
		}
	}
}

// The loss is dated a little before the BYE that the lost owner sent.
func TestEndThatMayHaveAcceptedALostOwnersByeNeedSendNone(t *testing.T) {
	s, ways := &story{Watch: &Watch{}}, Ways{End: true, Direct: true}
	s.CalleeAnswered(start)
	s.clear(20)
	s.inherit()
	s.LoseOwner(Outage{at(19.8), at(21)})
	s.Interrupt(Outage{at(19.8), at(21)}, at(21))
	s.Disowned(wiretime.Arrival(s.GoneBy))
	for now := at(21); !s.Inquire(now, ways).Settled; {
		now = s.Deadline()
	}
	if until := s.Bill().End.At; !until.Equal(at(19.8)) {
		t.Errorf("it is billed until %v", until.Sub(start))
	}
}

// Its stack accepts OPTIONS for any dialog, and its re-INVITE still waits for its carrier's turn.
func TestSilentEndThatAcceptsOurByeAfterAFaultIsBilledUntilThatUnlessItsOwnFollows(t *testing.T) {
	for ownBye, want := range map[bool]float64{false: 22, true: 20} {
		s, ways := &story{Watch: &Watch{}}, Ways{End: true, Direct: true}
		s.CalleeAnswered(start)
		s.Tested(ByBye, Unknown)
		s.outage(20, 20.2)
		s.Leave(at(22))
		for range 2 { // The second tests its stack.
			s.Inquire(at(22), ways)
			s.ask(22)
			s.Probed(s.seq, Accepted, true, wiretime.Arrival(start))
			s.Cleared()
		}
		for now := at(22); !s.Inquire(now, ways).Settled; {
			if now = s.Deadline(); ownBye {
				s.hungUp(Arrival{At: at(23.6), Late: true})
			}
		}
		if until := s.Bill().End.At; !until.Equal(at(want)) {
			t.Errorf("with a BYE of its own (%t) it is billed until %v", ownBye, until.Sub(start))
		}
	}
}

func TestAnswerToOptionsAndAudioBringAnEndBackInTouchInEitherOrder(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.audio(19, 19)
	s.outage(20, 24)
	s.ask(24)
	s.Probed(s.seq, Accepted, false, wiretime.Arrival(start))
	s.audio(24.1, 24.1)
	s.Leave(at(33))
	s.hungUp(Arrival{At: at(33), Stream: true})
	if until := s.billedUntil(); !until.Equal(at(33)) {
		t.Errorf("it is billed until %v", until.Sub(start))
	}
}

// An heir would take the audio to have flowed until the fault.
func TestStopOfAnEndThatHoldsIsSavedIfTheStoredCallSaysThatItsAudioFlows(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	for i, stored := range []bool{true, false} {
		when := float64(5 + 5*i)
		if s.audio(when, when); stored {
			s.Saved()
		}
		s.TakeNews()
		if s.audio(when+1, when+1.5); s.TakeNews().Save != stored {
			t.Errorf("stored as flowing: %t, and saved: %t", stored, !stored)
		}
		s.Saved()
	}
}

// Until it answers, an heir would bill it as one whose BYE may be lost.
func TestTalkingEndThatHasLostItsConnectionIsAskedAtOnce(t *testing.T) {
	s := &story{Watch: &Watch{}}
	s.CalleeAnswered(start)
	s.ExpectAudio(true, start)
	s.audio(5, 5)
	if s.Disconnect(at(6)); s.NextProbe(false).After(at(6)) {
		t.Errorf("it is asked at %v", s.NextProbe(false).Sub(start))
	}
}
