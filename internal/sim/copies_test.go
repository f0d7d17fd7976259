package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"
)

func TestACopyOfARequestGetsTheSameResponseOnceItsLegIsGone(t *testing.T) {
	for name, callGoesOn := range map[string]bool{"the call goes on": true, "the call is over": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				caller, transferor := s.call(s.alice, bob, s.bob)
				var refer []byte
				var statuses []string
				s.world.street.detain = func(data []byte, _ func()) bool {
					if bytes.HasPrefix(data, []byte("REFER ")) {
						refer = data
					} else if bytes.Contains(data, []byte(" REFER\r\n")) {
						statuses = append(statuses, string(data[:len("SIP/2.0 202")]))
					}
					return false
				}
				transferor.Refer(carol, nil)
				target := s.mustRing(caller, s.carol)
				target.Answer()
				s.await(patience, transferor.Over)
				if !callGoesOn {
					s.hangUp(caller, target)
				}
				s.pause(2 * time.Second)
				s.bob.Send(refer, s.bob.server)
				if s.pause(time.Second); !slices.Equal(statuses, []string{"SIP/2.0 202", "SIP/2.0 202"}) {
					s.broken("the responses were %q", statuses)
				}
				if callGoesOn {
					s.hangUp(caller, target)
				}
			})
		})
	}
}
