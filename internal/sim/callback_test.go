package sim

import (
	"bytes"
	"regexp"
	"testing"
	"time"
)

// A callback's INVITE is not challenged, so its secret is all that keeps another phone from taking the leg.
func TestCallbackWithoutTheSecretIsRefused(t *testing.T) {
	secret := regexp.MustCompile(`-[0-9a-f]{16}@`)
	tellIn(t, Plan{Fixed: true}, func(s *stage) {
		w := s.world
		s.alice.Quirks.NoReplaces = true
		stranded, other := s.call(s.alice, outside, s.carrier)
		first, forged, refused := stranded.DialogID(), false, false
		w.street.detain = func(data []byte, _ func()) bool {
			refused = refused || forged && bytes.HasPrefix(data, []byte("SIP/2.0 481"))
			if forged || !bytes.HasPrefix(data, []byte("INVITE")) || !secret.Match(data) {
				return false
			}
			forged = true
			guess := secret.ReplaceAll(data, []byte("-0000000000000000@"))
			s.bob.Send(guess, s.bob.server)
			return true // The phone's next copy comes in 500 ms.
		}
		w.faults.strike(Fault{Kind: Crash}, w.routes[stranded.Server().Addr()].node)
		stranded.Refresh(func(int) {})
		if !s.await(time.Second, func() bool { return refused }) || stranded.DialogID() != first {
			s.broken("the guess was not refused")
		}
		s.talk(stranded, other)
		s.hangUp(stranded, other)
	})
}
