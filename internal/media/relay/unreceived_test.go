package relay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"stayline/internal/media"
)

// reporter sends a report every 5 s, from the given second on.
type reporter struct {
	host    byte
	from    int
	cutAt   int  // When it stops receiving; 0 for never.
	repeats bool // It keeps its last block when nothing has come.
	mute    bool // Its reports have no blocks.
}

func TestACarriersReportsShowThatOurAudioIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		ends      []reporter
		sentUntil int
		from      int // When the first is found; 0 for never.
	}{
		"no cut":                                 {[]reporter{{from: 5}}, 40, 0},
		"its blocks stop":                        {[]reporter{{from: 5, cutAt: 12}}, 40, 20},
		"its block stands still":                 {[]reporter{{from: 5, cutAt: 12, repeats: true}}, 40, 20},
		"it is sent nothing more":                {[]reporter{{from: 5, cutAt: 12}}, 12, 0},
		"its trunk never has blocks":             {[]reporter{{from: 5, mute: true}}, 40, 0},
		"it never had any, but its trunk does":   {[]reporter{{from: 15, mute: true}, {host: 1, from: 1}}, 40, 15},
		"other ends of its host still have ours": {[]reporter{{from: 5, cutAt: 12}, {from: 1}, {from: 2}, {from: 3}, {from: 4}}, 40, 0},
	} {
		var r Relay
		var anchors []*anchor
		for i, end := range c.ends {
			at := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(20000+2*i))
			remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, end.host}), 4000)
			anchors = append(anchors, &anchor{at: at})
			check(t, anchors[i].install(&media.Spec{Anchor: at, Remote: remote, Carrier: true, Awaited: true}, time.Hour, 0, nil))
			r.anchors.Set(at, anchors[i])
		}
		from := 0
		for second := 1; second <= 40 && from == 0; second++ {
			now := time.Hour + time.Duration(second)*time.Second
			for i, end := range c.ends {
				if second <= c.sentUntil {
					anchors[i].receipts.sent += 50
				}
				if second >= end.from && (second-end.from)%5 == 0 {
					anchors[i].noteReception(end.report(second), now)
				}
			}
			r.findSilenced(now)
			if report, _ := anchors[0].takeReport(now, time.Time{}, false); report.Unreceived {
				from = second
			}
		}
		if from != c.from {
			t.Errorf("%s: it is found after %v s, and not %v s", name, from, c.from)
		}
	}
}

func (e reporter) report(second int) []byte {
	report, last := rtcp.ReceiverReport{SSRC: 1}, second
	if e.cutAt != 0 {
		last = min(second, e.cutAt)
	}
	if !e.mute && (e.repeats || second-last < 5) {
		report.Reports = []rtcp.ReceptionReport{{SSRC: 2, LastSequenceNumber: uint32(50 * last)}}
	}
	return must(report.Marshal())
}

func TestAnAnchorCountsWhatItSendsUntilItsEndConfirmsThat(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	phone, carrier := s.call(x, x)
	a := x.anchors.Get(carrier.spec.Anchor)
	sent := func() uint32 {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.receipts.sent
	}
	s.clock.carries(carrier, phone)
	s.clock.carries(phone, carrier)
	if n := sent(); n != 1 {
		t.Errorf("it has counted %d packets", n)
	}
	report := rtcp.ReceiverReport{SSRC: carrier.ssrc, Reports: []rtcp.ReceptionReport{{SSRC: phone.ssrc, LastSequenceNumber: uint32(phone.sequence)}}}
	eventually(t, "the receipt", func() bool {
		carrier.control.send(must(report.Marshal()), above(carrier.spec.Anchor))
		s.clock.pass(tick)
		return sent() == 0
	})
}
