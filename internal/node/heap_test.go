package node

import "testing"

func TestTheHeapsRoomLeavesOutTheDirectory(t *testing.T) {
	const busy, calm = 1000, 10
	for _, c := range []struct {
		liveMiB, directoryMiB, allocatedMiB int
		member                              bool
		want                                int
	}{
		{0, 0, busy, false, 300},
		{200, 0, busy, false, 100},
		{200, 0, 100, false, 50},
		{200, 0, calm, false, 20},
		{140, 70, busy, false, 50},
		{80, 70, busy, false, 60},
		{20, 70, busy, false, 240}, // It was loaded since the last collection.
		{150, 7, calm, true, 250},
		{2000, 70, calm, true, 90},
	} {
		if got := (heap{c.liveMiB << 20, c.directoryMiB << 20, c.allocatedMiB << 20}).gcPercent(c.member); got != c.want {
			t.Errorf("%+v gave %d", c, got)
		}
	}
}
