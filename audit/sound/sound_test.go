package sound

import (
	"slices"
	"testing"

	"github.com/zaf/g711"

	"stayline/audit/history"
)

func TestTonesAreKnownInAMixThatIsCutAnywhere(t *testing.T) {
	for a := history.Tone(1); a < history.LastTone; a++ {
		for b := a + 1; b <= history.LastTone; b++ {
			first, second, mix := Hum(a), Hum(b), make([]byte, Frame)
			for i := range mix {
				mix[i] = g711.EncodeUlawFrame(g711.DecodeUlawFrame(first[(i+int(b))%Frame]) + g711.DecodeUlawFrame(second[i]))
			}
			if got := Tones(mix); got != history.Tones(0).With(a).With(b) {
				t.Errorf("%d and %d gave %b", a, b, got)
			}
		}
	}
	if got := Tones(Mark{Speaker: 1}.Payload()); got != 0 {
		t.Errorf("a mark has the tones %b", got)
	}
}

func TestPassagesOfAStereoFile(t *testing.T) {
	var stereo []byte
	for _, count := range []uint32{126, 127, 129} {
		left, right := Hum(1), Mark{Speaker: 7, Count: count, Sent: history.Time(count)}.Payload()
		for i := range Frame {
			stereo = append(stereo, left[i], right[i])
		}
	}
	file := wav(2, stereo)
	want := []history.Passage{
		{Span: history.Span{From: 126, To: 127}, InFile: history.Span{To: 0.04}, Channel: 1, Speaker: 7, Count: 126, Packets: 2},
		{Span: history.Span{From: 129, To: 129}, InFile: history.Span{From: 0.04, To: 0.06}, Channel: 1, Speaker: 7, Count: 129, Packets: 1},
	}
	if got, err := Passages(file); err != nil || !slices.Equal(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Passages(file[:len(file)-1]); err == nil {
		t.Error("a file that is cut short was read")
	}
}
