package call_test

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

func TestLocalPhoneGetsNothingAndEveryOtherEndOneReinvite(t *testing.T) {
	scripted(t, func(w *world) {
		local, remote, desk, carrier := w.phone("100"), w.phone("101"), w.phone("102"), w.carrier("first")
		a, b := w.connect(local, "101", remote)
		_, d := w.connect(desk, outside, carrier)
		w.local = []netip.Addr{address(1).Addr()}
		anchor, got, saves := b.Server.Anchor, len(local.Got), w.saves
		w.crash(gap)
		w.until(time.Second, func() bool { return true })
		expect(w, "audio at the adoption", w.hears(a, b) && w.hears(b, a), true)
		expect(w, "the saves before it", w.saves, saves)
		w.wait(5 * time.Second)
		expect(w, "the messages to the local phone", len(local.Got), got)
		expect(w, "the re-INVITEs", [2]int{b.Reinvites, d.Reinvites}, [2]int{1, 1})
		expect(w, "the anchor", b.Server.Anchor, anchor)
		expect(w, "the CSeq", lastRequest(w, remote, sipgo.INVITE).CSeq().SeqNo, 2<<16+1)
	})
}

func TestHandoverSendsNothing(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, _ := w.connect(desk, outside, carrier)
		got := len(desk.Got) + len(carrier.Got)
		w.handOver()
		w.wait(5 * time.Second)
		expect(w, "the messages", len(desk.Got)+len(carrier.Got), got)
		a.HangUp()
		expect(w, "the takeovers", w.recordOf(a).Takeovers, 0)
	})
}

func TestBothAddressesOfAnEndMovingGiveOneReinvite(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.Flow.Local = address(3)
		a, b := w.connect(carrier, "+13125550200", w.phone("101"))
		for _, server := range []int{1, 3} {
			moved := w.view.Addresses[address(server).Addr()]
			moved.Epoch++
			w.view.Addresses[moved.IP] = moved
		}
		for _, server := range []int{1, 3} {
			w.feed(w.calls()[0], call.Moved{IP: address(server).Addr()})
			w.wait(time.Second)
		}
		expect(w, "the re-INVITEs", [2]int{a.Reinvites, b.Reinvites}, [2]int{1, 0})
	})
}

func TestLostAnchorIsReplaced(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("110")
		a, b := w.connect(w.phone("100"), "110", desk)
		lost := b.Server.Anchor
		w.feed(w.calls()[0], call.AnchorLost{Anchor: lost})
		w.talks(a, b)
		expect(w, "a new anchor", b.Server.Anchor != lost, true)
	})
}

func TestRefusedReinviteLeavesTheCallUp(t *testing.T) {
	for _, status := range []int{403, 408, 488, 501, 503} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			a, b := w.connect(w.phone("100"), outside, carrier)
			w.wait(5 * time.Second)
			carrier.OnRequest = func(req *sipgo.Request) (int, string) {
				if req.IsInvite() {
					return status, ""
				}
				return 0, ""
			}
			w.takeOver()
			w.wait(2 * time.Minute)
			w.talks(a, b)
		})
	}
}

func TestCarrierIsAskedAgainAfterRetryAfter(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		_, b := w.connect(w.phone("100"), outside, carrier)
		carrier.OnRequest = func(*sipgo.Request) (int, string) { carrier.OnRequest = nil; return 503, "Retry-After: 3\r\n" }
		w.takeOver()
		expect(w, "the re-INVITEs within Retry-After", len(carrier.Requests(sipgo.INVITE)), 2)
		w.await("the second try", func() bool { return b.Reinvites == 1 })
	})
}

