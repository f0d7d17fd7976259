package call_test

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/sip"
)

func TestDigitsThatWaitAtACrashArriveOnce(t *testing.T) { digitsThroughEachCrash(t, sip.UDP) }

func TestDigitsOnAConnectionArriveOnceThroughACrash(t *testing.T) { digitsThroughEachCrash(t, sip.TCP) }

func digitsThroughEachCrash(t *testing.T, transport sip.Transport) {
	script := func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = transport, transport
		a, _ := w.connect(w.carrier("first"), reception, desk)
		for digit := range 3 {
			a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", fmt.Sprint(digit))
			w.await("the response", func() bool { return a.Last == 200 })
			a.Last = 0
		}
		w.wait(5 * time.Second)
		var digits string
		for _, info := range desk.Requests(sipgo.INFO) {
			digits += string(info.Body())
		}
		expect(w, "the digits", digits, "012")
	}
	for at := range play(t, none, -1, script).steps {
		for _, f := range []fault{crashUnsaved, crashSaved, crashSent, crashTwice} {
			play(t, f, at, script)
		}
	}
}

// sendDigit has a carrier send the phone a digit, and returns the Via of each copy that the cluster sends on.
func (w *world) sendDigit(desk *end, before func()) (vias *[]string) {
	a, _ := w.connect(w.carrier("first"), reception, desk)
	w.wait(time.Second)
	before()
	vias = new([]string)
	w.delayed = func(data []byte) bool {
		if bytes.HasPrefix(data, []byte("INFO ")) {
			*vias = append(*vias, regexp.MustCompile("Via: .*").FindString(string(data)))
		}
		return false
	}
	a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5")
	w.await("the digit", func() bool { return len(*vias) > 0 })
	return vias
}

// A connection keeps no finished transactions, so a copy there could be played again.
func TestDigitThatMayHaveArrivedOnAConnectionIsNotRepeated(t *testing.T) {
	for name, fault := range map[string]func(w *world, desk *end, replay func()){
		"its response is replayed": func(w *world, _ *end, replay func()) {
			w.crash(gap)
			w.wait(gap + time.Second)
			replay()
		},
		"only its holder is lost": func(w *world, desk *end, replay func()) {
			w.move(desk.Flow.Local.Addr())
			w.wait(gap)
			replay()
		},
		"it is too old for a replay": func(w *world, _ *end, _ func()) { w.crash(5 * time.Second) },
		"its connection is reset": func(w *world, desk *end, _ func()) {
			w.crash(gap)
			desk.Flow.Connection++
			desk.flows[0] = desk.Flow
			w.after(gap+latency, func() { desk.Calls[0].Request(sipgo.OPTIONS, "", "") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk := w.phone("100")
				desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
				copies := w.sendDigit(desk, func() {})
				response := w.intercept(desk, func() { w.wait(2 * latency) })
				fault(w, desk, func() { w.feed(w.calls()[0], response) })
				w.wait(20 * time.Second)
				expect(w, "the copies", len(*copies), 1)
				expect(w, "the re-INVITEs", desk.Calls[0].Reinvites, 1)
			})
		})
	}
}

func TestDigitFromALostFixedAddressIsRepeatedAsTheSameTransaction(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		lost := w.view.Addresses[desk.Flow.Local.Addr()]
		lost.Fixed = true
		w.view.Addresses[lost.IP] = lost
		vias := w.sendDigit(desk, func() { desk.Off = true })
		w.wait(2 * latency)
		desk.Off = false
		w.strike(crashFixed)
		w.wait(5 * time.Second)
		expect(w, "the digits", len(desk.Requests(sipgo.INFO)), 1)
		expect(w, "the last copy's Via", (*vias)[len(*vias)-1], (*vias)[0])
	})
}

func TestDigitsArriveAheadOfTheirSendersHangUp(t *testing.T) {
	for lostFor, want := range map[time.Duration]int{400 * time.Millisecond: 4, 3 * time.Second: 0} {
		scripted(t, func(w *world) {
			carrier := w.carrier("first")
			a, b := w.connect(w.phone("100"), outside, carrier)
			carrier.Off = true
			w.after(lostFor, func() { carrier.Off = false })
			for digit := range 4 {
				a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", fmt.Sprint(digit))
				w.wait(50 * time.Millisecond)
			}
			a.HangUp()
			w.clears(b)
			expect(w, "the digits", len(carrier.Requests(sipgo.INFO)), want) // An end that does not answer has its BYE without them.
		})
	}
}

func TestDigitThatAConnectionHoldsUpIsNotRepeated(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		copies := w.sendDigit(desk, func() { desk.Off = true })
		w.wait(5 * time.Second)
		desk.Off = false
		expect(w, "the copies", len(*copies), 1)
		w.move(desk.Flow.Local.Addr())
		w.wait(time.Second)
		expect(w, "the re-INVITEs, which wait for it no longer", desk.Calls[0].Reinvites, 1)
	})
}

