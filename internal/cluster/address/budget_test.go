package address

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

// A slow machine only sends fewer, since the count is of what came within a second of the first Hold.
func TestAServerThatStartsStaysUnderASwitchsLimitOnARP(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const addresses, switchLimit = 4, 15
	l := newLAN(t)
	keeper, mover := l.incarnation()
	keeper.Extend(clock.BootNow().Add(3 * time.Second))
	eventually(t, "gate open", keeper.Open)
	began := time.Now()
	for i, ip := 0, service; i < addresses; i, ip = i+1, ip.Next() {
		nettest.Must(t, mover.Hold(ip, 1))
	}
	nettest.Must(t, l.client.SetDeadline(began.Add(20*time.Second)))
	announced, inFirstSecond := map[netip.Addr]bool{}, 0
	for len(announced) < addresses || time.Since(began) < time.Second {
		keeper.Extend(clock.BootNow().Add(3 * time.Second))
		heard, _, err := l.client.Read()
		nettest.Must(t, err)
		if announced[heard.SenderIP] = true; time.Since(began) < time.Second {
			inFirstSecond++
		}
	}
	if inFirstSecond >= switchLimit {
		t.Errorf("%d announcements in the first second", inFirstSecond)
	}
}

func TestOnlyQuickRepeatsAreLeftOut(t *testing.T) {
	var b budget
	now := time.Now()
	for range earlyCeiling {
		if !b.allows(now.Add(-firstRepeat), now) {
			t.Fatal("a repeat is left out on a quiet port")
		}
	}
	if b.allows(now.Add(-firstRepeat), now) || !b.allows(now.Add(-longSilence), now) {
		t.Error("nothing is kept for the late repeats")
	}
	for range 100 {
		if !b.allows(time.Time{}, now) || !b.allows(now.Add(-LastRepeat), now) {
			t.Fatal("an announcement that is due is left out")
		}
	}
	if later := now.Add(time.Second + 1); b.allows(now.Add(-longSilence), now) || !b.allows(later, later) {
		t.Error("the count is not that of the last second")
	}
}