func TestPhoneThatLosesItsAnchorWaitsOutNoRetryAfter(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	desk := w.phone("100")
	a, b := w.connect(desk, "101", w.phone("101"))
	desk.OnRequest = func(*sipgo.Request) (int, string) { return 500, "Retry-After: 10\r\n" }
	w.takeOver()
	desk.OnRequest = nil
	expect(w, "the re-INVITEs before the loss, of which the first may have overtaken an ACK", len(desk.Requests(sipgo.INVITE)), 2)
	expect(w, "the re-INVITEs accepted before the loss", a.Reinvites, 0)
	holder := w.view.Servers[1]
	holder.Fenced, w.home = true, address(3)
	w.view.Servers[1], desk.Flow.Local = holder, w.home
	w.feed(w.calls()[0], call.Moved{IP: address(1).Addr()})
	w.wait(time.Second)
	expect(w, "the re-INVITEs accepted after it", a.Reinvites, 1)
	w.talks(a, b)
}

func TestHangUpDuringAnOutageIsBilledToItsStart(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Second, 2 * time.Minute} {
		for _, suspended := range []bool{false, true} {
			scripted(t, func(w *world) {
				a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
				c, d := w.connect(w.phone("101"), "102", w.phone("102"))
				w.wait(20 * time.Second)
				began := w.now
				if w.after(time.Second, a.HangUp); suspended {
					w.suspend(outage)
				} else {
					w.crash(outage)
				}
				w.wait(outage)
				w.clears(b)
				r := w.recordOf(a)
				near(w, "the end's distance from the outage", r.EndedAt.Sub(began).Milliseconds(), 0)
				w.talks(c, d)
			})
		}
	}
}

func (w *world) suspend(outage time.Duration) {
	since := w.now
	w.down = true
	w.after(outage, func() {
		w.down = false
		for _, h := range w.calls() {
			h.tickAt = time.Time{}
			w.feed(h, call.Resumed{Since: since})
		}
	})
}

func TestVanishedEndIsClearedAndBilledUntilItsLastPacket(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.wait(time.Minute - time.Duration(w.now.Second())*time.Second)
		went := w.now
		desk.Off = true
		w.until(80*time.Second, func() bool { return b.State == calltest.Down })
		r := w.recordOf(a)
		expect(w, "the cause", r.Cause, "vanished")
		near(w, "the end's distance from the last packet", r.EndedAt.Sub(went).Milliseconds(), 0)
		near(w, "the carrier's leg", r.Legs[1].BillableMS, w.now.Sub(*r.AnsweredAt))
	})
}

func TestHeldAndSilentEndsStay(t *testing.T) {
	scripted(t, func(w *world) {
		muted := w.phone("101")
		a, b := w.connect(w.phone("100"), "101", muted)
		muted.silent = true
		a.Hold(true)
		w.wait(20 * time.Minute)
		w.holds(a, b)
	})
}

func TestPlainCallTakesFewSmallSaves(t *testing.T) {
	scripted(t, func(w *world) {
		a, _ := w.connect(w.phone("100"), outside, w.carrier("first"))
		for _, s := range w.stored {
			t.Logf("a talking call is stored in %d bytes", len(s.value))
			expect(w, "a value under 1,100 bytes", len(s.value) < 1100, true)
		}
		a.HangUp()
		w.wait(time.Second)
		expect(w, "the saves (admitted, answered, acknowledged, ended, removed)", w.saves, 5)
	})
}

func TestStoredValueSurvivesDecoding(t *testing.T) {
	scripted(t, func(w *world) {
		kinds["SRTP to a plain carrier"](w)
		machine := w.calls()[0].machine
		restored, err := call.Decode(machine.Encode(level.Highest))
		expect(w, "the error", err, nil)
		expect(w, "the same anchors", slices.Equal(restored.Anchors(), machine.Anchors()), true)
		expect(w, "the value", string(restored.Encode(level.Highest)), string(machine.Encode(level.Highest)))
	})
}

