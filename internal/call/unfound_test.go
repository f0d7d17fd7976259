package call_test

import (
	"testing"
	"time"

	"stayline/internal/call"
	"stayline/internal/call/calltest"
	"stayline/internal/media"
)

func TestACallWhoseEndIsNeverFoundIsClearedUnbilled(t *testing.T) {
	for _, c := range []struct {
		number       string
		heard, stays bool
	}{{"+13035550100", false, false}, {"+13035550100", true, true}, {"911", false, true}} {
		scripted(t, func(w *world) {
			desk, carrier := w.phone("100"), w.carrier("first")
			desk.silent = !c.heard
			a := desk.Dial(c.number)
			w.rings(carrier).Answer()
			w.wait(6 * time.Second)
			spec, _ := w.anchorOf(a)
			expect(w, "audio from elsewhere", spec.Translated != media.Untranslated, true)
			w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Unfound: 5 * time.Second, Listened: 5 * time.Second}})
			if w.wait(time.Second); c.stays {
				expect(w, "the call", a.State, calltest.Up)
				return
			}
			record := w.recordOf(a)
			expect(w, "the cause", record.Cause, "audio_lost")
			expect(w, "the bill", record.BillableMS, 0)
		})
	}
}

func TestListenerWhoseAudioLaterHasNowhereToGoIsBilledForWhatItHeard(t *testing.T) {
	scripted(t, func(w *world) {
		desk := w.phone("100")
		desk.silent = true
		a := desk.Dial(outside)
		w.rings(w.carrier("first")).Answer()
		w.wait(25 * time.Second)
		w.feed(w.calls()[0], call.Reported{Report: media.Report{Anchor: a.Server.Anchor, At: w.now, Unfound: 5 * time.Second, Listened: time.Minute}})
		near(w, "the bill", w.recordOf(a).BillableMS, 20*time.Second)
	})
}
