package address

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster/gate"
)

func TestAnAddressThatExpiresInAStallIsBlamedOnNoOtherProgram(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	mover, err := New(Config{
		Addresses: config.Addresses{Mode: config.ModeARP, Interface: "near"}, Gate: carelessGate{gate.New(gate.Config{Interface: "near", Log: slog.Default()})},
		Link: l.link, OnRestored: func(netip.Addr) { t.Error("another program is blamed") }, Log: slog.Default(),
	})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	eventually(t, "address added", func() bool { return l.has(service.String()) })
	stall := &mover.(*floating).tenures[service].presence.mu //nolint:errcheck // That is the mode's.
	for stall.Lock(); l.has(service.String()); {
		time.Sleep(gatePoll)
	}
	stall.Unlock()
	eventually(t, "address put back", func() bool { return l.has(service.String()) })
}
