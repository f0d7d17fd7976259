package admission

import (
	"testing"
	"time"
)

func TestASwampedServerAdmitsOnlyEmergencyCalls(t *testing.T) {
	s := newServer(400, 5*time.Millisecond)
	signed := func(tenant string) (fate Fate) {
		s.Offer(Call{ID: "signed", Tenant: tenant, Emergency: tenant == "emergency", At: s.loop.Now(), Admit: func() { fate = Admitted }, Refuse: func() { fate = Refused }}, s.loop.Now())
		return fate
	}
	s.SetSwamped(true, s.loop.Now())
	during := s.offer("acme", 20, time.Second)
	if s.loop.Advance(2 * time.Second); !s.Overloaded() || during.challenged > 0 || len(during.refusals) == 0 {
		t.Errorf("%d calls were challenged, and %d refused", during.challenged, len(during.refusals))
	}
	if ordinary, emergency := signed("acme"), signed("emergency"); ordinary != Refused || emergency != Admitted {
		t.Errorf("a signed call's fate is %d, and an emergency call's %d", ordinary, emergency)
	}
	s.SetSwamped(false, s.loop.Now())
	after := s.offer("acme", 20, time.Second)
	if s.loop.Advance(2 * time.Second); len(after.refusals) > 0 || len(after.setups) == 0 {
		t.Errorf("afterwards %d calls were refused, and %d set up", len(after.refusals), len(after.setups))
	}
}
