package call_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/calltest"
	"stayline/internal/sip"
)

func TestPhoneThatNeverReconnectsKeepsItsAudioAndGetsOneRecord(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a, b := w.connect(w.phone("100"), "101", desk)
		disconnect(desk)
		w.takeOver()
		w.wait(5 * time.Minute)
		w.talks(a, b)
		a.HangUp()
		w.wait(time.Second)
		b.State = calltest.Down // Its user hears nothing more.
		near(w, "the billed time", w.recordOf(a).BillableMS, 304*time.Second)
		desk.Off = true
	})
}

func TestSecondFlowTakesTheReinviteAtOnce(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("100"))
		second := sip.Flow{Transport: sip.TLS, Local: address(3), Remote: netip.AddrPortFrom(desk.Flow.Remote.Addr(), 6000)}
		desk.flows = append(desk.flows, second)
		a, _ := w.connect(desk, "101", w.phone("101"))
		desk.Flow, desk.flows = second, []sip.Flow{second}
		w.crash(gap)
		w.wait(gap + 5*latency)
		expect(w, "the re-INVITEs", a.Reinvites, 1)
	})
}

func TestAnotherDeviceIsNeverTakenForTheOneThatWentAway(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.overTLS(w.phone("100")), w.overTLS(w.phone("100"))
		a, b := w.connect(desk, "101", w.phone("101"))
		w.after(20*time.Second, disconnect(desk))
		w.takeOver()
		w.wait(30 * time.Second)
		w.talks(a, b)
		expect(w, "the messages to the other device", len(other.Got), 0)
	})
}

func TestCallWaitsForAPhoneToReconnect(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		w.after(3*time.Second, disconnect(desk))
		w.connect(w.phone("100"), "101", desk)
	})
}

func TestAckThatDiedWithItsConnectionIsSentOnTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a := w.phone("100").DialWith("101", "")
		b := w.rings(desk)
		b.Answer()
		w.wait(2 * latency)
		w.after(3*time.Second, disconnect(desk))
		desk.Send = func(sip.Flow, []byte) {} // Its repeated 200 goes to the dead connection.
		w.talks(a, b)
		desk.Off = true
	})
}

func TestCalleeWhoseAnswerWasNeverHeardIsCleared(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.Contains(string(data), "m=audio") {
				send(flow, data)
			}
		}
		a := w.phone("100").Dial("101")
		b := w.rings(desk)
		b.Answer()
		w.takeOver() // Its heir lets it ring on.
		a.HangUp()
		w.clears(b)
	})
}

func TestCalleeIsNotLeftWithACallerWhoseConnectionFailed(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.overTLS(w.phone("100")), w.phone("101")
		desk.Dial("101")
		b := w.rings(other)
		disconnect(desk)
		desk.Off = true
		w.move(desk.Flow.Local.Addr())
		b.Answer()
		w.clears(b)
	})
}

func TestHeirAcknowledgesAReinviteWhoseAnswerDiedWithTheConnection(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a, b := w.connect(w.phone("100"), "101", desk)
		w.wait(time.Minute)
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.Contains(string(data), "CSeq: 131073 INVITE") {
				send(flow, data)
			}
		}
		w.crash(gap)
		w.wait(gap + 2*latency)
		w.after(3*time.Second, disconnect(desk))
		w.takeOver()
		w.wait(time.Minute)
		w.talks(a, b)
		expect(w, "the INVITEs, none of them refused", len(desk.Requests(sipgo.INVITE)), 3)
	})
}

func TestCallerThatReconnectsWhileRingingIsAskedWhetherItStillCalls(t *testing.T) {
	for _, gaveUp := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk, other := w.overTLS(w.phone("100")), w.phone("101")
			a := desk.Dial("101")
			b := w.rings(other)
			w.after(time.Second, disconnect(desk))
			if gaveUp {
				a.State = calltest.Down
			}
			w.move(desk.Flow.Local.Addr())
			w.wait(3 * time.Second)
			if expect(w, "whether the callee was cancelled", b.State == calltest.Down, gaveUp); !gaveUp {
				b.Answer()
				w.talks(a, b)
			}
		})
	}
}

func TestByeReachesAPhoneThatReconnectsAfterAMinute(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a, b := w.connect(w.phone("100"), "101", desk)
		reconnect := disconnect(desk)
		w.takeOver()
		a.HangUp()
		w.wait(80 * time.Second)
		reconnect()
		w.clears(b)
	})
}

func TestResponseThatASuspensionStoppedIsRepeatedOnAConnection(t *testing.T) {
	scripted(t, func(w *world) {
		a, _ := w.connect(w.overTLS(w.phone("100")), outside, w.carrier("first"))
		a.Request("OPTIONS", "", "")
		w.wait(latency + latency/2)
		w.suspend(gap)
		w.wait(2 * gap)
		expect(w, "the responses", strings.Count(w.log.String(), "100 <- SIP/2.0 200 OK (2 OPTIONS)"), 2)
	})
}

