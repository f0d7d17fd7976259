package call_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/sip"
)

const pcmu, pcma, g729, keypad = "0 PCMU/8000", "8 PCMA/8000", "18 G729/8000", "101 telephone-event/8000"

func TestCrossedChangesOfCodecAreBothAnswered(t *testing.T) {
	for _, theirs := range []string{pcmu, pcma} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Codecs, carrier.Codecs = []string{g729}, []string{g729}
			a, b := w.connect(desk, outside, carrier)
			desk.Codecs, carrier.Codecs = []string{pcmu}, []string{theirs}
			a.Reinvite()
			b.Reinvite()
			w.wait(latency)
			desk.Codecs, carrier.Codecs = []string{pcmu, pcma}, []string{pcmu, pcma}
			w.await("both responses", func() bool { return a.Last == 200 && b.Last == 200 })
			w.talks(a, b)
		})
	}
}

func TestChangeOfCodecThatThePeerPutsOffIsRefusedInTime(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, b := w.connect(desk, outside, carrier)
		carrier.OnRequest = func(req *sipgo.Request) (int, string) {
			if req.IsInvite() {
				return 503, "Retry-After: 10\r\n"
			}
			return 0, ""
		}
		a.ReinviteWith(audioAt(a, "RTP/AVP 8"))
		w.wait(30 * time.Second)
		expect(w, "the response", a.Last, 488)
		carrier.OnRequest = nil
		w.talks(a, b)
	})
}

func TestUpdateToACodecThatThePeerHasNamed(t *testing.T) {
	for name, before := range map[string]func(*world, *calltest.Call){
		"while it rings":   func(_ *world, b *calltest.Call) { b.Progress(true) },
		"in the call":      func(_ *world, b *calltest.Call) { b.Answer() },
		"after a takeover": func(w *world, b *calltest.Call) { b.Answer(); w.wait(time.Second); w.takeOver() },
	} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Codecs, carrier.Codecs = []string{pcmu, pcma}, []string{pcma}
			a := desk.Dial(outside)
			b := w.rings(carrier)
			before(w, b)
			w.wait(time.Second)
			carrier.Codecs = []string{g729}
			b.Update()
			w.wait(time.Second)
			expect(w, "the response to a codec that the phone lacks, "+name, b.Last, 488)
			carrier.Codecs = []string{pcmu}
			b.Update()
			carrier.Codecs = []string{pcmu, pcma}
			w.wait(time.Second)
			expect(w, "the response "+name, b.Last, 200)
			if b.State == calltest.Early {
				b.AnswerAsBefore()
			}
			w.talks(a, b)
			expect(w, "the codec "+name, b.Server.Codecs[0], pcmu)
		})
	}
}

func (w *world) passesDigits(calls ...*calltest.Call) {
	w.t.Helper()
	w.steadily("telephone-event", func() bool {
		return !slices.ContainsFunc(calls, func(c *calltest.Call) bool { return !slices.Contains(c.Server.Codecs, keypad) })
	})
}

func TestKeypadWorksOnceBothEndsHaveIt(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a := desk.Dial(outside)
		b := w.rings(carrier)
		b.RespondWith(183, audioAt(b, "RTP/AVP 0"))
		w.wait(time.Second)
		b.Answer()
		w.passesDigits(a, b)
		w.takeOver()
		expect(w, "the phone's re-INVITEs", a.Reinvites, 2)
	})
	for _, change := range []func(w *world, a, b *calltest.Call) *calltest.Call{
		func(w *world, _, b *calltest.Call) *calltest.Call {
			w.ends[1].Codecs = nil
			b.Reinvite()
			return b
		},
		func(w *world, _, b *calltest.Call) *calltest.Call {
			target := w.phone("102")
			b.Transfer("102")
			c := w.rings(target)
			c.Answer()
			return c
		},
	} {
		scripted(t, func(w *world) {
			desk, other := w.phone("100"), w.phone("101")
			other.Codecs = []string{pcmu}
			a, b := w.connect(desk, "101", other)
			w.takeOver()
			w.passesDigits(a, change(w, a, b))
		})
	}
}

func TestRefreshOfAOneWaySessionIsNoHold(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a := desk.Dial(outside)
		b := w.rings(carrier)
		b.Holding = true
		b.Answer()
		for _, refresh := range []func(){b.Reinvite, b.Update, func() { b.ReinviteWith("") }, w.takeOver} {
			w.wait(time.Second)
			refresh()
			w.wait(time.Second)
			expect(w, "music", w.specOf(a).Music.On, false)
		}
	})
}