func TestDigitIsConfirmedOnlyIfItArrives(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(w *world, desk *end)
		want  int
	}{
		"it is sent again after a crash": {func(w *world, _ *end) { w.crash(gap) }, 200},
		"the outage is long":             {func(w *world, _ *end) { w.crash(5 * time.Second) }, 500},
		"its connection dies": {func(w *world, desk *end) {
			w.crash(gap)
			desk.Flow.Connection++
			desk.flows[0] = desk.Flow
			w.after(gap+latency, func() { desk.Calls[0].Request(sipgo.OPTIONS, "", "") })
		}, 500},
		"its end answers nothing": {func(_ *world, desk *end) { desk.Off = true }, 500},
		"its end hangs up":        {func(_ *world, desk *end) { desk.Calls[0].HangUp() }, 487},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk, carrier := w.phone("100"), w.carrier("first")
				desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
				a, _ := w.connect(carrier, reception, desk)
				w.wait(time.Second)
				desk.Off = true
				a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5")
				w.wait(4 * latency)
				desk.Off = false
				test.fault(w, desk)
				w.wait(20 * time.Second)
				desk.Off = false
				expect(w, "the response", a.Last, test.want)
				expect(w, "whether the digit arrived", len(desk.Requests(sipgo.INFO)) == 1, a.Last == 200)
			})
		})
	}
}

// Nobody repeats a request on a connection, and a replay reaches back only a few seconds.
func TestDigitFromAConnectionIsAnsweredThroughEachCrash(t *testing.T) {
	script := func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		a, _ := w.connect(desk, outside, carrier)
		w.wait(6 * time.Second)
		carrier.Off = true
		w.feed(w.calls()[0], w.intercept(desk, func() { a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5") }))
		w.wait(6 * time.Second)
		carrier.Off = false
		w.await("the response", func() bool { return a.Last != 0 })
		expect(w, "the response", a.Last, 200)
		expect(w, "the digits", len(carrier.Requests(sipgo.INFO)), 1)
	}
	for at := range play(t, none, -1, script).steps {
		play(t, crashSaved, at, script)
	}
}

// The carrier answers each digit after a second, and bills until our BYE.
func TestDigitsHoldAByeBackOnlyBriefly(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		w.delayed = func(data []byte) bool { return strings.HasPrefix(string(data), "INFO ") }
		for digit := range 10 {
			a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", fmt.Sprint(digit))
			w.wait(50 * time.Millisecond)
		}
		a.HangUp()
		expect(w, "that the carrier is cleared", w.until(time.Second, func() bool { return b.State == calltest.Down }), true)
	})
}

func TestDigitWhoseConnectionFailsIsNotRepeatedOnTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		copies := w.sendDigit(desk, func() {})
		w.intercept(desk, func() { w.wait(2 * latency) })
		old := desk.Flow
		desk.Flow.Connection++
		desk.flows[0] = desk.Flow
		w.feed(w.calls()[0], call.FlowFailed{Flow: old})
		w.wait(20 * time.Second)
		expect(w, "the copies", len(*copies), 1)
	})
}

func TestDigitInDoubtHoldsUpATakeoverOnlyUntilItsConnectionAnswers(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		w.sendDigit(desk, func() { desk.Off = true })
		w.wait(2 * latency)
		desk.Off = false
		w.crash(3 * time.Second)
		w.wait(4500 * time.Millisecond)
		expect(w, "the digits", len(desk.Requests(sipgo.INFO)), 1)
		expect(w, "the re-INVITEs", desk.Calls[0].Reinvites, 1)
	})
}

// TCP's back-off may hold up the response to the first.
func TestDigitInDoubtIsNotRepeatedWhileItsConnectionIsStalled(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		copies := w.sendDigit(desk, func() {})
		response := w.intercept(desk, func() { w.wait(2 * latency) })
		desk.Off = true
		w.crash(3 * time.Second)
		w.wait(8 * time.Second)
		desk.Off = false
		w.feed(w.calls()[0], response)
		w.wait(20 * time.Second)
		expect(w, "the copies", len(*copies), 1)
	})
}

func TestDigitIsNotSentOnceItsSenderHasBeenRefused(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		copies := w.sendDigit(desk, func() { desk.Off = true })
		w.wait(17 * time.Second)
		sent := len(*copies)
		desk.Off = false
		w.wait(20 * time.Second)
		expect(w, "the copies", len(*copies), sent)
	})
}

func TestDigitThatFoundNoConnectionGoesByTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		carrier := w.carrier("first")
		carrier.Flow.Transport = sip.TCP
		listening := carrier.Flow
		carrier.Flow.Connection++
		_, b := w.connect(carrier, reception, w.phone("100"))
		w.wait(time.Second)
		carrier.Flow = listening // It has closed its idle connection.
		b.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5")
		w.wait(20 * time.Second)
		expect(w, "the response", b.Last, 200)
		expect(w, "the digits", len(carrier.Requests(sipgo.INFO)), 1)
	})
}

func TestDigitReachesAPhoneThatHasReconnected(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.overTLS(w.phone("101"))
		a, _ := w.connect(w.phone("100"), "101", desk)
		w.wait(time.Second)
		disconnect(desk)()
		a.Request(sipgo.INFO, "Content-Type: application/dtmf\r\n", "5")
		w.wait(time.Second)
		expect(w, "the response", a.Last, 200)
		expect(w, "the digits", len(desk.Requests(sipgo.INFO)), 1)
	})
}
