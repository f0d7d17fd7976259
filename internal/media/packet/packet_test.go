package packet

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
)

func compound(t testing.TB, sender, about uint32) RTCP {
	data, err := rtcp.Marshal([]rtcp.Packet{
		&rtcp.SenderReport{SSRC: sender, RTPTime: 1, Reports: []rtcp.ReceptionReport{{SSRC: 9, Jitter: 2}, {SSRC: about}}},
		&rtcp.ReceiverReport{SSRC: sender, Reports: []rtcp.ReceptionReport{{SSRC: about}}},
		rtcp.NewCNAMESourceDescription(sender, "phone"),
		&rtcp.Goodbye{Sources: []uint32{sender}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestRenameChangesOnlySSRCs(t *testing.T) {
	p := compound(t, 1, 2)
	p.Rename(1, 100)
	p.Rename(2, 200)
	if want := compound(t, 100, 200); !bytes.Equal(p, want) {
		t.Errorf("got  %x\nwant %x", p, want)
	}
}

func FuzzPacket(f *testing.F) {
	f.Add([]byte(compound(f, 1, 2)))
	f.Add([]byte{0x80, 11: 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		switch Classify(data) {
		case IsRTP:
			var q Quality
			q.Add(data, 0, 0)
			if received, lost, _ := q.Take(); received != 1 || lost != 0 {
				t.Errorf("one packet counts as %d, with %d lost", received, lost)
			}
		case IsRTCP:
			p := RTCP(slices.Clone(data))
			if p.Rename(p.SSRC(), p.SSRC()); !bytes.Equal(p, data) {
				t.Errorf("renaming to the same SSRC gave %x", p)
			}
		}
	})
}

func TestQuality(t *testing.T) {
	var q Quality
	add := func(ssrc uint32, n int, late time.Duration) {
		p := make(RTP, HeaderSize)
		p.SetSSRC(ssrc)
		p.SetSequence(uint16(65000 + n))
		binary.BigEndian.PutUint32(p[4:], uint32(n*160))
		q.Add(p, time.Duration(n)*20*time.Millisecond+late, 0)
	}
	for n := range 1000 {
		if n%100 != 50 {
			add(1, n, time.Duration(n%2)*4*time.Millisecond)
		}
	}
	add(1, 950, time.Second) // Late, but not lost after all.
	add(2, 20000, 0)         // A new stream is no loss.
	received, lost, jitter := q.Take()
	if received != 992 || lost != 9 || (jitter-4*time.Millisecond).Abs() > 100*time.Microsecond {
		t.Errorf("%d received, %d lost, jitter %s", received, lost, jitter)
	}
	if received, lost, _ = q.Take(); received != 0 || lost != 0 {
		t.Errorf("a second Take gave %d and %d", received, lost)
	}
}
