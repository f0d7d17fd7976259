package node

import "testing"

func TestTheHeapsRoomLeavesOutTheDirectory(t *testing.T) {
	for _, c := range []struct{ liveMiB, directoryMiB, least, want int }{
		{0, 0, serverHeadroom, 300},
		{200, 0, serverHeadroom, 100},
		{140, 70, serverHeadroom, 50},
		{80, 70, serverHeadroom, 60},
		{20, 70, serverHeadroom, 240}, // It was loaded since the last collection.
		{150, 7, memberHeadroom, 250},
		{2000, 70, memberHeadroom, 90},
	} {
		if got := gcPercent(c.liveMiB<<20, c.directoryMiB<<20, c.least); got != c.want {
			t.Errorf("%+v gave %d", c, got)
		}
	}
}
