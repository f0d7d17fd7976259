package connection

import (
	"testing"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
)

func TestCallsThatAPeerHeldBackThroughTwoOutagesKeepTheirAge(t *testing.T) {
	at := func(seconds int) clock.Boot { return clock.Boot(0).Add(time.Duration(seconds) * time.Second) }
	invite := sip.Label{Transaction: sip.Transaction{Method: sipgo.INVITE}}
	second := Outage{From: at(111), To: at(117)}
	for name, known := range map[string]Outage{"in the second outage": {Lasts: true}, "after it": second} {
		var m Machine
		m.Suspect(at(100))
		m.Arrived(at(113), known) // No ACK can leave, so the peer keeps the rest.
		if m.Arrived(at(117), second); m.Age(at(117), invite) != LongestHeld {
			t.Errorf("with the first bytes read %s, an old call is %v old", name, m.Age(at(117), invite))
		}
		if m.Arrived(at(118), second); m.Age(at(118), invite) != 0 {
			t.Errorf("with the first bytes read %s, a new call is %v old", name, m.Age(at(118), invite))
		}
	}
}
