package call_test

import (
	"testing"
	"time"

	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/recording"
	"stayline/internal/sounds"
)

// made returns the only recording, had its anchor stored sound from an instant on, and the first sample of its file.
func (w *world) made(from time.Time) (made recording.Recording, first [2]byte) {
	for _, value := range w.books.notes {
		if draft, is := recording.ReadDraft(notes.Note{Value: value}); is {
			const perMS = media.Channels * media.SampleRate / 1000
			assembly, offset := draft.Assemble(w.now), max(0, perMS*int64(media.InstantOf(from)-draft.At))
			audio := assembly.Join(draft.ID, []sounds.Chunk{{Offset: offset, Audio: make([]byte, perMS*assembly.Length().Milliseconds())}})
			made, _ = recording.Read(assembly.Close(w.now, false).Put[1])
			if _, err := made.WAV(func(uint32) ([]byte, error) { return audio, nil }).ReadAt(first[:], 44); err != nil {
				w.t.Fatal(err)
			}
		}
	}
	return made, first
}

func TestARecordingBeginsWhenASlowSaveLetsItsPartiesHearEachOther(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		desk := w.phone("100")
		a := w.carrier("second").Dial(reception)
		b := w.rings(desk)
		h := w.calls()[0]
		slow := &slowToSay{Machine: h.machine, text: "SIP/2.0 200"}
		h.machine = slow
		b.Answer()
		w.await("the answer", func() bool { return !slow.left.IsZero() })
		connected := slow.left
		w.wait(10 * time.Second)
		a.HangUp()
		w.clears(a, b)
		made, first := w.made(connected)
		expect(w, "the gaps", len(made.Shown().Gaps), 0)
		near(w, "the start", made.Shown().At.Sub(connected).Milliseconds(), 0)
		near(w, "the length", made.Shown().LengthMS, 10*time.Second-slowSave)
		expect(w, "whether the file begins with silence", first == [2]byte{}, false)
	})
}

func TestAHoldLastsUntilItsEndIsSaved(t *testing.T) {
	scripted(t, func(w *world) {
		w.recordCalls(directory.RecordAlways)
		a, b := w.connect(w.carrier("second"), reception, w.phone("100"))
		b.Hold(true)
		w.wait(5 * time.Second)
		h := w.calls()[0]
		h.machine = &slowToSay{Machine: h.machine, text: "SIP/2.0 200"}
		b.Hold(false)
		w.wait(10 * time.Second)
		a.HangUp()
		w.clears(a, b)
		made, _ := w.made(w.now.Add(-time.Hour))
		near(w, "the hold", made.Gaps[0].UntilMS-made.Gaps[0].FromMS, 5*time.Second+slowSave)
	})
}
