package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/media"
	"stayline/internal/sip"
)

func TestAnEndThatSendsNothingHasNoSourceButItsOwn(t *testing.T) {
	for _, number := range []string{outside, "911"} {
		scripted(t, func(w *world) {
			takesOthers := func(c *calltest.Call) bool {
				spec, _ := w.anchorOf(c)
				return spec.Translated != media.Untranslated
			}
			a := w.phone("100").Dial(number)
			b := w.rings(w.carrier("first"))
			b.Progress(false)
			w.wait(time.Second)
			expect(w, "that early media may go elsewhere", takesOthers(a), number == "911")
			b.Answer()
			w.talks(a, b)
			expect(w, "that a talking end may be elsewhere", takesOthers(a), true)
			a.ReinviteWith(audioAt(a, "RTP/AVP 0\r\na=recvonly"))
			w.wait(time.Second)
			expect(w, "that a listener may be elsewhere", takesOthers(a), false)
		})
	}
}

func TestOnlyAPhoneThatCannotBeReachedIsAbsent(t *testing.T) {
	play(t, crashFixed, -1, func(w *world) {
		desk := w.phone("100")
		desk.Flow.Transport, desk.flows[0].Transport = sip.TCP, sip.TCP
		a, b := w.connect(desk, outside, w.carrier("first"))
		w.talks(a, b)
		absent := func() (count int) {
			for _, spec := range w.calls()[0].machine.Anchors() {
				if spec.Absent {
					count++
				}
			}
			return count
		}
		expect(w, "the absent ends", absent(), 0)
		desk.Off, desk.silent = true, true
		w.strike(crashFixed)
		w.wait(5 * time.Second)
		expect(w, "the absent ends", absent(), 1)
		w.wait(3 * time.Minute)
	})
}
