package packet

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestBlocksGiveLossAndRoundTrip(t *testing.T) {
	sent := append(RTCP{0x80, senderReport, 0, 6, 0, 0, 0, 9, 1, 2, 3, 4, 5, 6, 7, 8}, make([]byte, 12)...)
	var trips RoundTrips
	trips.Sent(sent, time.Hour)

	report := RTCP{0x82, receiverReport, 0, 13, 0, 0, 0, 7}
	for _, field := range []uint32{9, 64<<24 | 250, 0, 0, 0x03040506, 3 << 15, 8, 0xffffff, 0, 0, 0, 0} {
		report = binary.BigEndian.AppendUint32(report, field)
	}
	blocks := slices.Collect(report.Blocks())
	if len(blocks) != 2 || blocks[0].SSRC() != 9 || blocks[0].Lost() != 250 || blocks[1].Lost() != 0 {
		t.Fatalf("the blocks are %x", blocks)
	}
	if trip, shown := trips.Measure(blocks[0], time.Hour+1580*time.Millisecond); !shown || trip != 80*time.Millisecond {
		t.Errorf("the round trip is %v", trip)
	}
	if _, shown := trips.Measure(blocks[1], 2*time.Hour); shown {
		t.Error("a block without an echo shows a round trip")
	}
	for size := range report {
		if got := len(slices.Collect(report[:size].Blocks())); got != max(0, size-receiverHeaderSize)/blockSize {
			t.Errorf("%d bytes have %d blocks", size, got)
		}
	}
}

func FuzzReports(f *testing.F) {
	f.Add(append([]byte{0x81, receiverReport, 0, 7}, make([]byte, 28)...))
	f.Add(append([]byte{0x82, senderReport, 0, 12}, make([]byte, 48)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, trips := RTCP(data), RoundTrips{}
		trips.Sent(p, time.Second)
		p.Rename(0, 1)
		for block := range p.Blocks() {
			if trip, shown := trips.Measure(block, time.Minute); block.SSRC() == 0 || block.Lost() >= 1<<23 || shown && trip > time.Minute {
				t.Errorf("%x has the block %x", data, block)
			}
		}
	})
}