func TestHoldThatFirstShowsInAnAnswerIsAHold(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), "101", w.phone("101"))
		a.Holding = true
		w.takeOver()
		a.Reinvite()
		w.holds(a, b)
		expect(w, "the order to the holder's own anchor", w.specOf(a).Holds, true)
		a.Hold(false)
		w.talks(a, b)
		expect(w, "the order after the resume", w.specOf(a).Holds, false)
	})
}

func TestNewDescriptionAfterAnEarlyUpdateMayAnswerTheInvite(t *testing.T) {
	for _, ringback := range []string{"RTP/AVP 8", "RTP/AVP 0\r\na=sendonly"} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.Codecs, carrier.Codecs = []string{pcmu, pcma}, []string{pcmu, pcma}
			a := desk.Dial(outside)
			b := w.rings(carrier)
			b.Progress(true)
			w.wait(time.Second)
			b.Audio = nextPort(b.Audio)
			b.Request(sipgo.UPDATE, "", audioAt(b, ringback))
			w.wait(time.Second)
			b.Audio, carrier.Codecs = nextPort(b.Audio), []string{pcmu}
			b.RespondWith(200, audioAt(b, "RTP/AVP 0"))
			w.talks(a, b)
		})
	}
}

func TestRecordNamesTheCodecThatWasSent(t *testing.T) {
	scripted(t, func(w *world) {
		desk, other := w.phone("100"), w.phone("101")
		desk.Codecs, other.Codecs = []string{pcmu, pcma, keypad}, []string{pcma, pcmu, keypad}
		a, _ := w.connect(desk, "101", other)
		w.unreported = true
		for _, payload := range []uint8{8, 101} {
			w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Heard: true, Packets: 9, PayloadType: payload}})
		}
		a.HangUp()
		expect(w, "the codec", w.recordOf(a).Codec, "PCMA")
	})
}

func TestReinviteThatCrossesAnUpdateToAnotherCodecIsAnswered(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Codecs = []string{pcmu, pcma}
		a, b := w.connect(desk, outside, carrier)
		desk.Codecs, carrier.Codecs, a.Last = []string{pcmu}, []string{pcma}, 0
		b.Update()
		a.Reinvite()
		desk.Codecs, carrier.Codecs = []string{pcmu, pcma}, []string{pcmu, pcma}
		w.wait(3 * time.Second)
		expect(w, "the response", a.Last, 200)
		w.talks(a, b)
	})
}

func TestChangeOfCodecThatCrossesAReinviteWithoutAnOfferIsRefused(t *testing.T) {
	scripted(t, func(w *world) {
		a, b := w.connect(w.phone("100"), outside, w.carrier("first"))
		b.ReinviteWith(audioAt(b, "RTP/AVP 18"))
		w.wait(latency / 2)
		a.ReinviteWith("")
		w.wait(10 * time.Second)
		expect(w, "the response", b.Last, 488)
		w.talks(a, b)
	})
}

func TestAnEndThatRefusedOneChangeIsAskedForTheNext(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		desk.Codecs, carrier.Codecs = []string{g729, pcmu}, []string{g729, pcmu}
		a, b := w.connect(desk, outside, carrier)
		b.ReinviteWith(audioAt(b, "RTP/AVP 8"))
		w.wait(time.Second)
		expect(w, "the response", b.Last, 488)
		carrier.Codecs = []string{pcmu}
		b.Update()
		w.wait(time.Second)
		w.talks(a, b)
	})
}

func TestHoldIsAcceptedWhileItsEndHasYetToFollowAChangeOfCodec(t *testing.T) {
	for name, hold := range map[string]func(*calltest.Call){"UPDATE": (*calltest.Call).Update, "re-INVITE": (*calltest.Call).Reinvite} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk, carrier := w.phone("100"), w.carrier("first")
				desk.Codecs, carrier.Codecs = []string{pcmu, pcma}, []string{pcmu}
				a, b := w.connect(desk, outside, carrier)
				desk.OnRequest = func(*sipgo.Request) (int, string) { return 500, "Retry-After: 5\r\n" }
				carrier.Codecs = []string{pcma}
				b.Update()
				w.wait(time.Second)
				desk.OnRequest, desk.Codecs, a.Holding = nil, []string{pcmu}, true
				hold(a)
				desk.Codecs = []string{pcmu, pcma}
				w.wait(time.Second)
				expect(w, "the response", a.Last, 200)
				expect(w, "that the holder is heard", w.hears(b, a), false)
				w.wait(6 * time.Second)
				a.Hold(false)
				w.talks(a, b)
			})
		})
	}
}