func TestDrainWithFixedAddressesKeepsTheOldAnchorUntilTheEndHasMoved(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, carrier := w.phone("110"), w.carrier("first")
		desk.SRTP = true
		a, b := w.connect(desk, outside, carrier)
		server := w.view.Servers[1]
		server.Draining, w.home = true, address(3)
		w.view.Servers[1] = server
		w.handOver()
		w.wait(latency - time.Millisecond)
		expect(w, "audio while the re-INVITEs travel", w.hears(a, b) && w.hears(b, a), true)
		saves := w.saves
		w.wait(4 * latency)
		expect(w, "the saves for which the new anchors waited", w.saves-saves, 0)
		w.talks(a, b)
		server.Fenced = true
		w.view.Servers[1] = server
		w.move(address(1).Addr())
		w.talks(a, b)
		expect(w, "the re-INVITEs", [2]int{a.Reinvites, b.Reinvites}, [2]int{1, 1})
		expect(w, "the Contact", lastRequest(w, desk, sipgo.INVITE).Contact().Address.HostPort(), address(3).String())
	})
}

func TestPhoneBehindNATGetsItsAckFromTheAddressThatIsDraining(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	desk := w.phone("100")
	desk.hidden, desk.FollowsContact = true, false
	w.connect(desk, outside, w.carrier("first"))
	acks := len(desk.Requests(sipgo.ACK))
	server := w.view.Servers[1]
	server.Draining, w.home = true, address(3)
	w.view.Servers[1] = server
	w.handOver()
	w.wait(3 * time.Second)
	expect(w, "the CSeq of the last ACK", lastRequest(w, desk, sipgo.ACK).CSeq().SeqNo, lastRequest(w, desk, sipgo.INVITE).CSeq().SeqNo)
	expect(w, "a new ACK", len(desk.Requests(sipgo.ACK)) > acks, true)
}

func TestInviteThatOvertakesItsCancelIsCleared(t *testing.T) {
	for _, after := range []time.Duration{0, 500 * time.Millisecond, 2 * time.Second} { // The heir has repeated the INVITE, and the caller gives up.
		scripted(t, func(w *world) {
			callee := w.phone("101")
			w.delayed = func(data []byte) bool { return strings.HasPrefix(string(data), "INVITE") }
			a := w.phone("100").Dial("101")
			w.wait(100 * time.Millisecond)
			w.crash(gap)
			w.wait(gap + after)
			a.HangUp()
			w.wait(2 * time.Second)
			w.clears(a, callee.Calls[0])
		})
	}
}

func TestLateAnswerSurvivesTwoTakeovers(t *testing.T) {
	scripted(t, func(w *world) {
		callee := w.phone("101")
		a := w.phone("100").DialWith("101", "")
		b := w.rings(callee)
		b.Answer()
		callee.Off = true
		w.wait(100 * time.Millisecond)
		w.takeOver()
		w.crash(gap)
		w.after(gap, func() { callee.Off = false })
		w.talks(a, b)
	})
}

func TestLegThatChangesCallsAsItsFixedAddressDiesIsRepaired(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		colleague := w.phone("101")
		colleague.Flow.Local, colleague.flows[0].Local = address(3), address(3)
		customer, held, consultation, target := consult(w, "101", colleague)
		target.Answer()
		w.talks(consultation, target)
		delete(w.view.Servers, 3)
		held.TransferTo(consultation)
		w.talks(customer, target)
	})
}

func TestByeSentToADeadFixedAddressIsSoonMissed(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("100")
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.strike(crashFixed)
		w.wait(time.Minute - time.Duration(w.now.Second())*time.Second)
		send, went := desk.Send, w.now
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.HasPrefix(string(data), "BYE") {
				send(flow, data)
			}
		}
		a.HangUp()
		w.clears(b)
		r := w.recordOf(a)
		expect(w, "the cause", r.Cause, "completed")
		near(w, "the end's distance from the last packet", r.EndedAt.Sub(went).Milliseconds(), 0)
	})
}

func TestNotifyDoesNotOvertakeAReinvite(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		w.delayed = func(data []byte) bool { return strings.HasPrefix(string(data), "INVITE") }
		w.strike(holderCrash)
		w.delayed = nil
		b.Transfer("999")
		w.notified(b, "404")
		w.talks(a, b)
		expect(w, "the INVITEs", len(w.ends[1].Requests(sipgo.INVITE)), 2)
	})
}

func TestReinviteStandsInForALostLateAnswer(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a := desk.DialWith(outside, "")
		b := w.rings(carrier)
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.HasPrefix(string(data), "ACK") {
				send(flow, data)
			}
		}
		b.Answer()
		w.wait(100 * time.Millisecond)
		w.takeOver()
		w.talks(a, b)
	})
}

