package trunk

import (
	"slices"
	"testing"
	"time"
)

func TestEndsWithoutAudioTakeTheTurnsOfThoseThatCanWait(t *testing.T) {
	const line = "PS-PPSPS" // Patient, silent or neither, a second apart. The first one's turn has come.
	now := time.Unix(0, 0)
	turns, bookings := make([]int64, len(line)), make([]Booking, len(line))
	for i, kind := range line {
		turns[i] = int64(i)
		bookings[i] = Booking{At: time.Unix(turns[i], 0), Silent: kind == 'S', Patient: kind == 'P', Move: func(to time.Time) bool {
			turns[i] = to.Unix()
			return true
		}}
	}
	if silentFirst(bookings, now); !slices.Equal(turns, []int64{0, 1, 2, 7, 5, 4, 6, 3}) {
		t.Errorf("the turns are %v", turns)
	}
}