func TestPayloadNumbersAreMatchedAfterARefusal(t *testing.T) {
	before, after := []string{"97 iLBC/8000"}, []string{"96 iLBC/8000"}
	for name, renumber := range map[string]func(w *world, desk, carrier *end, a *calltest.Call){
		"the peer refuses the new number": func(_ *world, desk, _ *end, a *calltest.Call) {
			desk.OnRequest = func(*sipgo.Request) (int, string) { desk.Codecs = before; return 0, "" } // It takes the offer's.
			a.Reinvite()
		},
		"the peer has refused something else": func(w *world, _, carrier *end, a *calltest.Call) {
			carrier.OnRequest = nil
			w.feed(w.calls()[0], call.AnchorLost{Anchor: a.Server.Anchor})
		},
	} {
		t.Run(name, func(t *testing.T) {
			scripted(t, func(w *world) {
				desk, carrier := w.phone("100"), w.carrier("first")
				desk.Codecs, carrier.Codecs = before, before
				a, b := w.connect(desk, outside, carrier)
				carrier.OnRequest = func(*sipgo.Request) (int, string) { return 488, "" }
				w.takeOver()
				desk.Codecs = after
				renumber(w, desk, carrier, a)
				w.wait(time.Second)
				w.talks(a, b)
				carrier.OnRequest = nil
			})
		})
	}
}

func TestEndsThatCannotAgreeOnANumberAreNotAskedWithoutEnd(t *testing.T) {
	scripted(t, func(w *world) {
		desk, carrier := w.phone("100"), w.carrier("first")
		a, b := w.connect(desk, outside, carrier)
		carrier.OnRequest = func(*sipgo.Request) (int, string) { return 488, "" }
		desk.Codecs = []string{pcmu, "100 telephone-event/8000"}
		a.Reinvite()
		w.wait(20 * time.Second)
		expect(w, "the INVITEs", [2]int{len(desk.Requests(sipgo.INVITE)), len(carrier.Requests(sipgo.INVITE))}, [2]int{1, 2})
		w.talks(a, b)
		carrier.OnRequest = nil
	})
}

// baresip drops a stream that follows only a few packets of another.
func TestTransferTargetHearsNoMusicWhileCodecsAreMatched(t *testing.T) {
	scripted(t, func(w *world) {
		caller, desk, target := w.phone("100"), w.phone("101"), w.phone("102")
		caller.Codecs, desk.Codecs, target.Codecs = []string{pcmu, pcma}, []string{pcmu}, []string{pcma}
		a, b := w.connect(caller, "101", desk)
		b.Transfer("102")
		c := w.rings(target)
		c.Answer()
		music := w.until(time.Second, func() bool {
			return slices.ContainsFunc(w.calls()[0].anchors, func(spec media.Spec) bool { return spec.Anchor == c.Server.Anchor && spec.Music.On })
		})
		expect(w, "that the target heard music", music, false)
		w.talks(a, c)
	})
}

// So baresip refuses a codec, and then sends its speech as keypad events.
func TestEndThatAcceptsOnlyTheKeypadIsOfferedItsCodecAgain(t *testing.T) {
	scripted(t, func(w *world) {
		caller, gateway := w.phone("100"), w.phone("101")
		a, b := w.connect(caller, "101", gateway)
		send := caller.Send
		caller.Codecs = []string{pcmu, pcma, keypad}
		caller.Send = func(flow sip.Flow, data []byte) {
			send(flow, bytes.Replace(data, []byte("RTP/AVP 8 101"), []byte("RTP/AVP   101"), 1))
		}
		gateway.Codecs = []string{pcma, keypad}
		b.Reinvite()
		w.wait(5 * time.Second)
		gateway.Codecs = nil
		expect(w, "the gateway's answer", b.Last, 488)
		expect(w, "the caller's codec", slices.Contains(a.Codecs(), pcmu), true)
		w.talks(a, b)
	})
}
