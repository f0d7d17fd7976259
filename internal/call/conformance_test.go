package call_test

import (
	"strings"
	"testing"
	"time"
)

func TestAReinviteWithoutSDPIsOfferedThePeersCodecsThatCanBeRecorded(t *testing.T) {
	for _, changes := range []bool{false, true} {
		scripted(t, func(w *world) {
			caller, callee := w.phone("100"), w.phone("101")
			caller.Codecs, callee.Codecs = []string{"0 PCMU/8000", "8 PCMA/8000", g729}, []string{"0 PCMU/8000"}
			a, b := w.connect(caller, "101", callee)
			if callee.Codecs = caller.Codecs; changes {
				callee.Codecs = []string{g729, "8 PCMA/8000"}
			}
			b.ReinviteWith("")
			w.wait(5 * time.Second)
			w.talks(a, b)
			expect(w, "that they have G.729", strings.Contains(a.Server.Text, "G729"), false)
			expect(w, "that they have PCMA", strings.Contains(a.Server.Text, "PCMA"), changes)
		})
	}
}

func TestA488SaysWhy(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.DialWith("101", "v=0\r\no=- 1 1 IN IP4 192.0.2.9\r\ns=-\r\nc=IN IP4 192.0.2.9\r\nt=0 0\r\nm=video 4000 RTP/AVP 31\r\n")
		w.wait(time.Second)
		last := desk.Got[len(desk.Got)-1].String()
		expect(w, "a 488 with a Warning in "+last, strings.HasPrefix(last, "SIP/2.0 488") && strings.Contains(last, "\nWarning: 399 "), true)
	})
}

func TestEarlyOnlyReplacesNoAnsweredCall(t *testing.T) {
	for _, answered := range []bool{false, true} {
		scripted(t, func(w *world) {
			customer, held, consultation, target := consult(w, "101", w.phone("101"))
			if consultation.EarlyOnly = true; answered {
				target.Answer()
			}
			w.wait(time.Second)
			if held.TransferTo(consultation); answered {
				w.notified(held, "486")
				w.talks(consultation, target)
				return
			}
			w.wait(time.Second)
			target.Answer()
			w.talks(customer, target)
		})
	}
}
