package transport

import (
	"testing"
	"time"

	"stayline/internal/base/clock"
)

func TestAnInviteThatFollowsAnOutageIsAsOldAsWhatWentUnacknowledgedInIt(t *testing.T) {
	const outage = 2 * pauseTime
	r := newRig(t, someIP(), Config{})
	stalled, idle := r.dial("tcp"), r.dial("tcp")
	r.lastOutage()
	r.shut.Store(true)
	stalled.send(stalled.Invite("101"))
	first := await(t, r.arrivals).at
	time.Sleep(outage)
	reopened := clock.Now()
	r.shut.Store(false)
	stalled.send(stalled.Invite("102"))
	if later := await(t, r.arrivals).at.Sub(first); later > outage/2 {
		t.Errorf("the second is dated %v after the first", later)
	}
	idle.send(idle.Invite("103"))
	if age := reopened.Sub(await(t, r.arrivals).at); age > outage/2 {
		t.Errorf("one that nothing held back is %v old", age)
	}
}
