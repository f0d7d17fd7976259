package call_test

import (
	"testing"
	"time"

	"stayline/internal/call/calltest"
	"stayline/internal/provision/directory"
)

func TestARecordingListsTheLastSilenceOfAPartyThatWasCutOff(t *testing.T) {
	for _, cutOff := range []bool{true, false} {
		for _, hangsUp := range []bool{true, false} {
			scripted(t, func(w *world) {
				w.recordCalls(directory.RecordAlways)
				desk := w.phone("100")
				a, b := w.connect(desk, outside, w.carrier("first"))
				w.wait(7 * time.Second)
				went := w.now
				desk.Off, desk.silent = cutOff, true
				if w.wait(5 * time.Second); hangsUp {
					b.HangUp()
				} else if !cutOff {
					a.HangUp()
				}
				w.until(80*time.Second, func() bool { return b.State == calltest.Down })
				ended := w.now
				w.wait(40 * time.Second)
				began := *w.recordOf(a).AnsweredAt
				made, _ := w.made(began.Add(-time.Second))
				if lost := made.Gaps; !cutOff {
					expect(w, "the gaps of a party that was only silent", len(lost), 0)
				} else if expect(w, "the gaps", len(lost), 1); len(lost) == 1 {
					expect(w, "its channel", lost[0].Sides.String(), "caller")
					near(w, "its start", lost[0].FromMS, went.Sub(began))
					near(w, "its end", lost[0].UntilMS, ended.Sub(began))
				}
			})
		}
	}
}
