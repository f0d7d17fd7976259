package health

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/sip"
)

func TestSlowAnswersJustAfterAnOutageAreNoCut(t *testing.T) {
	p := newProber(t, maxTargets)
	p.Outages.onResume = func(time.Time) {}
	p.loop.Advance(10 * time.Second)
	p.Outages.Suspend(p.Now())
	p.Outages.SetLeased(false)
	p.loop.Advance(14 * time.Second)
	p.Outages.SetLeased(true)
	p.Outages.Resume()
	p.connected = false
	for range 100 {
		if p.loop.Advance(10 * time.Millisecond); p.saidCutOff {
			t.Fatal("it took the crowd after an outage for a cut")
		}
	}
	if p.loop.Advance(2 * time.Second); !p.saidCutOff {
		t.Error("it has not noticed a cut that lasts")
	}
}

func TestAnOfficeOnIPv6CountsAsOneHost(t *testing.T) {
	p := newProber(t, 0)
	for i, phone := 0, six.Addr(); i < 2*manyHosts; i, phone = i+1, phone.Next() {
		p.NoteInvite("", sip.Flow{Local: four, Remote: netip.AddrPortFrom(phone, 5060)})
	}
	p.loop.Advance(10 * time.Second)
	p.connected = false
	if p.loop.Advance(3 * time.Second); !p.saidFew {
		t.Errorf("as the office went dark it found %v", p.Entry.Ends)
	}
}
