package sounds_test

import (
	"testing"

	"stayline/internal/sounds"
)

func TestARecordingBeginsWithItsFirstChunkAndKeepsItsGaps(t *testing.T) {
	audio := sounds.Join([]sounds.Chunk{{Offset: 8003, Audio: []byte("c")}, {Offset: 8000, Audio: []byte("ab")}})
	if string(audio) != "ab\xffc" {
		t.Errorf("it has %d samples, and not the 4 from the first chunk on", len(audio))
	}
}
