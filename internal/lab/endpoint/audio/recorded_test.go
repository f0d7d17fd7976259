package audio

import (
	"bytes"
	"slices"
	"testing"

	"stayline/internal/lab/trace"
)

func TestMarksAreFoundInARecordingWhereverItsPacketsBegin(t *testing.T) {
	silence := bytes.Repeat([]byte{pcmuSilence}, samples)
	marked := bytes.Clone(silence)
	(Lead | Third).write(marked)
	runs := MarkedRuns(slices.Concat(silence[:40], bytes.Repeat(marked, 5), bytes.Repeat(silence, 10), marked), 0)
	at := func(packets int) trace.Time {
		return trace.Time(PacketTime/4) + trace.Time(packets)*trace.Time(PacketTime)
	}
	if want := []trace.Run{{From: at(0), To: at(5)}, {From: at(15), To: at(16)}}; !slices.Equal(runs, want) {
		t.Errorf("got %v, want %v", runs, want)
	}
}

func TestAStampThatAHoldCutsShortIsNoMark(t *testing.T) {
	silence := bytes.Repeat([]byte{pcmuSilence}, samples)
	stamped := bytes.Clone(silence)
	stamp{}.write(stamped)
	if runs := MarkedRuns(slices.Concat(silence, stamped[:1], silence), 0); len(runs) > 0 {
		t.Errorf("got %v", runs)
	}
}