func TestCarriersEndsWithoutAudioAreReinvitedFirst(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		carrier, desk := w.carrier("first"), w.phone("100")
		w.home = address(2)
		withAudio, _ := w.connect(carrier, reception, desk)
		w.home = address(1)
		without, _ := w.connect(carrier, reception, desk)
		w.strike(crashFixed)
		w.wait(gap + 500*time.Millisecond)
		expect(w, "the early re-INVITEs", [2]int{without.Reinvites, withAudio.Reinvites}, [2]int{1, 0})
		w.await("the other re-INVITE", func() bool { return withAudio.Reinvites == 1 })
	})
}

func TestRingingCallerOnADeadFixedAddressIsCleared(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		callee, desk := w.phone("101"), w.phone("100")
		a := desk.Dial("101")
		b := w.rings(callee)
		delete(w.view.Servers, 2)
		w.move(desk.Flow.Local.Addr())
		w.refused(a, 503, "server_lost")
		w.clears(b)
	})
}

func TestHangUpWhileTheHolderWasLostIsBilledToTheLoss(t *testing.T) {
	for _, suspended := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a, _ := w.connect(desk, outside, w.carrier("first"))
			w.wait(5 * time.Second)
			lost, moved := w.now, call.Moved{IP: desk.Flow.Local.Addr()}
			a.State, desk.Off = calltest.Down, true // Its BYE went to the holder, and so do our probes.
			if suspended {
				w.suspend(3 * time.Second)
			} else {
				moved.LastAlive = lost
			}
			w.wait(3 * time.Second)
			desk.Off = false
			w.feed(w.calls()[0], moved)
			near(w, "the end's distance from the loss", w.recordOf(a).EndedAt.Sub(lost).Milliseconds(), 0)
		})
	}
}

func TestByeOutlastsASaveThatWaitedForTheStore(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		carrier.Off = true
		a.HangUp()
		w.wait(2 * latency)
		w.down = true
		w.wait(40 * time.Second)
		w.down, carrier.Off = false, false
		w.feed(w.calls()[0], call.Reported{})
		w.clears(b)
	})
}

func TestSecondHeirGuessesTheFirstHeirsReinvite(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("101")
		a, b := w.connect(w.phone("100"), "101", desk)
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.Contains(string(data), "CSeq: 131073 INVITE") {
				send(flow, data)
			}
		}
		saves := w.saves
		w.crash(gap)
		w.wait(gap + latency)
		expect(w, "the saves before the re-INVITEs", w.saves, saves)
		w.takeOver()
		w.talks(a, b)
		expect(w, "the re-INVITEs", b.Reinvites, 2)
	})
}

func TestAnswerInAnOutageIsBilledFromItsEnd(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		a := desk.Dial("101")
		b := w.rings(other)
		desk.Off = true
		since := w.now
		b.Answer()
		w.wait(10 * time.Second)
		desk.Off = false
		w.feed(w.calls()[0], call.Resumed{Since: since})
		w.talks(a, b)
		a.HangUp()
		near(w, "the billed time", w.recordOf(a).BillableMS, time.Second)
	})
}

func TestEventsThatWaitedForASaveKeepTheirTimes(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, b := w.connect(desk, outside, carrier)
		went := w.now
		b.State, w.down = calltest.Down, true // Its BYE is lost.
		w.wait(3 * time.Second)
		report := call.Reported{Report: media.Report{Anchor: b.Server.Anchor, Heard: true, Quiet: w.now.Sub(went), At: w.now}}
		w.wait(35 * time.Second)
		w.down = false
		w.feed(w.calls()[0], report)
		w.feed(w.calls()[0], call.Resumed{Since: went})
		w.clears(a)
		near(w, "the end's distance from the last packet", w.recordOf(a).EndedAt.Sub(went).Milliseconds(), 0)
	})
}

