package call_test

import (
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/provision/directory"
)

func TestARecordingKeepsWhatIsSaidWhileATransferIsBeingSaved(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		customer, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		began := w.now
		w.wait(5 * time.Second)
		h := w.calls()[0]
		slow := &slowToSay{Machine: h.machine, text: "SIP/2.0 202"}
		h.machine = slow
		w.phone("101")
		desk.Transfer("101")
		w.await("the transfer", func() bool { return slow.text == "" })
		parted := w.now.Add(slowSave)
		w.wait(slowSave + time.Second)
		w.isPlayed(desk, media.Music{On: true, Tone: media.NorthAmerican})
		customer.HangUp()
		w.wait(40 * time.Second)
		made, _ := w.made(began)
		near(w, "the end", made.Ended().Sub(parted).Milliseconds(), 0)
	})
}

func TestACallIsRecordedAtItsPhonesAnchorWhichNoSilenceMoves(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		_, desk := w.connect(w.carrier("second"), reception, w.phone("100"))
		spec, _ := w.anchorOf(desk)
		expect(w, "whether it records the callee's channel", spec.Track.Runs() && spec.Track.Channel == 1, true)
	})
}
