package packet

import (
	"testing"
	"time"
)

func TestAnEndIsMissedOnlyIfSomethingWasDueFromIt(t *testing.T) {
	// A letter is a second in which the end sends speech, comfort noise or a report. It is missed at the end for so many.
	for sent, want := range map[string]time.Duration{
		"......": 0, "rr..............": 0, "sss": 0, "ss..": 3, "ss.r....": 0, "sn..............": 0, "sn...r...r....": 0,
		"sn...r...........": 12, "snnn...........": 12, "sn.......n............": 0, "sn...r.s..": 3,
	} {
		var p Presence
		for i, kind := range sent {
			switch now := time.Duration(i+1) * time.Second; kind {
			case 's':
				p.Hear(append(NewRTP(nil, 0, false, 0, 0, 1), make([]byte, 160)...), now)
			case 'n':
				p.Hear(append(NewRTP(nil, typeComfortNoise, false, 0, 0, 1), 1), now)
			case 'r':
				p.Sign(now)
			}
		}
		if got := p.Missed(time.Duration(len(sent)+1) * time.Second); got != want*time.Second {
			t.Errorf("after %s it is missed for %v", sent, got)
		}
	}
}