func TestCallerWhoNeverAcknowledgesIsClearedThroughManyTakeovers(t *testing.T) {
	for _, reachable := range []bool{false, true} {
		scripted(t, func(w *world) {
			w.callerNeverHasThe200(reachable, 4)
		})
	}
}

func TestCallerWhoseAckWasLostOutlivesALongOutage(t *testing.T) {
	for _, outage := range []func(*world, time.Duration){(*world).crash, (*world).suspend} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			a := desk.Dial(outside)
			b := w.rings(w.carrier("first"))
			b.Answer()
			w.wait(2*latency + latency/2)
			outage(w, 40*time.Second)
			w.wait(41 * time.Second)
			w.talks(a, b)
		})
	}
}

// The ACK of a call that was answered just before the fault is not saved yet, and its next copy goes to the lost address.
func TestAFreshCallOnALostFixedAddressWaitsForNoAck(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a := desk.Dial(outside)
		b := w.rings(carrier)
		b.Answer()
		w.wait(5 * latency)
		lost := a.Server.Anchor
		w.strike(crashFixed)
		w.wait(gap + 5*latency)
		expect(w, "a new anchor", a.Server.Anchor != lost, true)
		w.talks(a, b)
	})
}

func TestLeavingALostFixedAnchorWaitsForNoSaveAndOutlivesTheHeir(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.wait(5 * time.Second)
		saves := w.saves
		w.strike(crashFixed)
		w.wait(gap + 5*latency)
		expect(w, "the re-INVITEs", [2]int{a.Reinvites, b.Reinvites}, [2]int{1, 1})
		expect(w, "the saves", w.saves, saves)
		w.crash(gap)
		w.wait(time.Minute)
		w.talks(a, b)
	})
}

func TestOnwardAnchorPassesAudioBeforeItsOfferIsKnownToBeAccepted(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		before, server := [2]netip.AddrPort{a.Server.Anchor, b.Server.Anchor}, w.view.Servers[1]
		server.Draining, w.home = true, address(3)
		w.view.Servers[1] = server
		w.lose("SIP/2.0 200")
		w.handOver()
		w.wait(100 * time.Millisecond)
		specs := w.calls()[0].anchors
		for i, c := range []*calltest.Call{a, b} {
			onward, open := w.anchorOf(c)
			delivered := slices.ContainsFunc(specs, func(s media.Spec) bool {
				return onward.Peer == before[1-i] && s.Anchor == onward.Peer && s.PeerOnward == onward.Anchor && !s.Mute
			})
			expect(w, "audio by the onward anchor", open && delivered && onward.Anchor != before[i], true)
		}
		w.garble = nil
		w.talks(a, b)
	})
}

// Such an end sends to wherever audio last came from, which is its old anchor until we have its 200.
func TestEndsThatLatchOntoTheirOldAnchorsInADrainAreHeardAndToldAgain(t *testing.T) {
	for _, latches := range []bool{true, false} {
		play(t, crashFixed, -1, func(w *world) {
			ends := []*end{w.phone("100"), w.carrier("first")}
			a, b := w.connect(ends[0], outside, ends[1])
			calls, before, server := []*calltest.Call{a, b}, [2]netip.AddrPort{a.Server.Anchor, b.Server.Anchor}, w.view.Servers[1]
			server.Draining, w.home = true, address(3)
			w.view.Servers[1] = server
			if latches {
				ends[0].latched, ends[1].latched = before[0], before[1]
			}
			w.handOver()
			w.wait(500 * time.Millisecond)
			for i := range calls {
				to, _ := w.anchorOf(calls[1-i])
				passed := slices.ContainsFunc(w.calls()[0].anchors, func(s media.Spec) bool { return s.Anchor == before[i] && s.Mute && s.Peer == to.Anchor })
				expect(w, "audio by the old anchor", passed && to.PeerOnward == before[i] && to.Anchor != before[1-i] && !to.Mute, true)
			}
			w.wait(time.Second)
			ends[0].latched, ends[1].latched = netip.AddrPort{}, netip.AddrPort{}
			w.wait(2 * time.Second)
			expect(w, "a second re-INVITE", [2]bool{a.Reinvites > 1, b.Reinvites > 1}, [2]bool{latches, latches})
			expect(w, "the anchors", len(w.calls()[0].anchors), 2)
			w.talks(a, b)
		})
	}
}

