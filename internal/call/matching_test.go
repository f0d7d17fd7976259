package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
)

// acrossCodecs transfers a caller that uses G.729 to a colleague that uses PCMU. Each has the given codecs by then.
func acrossCodecs(attended bool, callers, colleagues []string, made bool) func(*world) {
	return func(w *world) {
		desk, colleague, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
		desk.Codecs, colleague.Codecs, carrier.Codecs = []string{g729, pcmu}, []string{pcmu}, []string{g729}
		a, b := w.connect(carrier, reception, desk)
		var consultation, c *calltest.Call
		if carrier.Codecs = callers; attended {
			consultation, c = w.connect(desk, "101", colleague)
			colleague.Codecs = colleagues
			b.TransferTo(consultation)
		} else {
			b.Transfer("101")
			c = w.rings(colleague)
			c.Answer()
			colleague.Codecs = colleagues
		}
		if made {
			w.talks(a, c)
			w.clears(b)
			return
		}
		w.notified(b, "488")
		if w.talks(a, b); attended {
			w.talks(consultation, c)
		} else {
			w.clears(c)
		}
	}
}

func TestTransferIsMadeOnlyOnceAudioCanPass(t *testing.T) {
	for _, attended := range []bool{false, true} {
		for _, script := range []func(*world){
			acrossCodecs(attended, []string{g729}, []string{pcmu}, false),
			acrossCodecs(attended, []string{g729, pcmu}, []string{pcmu}, true),
			acrossCodecs(attended, []string{g729}, []string{pcmu, g729}, true),
		} {
			steps := play(t, none, -1, script).steps
			for _, f := range []fault{crashSaved, crashUnsaved, lostPackets, lostMessage} {
				for at := range steps {
					play(t, f, at, script)
				}
			}
		}
	}
}

func TestTransferWhoseTargetLeavesBeforeItIsConnected(t *testing.T) {
	for _, transferorStays := range []bool{true, false} {
		scripted(t, func(w *world) {
			desk, colleague, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
			desk.Codecs, colleague.Codecs, carrier.Codecs = []string{g729}, []string{pcmu}, []string{g729}
			a, b := w.connect(carrier, reception, desk)
			b.Transfer("101")
			c := w.rings(colleague)
			if !transferorStays {
				b.HangUp()
			}
			c.Answer()
			w.wait(2*latency + time.Millisecond)
			if c.HangUp(); !transferorStays {
				b = w.rings(desk)
				b.Answer()
			}
			w.talks(a, b)
		})
	}
}

func TestTransferFindsACodecThatNeitherEndUses(t *testing.T) {
	const g722 = "9 G722/8000"
	scripted(t, func(w *world) {
		desk, colleague, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
		desk.Codecs, colleague.Codecs, carrier.Codecs = []string{g729, g722}, []string{g722, pcmu}, []string{g729, pcmu}
		a, b := w.connect(carrier, reception, desk)
		consultation, c := w.connect(desk, "101", colleague)
		b.TransferTo(consultation)
		w.notified(b, "200")
		w.talks(a, c)
	})
}

func TestTransferThatNeedsAnotherCodecWaitsForNoCarriersTurn(t *testing.T) {
	scripted(t, func(w *world) {
		desk, colleague, carrier := w.phone("100"), w.phone("101"), w.carrier("first")
		desk.Codecs, colleague.Codecs, carrier.Codecs = []string{pcmu}, []string{pcma}, []string{pcmu, pcma}
		a, b := w.connect(carrier, reception, desk)
		w.turnEvery, w.lastTurn = time.Second, w.now.Add(time.Minute)
		w.crash(gap)
		w.wait(time.Second)
		b.Transfer("101")
		c := w.rings(colleague)
		c.Answer()
		w.notified(b, "200")
		w.talks(a, c)
	})
}