// The phone's second flow is registered only after the call's own has been lost.
func TestPhoneBehindNATIsFoundOnAFlowThatItsCallNeverKnew(t *testing.T) {
	for _, crashes := range []int{1, 2} {
		w := newWorld(t, crashFixed, -1)
		desk := w.phone("100")
		desk.hidden, desk.FollowsContact = true, false
		a, b := w.connect(desk, "101", w.phone("101"))
		w.strike(crashFixed)
		desk.Flow.Local = address(1)
		w.wait(2 * time.Second)
		if crashes > 1 {
			w.crash(gap)
			w.wait(2 * time.Second)
		}
		desk.Flow = sip.Flow{Local: address(2), Remote: netip.AddrPortFrom(desk.Flow.Remote.Addr(), 6000)}
		desk.flows = []sip.Flow{desk.Flow}
		w.wait(time.Second)
		expect(w, "the re-INVITEs", a.Reinvites, 1)
		w.talks(a, b)
	}
}

// breakFlow gives a phone a second flow, and returns a function after which the first carries nothing and never says so.
func breakFlow(desk *end) func() {
	first := desk.Flow
	second := sip.Flow{Transport: first.Transport, Local: address(3), Remote: netip.AddrPortFrom(first.Remote.Addr(), 6000)}
	desk.hidden, desk.flows = true, append(desk.flows, second)
	return func() { desk.Flow, desk.broken = second, first }
}

func TestSecondFlowIsTriedWhenTheFirstFallsSilent(t *testing.T) {
	for _, transport := range []sip.Transport{sip.UDP, sip.TLS} {
		newDesk := func(w *world) *end {
			if transport == sip.UDP {
				return w.phone("101")
			}
			return w.overTLS(w.phone("101"))
		}
		scripted(t, func(w *world) {
			desk := newDesk(w)
			breakFlow(desk)()
			a := w.phone("100").Dial("101")
			w.wait(stallLimit + time.Second)
			b := w.rings(desk)
			b.Answer()
			w.talks(a, b)
		})
		scripted(t, func(w *world) {
			desk := newDesk(w)
			fail := breakFlow(desk)
			a, b := w.connect(w.phone("100"), "101", desk)
			fail()
			a.HangUp()
			w.wait(stallLimit + time.Second)
			expect(w, "the phone's call", b.State, calltest.Down)
		})
	}
}

func TestPhoneOnAnAddressThatTheOwnerHasYetToLearnOfIsRung(t *testing.T) {
	for _, learns := range []bool{true, false} {
		scripted(t, func(w *world) {
			carrier, desk := w.carrier("first"), w.phone("100")
			desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
			fresh := w.view.Addresses[desk.Flow.Local.Addr()]
			delete(w.view.Addresses, fresh.IP)
			a := carrier.Dial(reception)
			if w.wait(300 * time.Millisecond); !learns {
				w.wait(time.Second)
				expect(w, "the status", a.Status, 480)
				return
			}
			w.view.Addresses[fresh.IP] = fresh
			b := w.rings(desk)
			b.Answer()
			w.talks(a, b)
		})
	}
}

func TestAckFollowsACalleeWhoseNATPortChangedWhileItRang(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.hidden = true
		a := w.carrier("first").Dial(reception)
		b := w.rings(desk)
		w.wait(time.Second)
		desk.Flow.Remote = netip.AddrPortFrom(desk.Flow.Remote.Addr(), 6000)
		desk.flows = []sip.Flow{desk.Flow}
		send := desk.Send
		desk.Send = func(_ sip.Flow, data []byte) { send(desk.Flow, data) }
		b.Answer()
		w.wait(40 * time.Second)
		expect(w, "the callee, which gives up after 32 s without an ACK", b.State, calltest.Up)
		w.talks(a, b)
	})
}

// A response keeps to its request's flow, so the answer is lost. The phone must not be left in a call of its own.
func TestPhoneThatAnswersOverASilentFlowIsClearedOverItsSecond(t *testing.T) {
	for _, overTLS := range []bool{false, true} {
		scripted(t, func(w *world) {
			desk := w.phone("101")
			if overTLS {
				w.overTLS(desk)
			}
			fail, send := breakFlow(desk), desk.Send
			desk.Send = func(flow sip.Flow, data []byte) {
				if flow != desk.broken {
					send(flow, data)
				}
			}
			a := w.phone("100").Dial("101")
			b := w.rings(desk)
			w.wait(time.Second)
			fail()
			b.Answer()
			w.wait(5 * time.Second)
			a.HangUp()
			w.wait(stallLimit + 6*time.Second)
			expect(w, "the phone's call", b.State, calltest.Down)
			expect(w, "the bill", w.recordOf(a).BillableMS, 0)
		})
	}
}

// Copies are not expected on a connection, so a phone may well ignore the heir's.
func TestCalleeThatIgnoresAnHeirsInviteStopsRingingWhenTheCallerHangsUp(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a := w.phone("100").Dial("101")
		b := w.rings(desk)
		w.wait(time.Second)
		send := desk.Send
		desk.Send = func(flow sip.Flow, data []byte) {
			if !strings.HasPrefix(string(data), "SIP/2.0 1") {
				send(flow, data)
			}
		}
		w.takeOver()
		a.HangUp()
		w.clears(a, b)
	})
}