func TestCallerWhoseAnswerGoesToAnAddressThatItsLegHasLeftIsAskedAgain(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Flow.Local, desk.flows[0].Local, w.home = address(3), address(3), address(3)
		a := carrier.DialWith(reception, "")
		b := w.rings(desk)
		server := w.view.Servers[1]
		server.Draining = true
		w.view.Servers[1] = server
		w.lose("CSeq: 1 ACK")
		b.Answer()
		w.wait(3 * time.Second)
		expect(w, "audio", w.hears(a, b) && w.hears(b, a), true)
	})
}

func TestEndWithoutAudioIsAskedEverySecond(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		a, b := w.connect(w.phone("100"), outside, carrier)
		carrier.Off = true
		w.feed(w.calls()[0], call.AnchorLost{Anchor: b.Server.Anchor})
		w.wait(3900 * time.Millisecond)
		carrier.Off = false
		w.wait(time.Second)
		expect(w, "that audio is back within 5 s", w.hears(a, b) && w.hears(b, a), true)
	})
}

// The lost owner could not reach the phone's server, and took the phone for unresponsive.
func TestLocalPhoneInDoubtGetsNoReinviteThoughItIgnoresOptions(t *testing.T) {
	for _, gone := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk := w.phone("100")
			desk.silent, w.local = true, []netip.Addr{desk.Flow.Local.Addr()}
			a, b := w.connect(desk, outside, w.carrier("first"))
			w.wait(2 * time.Second)
			w.lose(" OPTIONS\r\n")
			desk.Off = true
			asked := false
			w.delayed = func(data []byte) bool { asked = asked || strings.HasPrefix(string(data), "INVITE "); return false }
			w.until(time.Minute, func() bool { return asked })
			w.wait(2 * time.Second)
			w.crash(gap)
			w.wait(gap / 2)
			if desk.Off = false; gone {
				a.State = calltest.Down
			}
			w.wait(5 * time.Second)
			expect(w, "the re-INVITEs", a.Reinvites, 0)
			expect(w, "that the call is cleared", b.State == calltest.Down, gone)
		})
	}
}

// An owner between the two may have moved the phone to another anchor, while this fixed address was gone.
func TestPhoneOnAFixedAddressIsNotLocalAfterAnOwnerThatSavedNothing(t *testing.T) {
	w := newWorld(t, crashFixed, -1)
	desk := w.phone("100")
	a, _ := w.connect(desk, outside, w.carrier("first"))
	w.wait(time.Second)
	for id, s := range w.stored {
		s.epoch++
		w.stored[id] = s
	}
	w.local = []netip.Addr{desk.Flow.Local.Addr()}
	w.takeOver()
	expect(w, "the re-INVITEs", a.Reinvites, 1)
}

func TestACalleeThatAnswersInTheGapGetsItsReinvite(t *testing.T) {
	scripted(t, func(w *world) {
		caller, desk := w.phone("100"), w.phone("101")
		a := caller.Dial("101")
		b := w.rings(desk)
		w.crash(gap)
		b.Answer()
		w.talks(a, b)
		expect(w, "the re-INVITEs", b.Reinvites, 1)
	})
}

func TestAPhoneThatIgnoresAnHeirsInviteIsCancelledWhenThatTimesOut(t *testing.T) {
	scripted(t, func(w *world) {
		w.provision(func(f *directory.File) { f.Tenants[0].Phones[1].RingSeconds = 60 })
		desk := w.phone("101")
		a := w.phone("100").Dial("101")
		b := w.rings(desk)
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.HasPrefix(string(data), "SIP/2.0 1") {
				send(flow, data)
			}
		}
		w.takeOver()
		w.wait(33 * time.Second)
		expect(w, "the states", [2]bool{a.State == calltest.Down, b.State == calltest.Down}, [2]bool{true, true})
	})
}
