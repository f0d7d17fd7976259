package relay

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// talker sends to its anchor in every 20 ms of its spurts, which are pairs of seconds.
type talker struct {
	host      byte
	spurts    []float64
	marks     bool
	inherited bool
}

func TestACarriersHostIsSilencedOnlyIfItsAudioBreaksOffAsInACut(t *testing.T) {
	steady, pausing := talker{spurts: []float64{0, 10}}, talker{spurts: []float64{0, 2, 3, 10}, marks: true}
	for name, c := range map[string]struct {
		talkers []talker
		from    float64 // When the first is silenced; 0 for never.
	}{
		"one call":                          {[]talker{steady}, 12},
		"after a gap that was no pause":     {[]talker{{spurts: []float64{0, 2, 3, 10}}}, 12},
		"an end that has never been heard":  {[]talker{{}}, 2},
		"another end of the host talks on":  {[]talker{steady, {spurts: []float64{0, 30}}}, 0},
		"an end of another host talks on":   {[]talker{steady, {host: 1, spurts: []float64{0, 30}}}, 12},
		"an end that suppresses silence":    {[]talker{pausing}, 20},
		"another of its trunk does":         {[]talker{steady, {host: 1, spurts: []float64{0, 2, 3, 30}, marks: true}}, 20},
		"but it has talked for long":        {[]talker{{spurts: []float64{0, 20}}, {host: 1, spurts: []float64{0, 2, 3, 30}, marks: true}}, 22},
		"an end that the last holder heard": {[]talker{{inherited: true}}, 2},
		"the same, of a trunk that pauses":  {[]talker{{inherited: true}, {host: 1, spurts: []float64{0, .5, 1, 30}, marks: true}}, 10},
		"three of those that stop together": {[]talker{pausing, pausing, pausing}, 12},
		"an end that only keeps alive":      {[]talker{{spurts: []float64{0, .1, 5, 5.1, 10, 10.1, 15, 15.1, 20, 20.1, 25, 25.1}}}, 0},
	} {
		var r Relay
		var anchors []*anchor
		for i, talker := range c.talkers {
			at := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(20000+2*i))
			remote := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, talker.host}), 4000)
			anchors = append(anchors, &anchor{at: at})
			spec := media.Spec{Anchor: at, Remote: remote, Carrier: true, Awaited: true}
			if talker.inherited {
				spec.Learnt.Source = remote
			}
			check(t, anchors[i].install(&spec, time.Hour, 0, nil))
			r.anchors.Set(at, anchors[i])
		}
		var from float64
		for tick := 1; tick < 30*50 && from == 0; tick++ {
			now, second := time.Hour+time.Duration(tick)*20*time.Millisecond, float64(tick)/50
			for i, talker := range c.talkers {
				for s := 0; s < len(talker.spurts); s += 2 {
					if a := anchors[i]; talker.spurts[s] < second && second <= talker.spurts[s+1] {
						a.notePacket(packet.NewRTP(nil, 0, talker.marks, 0, 0, 0), now)
						a.heard = now
					}
				}
			}
			r.findSilenced(now)
			if report, _ := anchors[0].takeReport(now, time.Time{}, false); report.Silenced > 0 {
				from = second
			}
		}
		if from != c.from {
			t.Errorf("%s: it is silenced from %v s, and not %v s", name, from, c.from)
		}
	}
}

func TestAnHeirKnowsThatACarrierPauses(t *testing.T) {
	at, remote := netip.MustParseAddrPort("192.0.2.1:20000"), netip.MustParseAddrPort("198.51.100.1:4000")
	spec := media.Spec{Anchor: at, Remote: remote, Carrier: true, Awaited: true, Learnt: media.Learnt{Source: remote}}
	last, heir := &anchor{at: at}, &anchor{at: at}
	check(t, last.install(&spec, time.Hour, 0, nil))
	last.notePacket(packet.NewRTP(nil, comfortNoise, false, 0, 0, 0), time.Hour)
	report, _ := last.takeReport(time.Hour+time.Minute, time.Time{}, false)
	spec.Learnt = report.Learnt
	check(t, heir.install(&spec, 2*time.Hour, 0, nil))
	var r Relay
	r.anchors.Set(at, heir)
	for silence, cut := range map[time.Duration]bool{longPause - time.Second: false, longPause: true} {
		if r.findSilenced(2*time.Hour + silence); heir.awaited.silenced > 0 != cut {
			t.Errorf("after %v it counts as silenced for %v", silence, heir.awaited.silenced)
		}
	}
}
