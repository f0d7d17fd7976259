package registrar_test

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/sip"
	"stayline/internal/sip/registrar"
	"stayline/internal/sip/siptest"
)

func (w *world) registerMobile(status int, port uint16) *siptest.Phone {
	p := phoneAt(x, port)
	p.Flow.Transport = sip.TLS
	w.register(status, p, fmt.Sprintf("Contact: <sip:100@10.0.0.9;pn-provider=apns;pn-prid=%d>;expires=3600", port))
	return p
}

func TestAMobileThatNoReminderWakesCanBeCalledForAWeek(t *testing.T) {
	w := newWorld(t)
	w.allowPush()
	p := w.registerMobile(200, 4000)
	w.Advance(3 * time.Hour)
	if w.wantFlows(p.Flow); len(w.pushes) != 3 {
		t.Errorf("it was reminded %d times", len(w.pushes))
	}
	w.holders[x].Release(x)
	w.takeOver(x)
	w.Advance(7*24*time.Hour - 4*time.Hour)
	if found := w.lookup(); len(found) != 1 || found[0].LastAwake.IsZero() {
		t.Fatalf("a call would not wake it: %v", found)
	}
	w.Advance(2 * time.Hour) // The takeover has not begun the week anew.
	w.wantFlows()
}

func TestTheOldestExpiredMobileGivesWayToANewDevice(t *testing.T) {
	w := newWorld(t)
	w.allowPush()
	var newestFirst []sip.Flow
	for i := range uint16(registrar.MaxBindings) {
		newestFirst = append([]sip.Flow{w.registerMobile(200, 4000+i).Flow}, newestFirst...)
	}
	w.registerMobile(403, 5000)
	w.Advance(2 * time.Hour)
	w.wantFlows(append([]sip.Flow{w.registerMobile(200, 5000).Flow}, newestFirst[:registrar.MaxBindings-1]...)...)
}
