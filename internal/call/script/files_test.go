package script

import (
	"testing"
	"time"

	"stayline/internal/sounds"
)

func TestALaterCallWithTheSameIDNamesItsRecordingsOtherwise(t *testing.T) {
	first := World{Call: "0123456789abcdef01234567", Now: time.Date(2030, time.May, 1, 0, 0, 0, 0, time.UTC), serial: 3}
	second := first
	second.Now = first.Now.Add(2 * time.Minute)
	if id, ok := sounds.ParseID(second.NewFile().String()); !ok || id == first.NewFile() {
		t.Errorf("they are %v and %v", first.NewFile(), second.NewFile())
	}
}
