package secure

import (
	"testing"
	"testing/quick"
	"time"

	"stayline/internal/media"
)

func TestANoteIsReadAsItWasWritten(t *testing.T) {
	same := func(note Note) bool {
		data := note.Append(nil)
		read, ok := ReadNote(data)
		_, short := ReadNote(data[1:])
		data = note.AppendBrief(nil)
		brief, briefOK := ReadBrief(data)
		_, shortBrief := ReadBrief(data[:len(data)-1])
		return ok && read == note && !short && briefOK && brief == note && !shortBrief
	}
	if err := quick.Check(same, nil); err != nil {
		t.Error(err)
	}
}

func TestALateNoteTakesNothingBack(t *testing.T) {
	end, holder := phone(usual), heirOf(media.Position{})
	var packets [][]byte
	var notes []Note
	for n := range 100 {
		packets = append(packets, must(end.EncryptRTP(nil, timed(n), nil)))
		holder.RTP(nil, packets[n])
		notes = append(notes, Note{End: 1, Position: holder.Latest()})
	}
	var witness Witness
	witness.Keep(notes[98], 0)
	witness.Keep(notes[50], 0)
	witness.Keep(Note{End: 2}, remembered+1)
	kept, _ := witness.Recall(1)
	heir := heirOf(holder.Position())
	heir.CatchUp(kept[0])
	heir.CatchUp(notes[10].Position)
	for n, p := range packets {
		if plain, _ := heir.RTP(nil, p); (plain != nil) != (n == 99) {
			t.Errorf("packet %d accepted: %v", n, plain != nil)
		}
	}
}

func TestAWitnessRecallsEachEndsLastNoteHoweverManyWait(t *testing.T) {
	const ends = 7
	for _, notes := range []uint64{ends, filedAtOnce - 1, filedAtOnce, filedAtOnce + 1, 3*filedAtOnce + 2} {
		var witness Witness
		for n := range notes {
			witness.Keep(Note{End: EndName(n % ends), Position: media.Position{Index: n}}, time.Duration(n))
		}
		for n := notes - ends; n < notes; n++ {
			if kept, at := witness.Recall(EndName(n % ends)); len(kept) != 1 || kept[0].Index != n || at != time.Duration(n) {
				t.Errorf("after %d notes it recalls %v from %v, and not note %d", notes, kept, at, n)
			}
		}
	}
}
