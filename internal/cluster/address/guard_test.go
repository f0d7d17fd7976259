package address

import (
	"log/slog"
	"net/netip"
	"sync"
	"testing"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
)

// notingGate keeps what was last done for each address.
type notingGate struct {
	*switchGate
	last sync.Map
}

func (g *notingGate) Guard(ip netip.Addr) error { g.last.Store(ip, "guarded"); return nil }
func (g *notingGate) Mute(ip netip.Addr) error  { g.last.Store(ip, "muted"); return nil }

func TestAHooksAddressIsBehindTheGateWithoutAnInterface(t *testing.T) {
	g, invited := &notingGate{switchGate: openGate()}, service.Next()
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeHook, Hook: []string{"true"}}, Gate: g, Log: slog.New(slog.DiscardHandler)})
	nettest.Must(t, err)
	defer mover.Close()
	want := func(ip netip.Addr, state string) {
		eventually(t, ip.String()+" "+state, func() bool { last, _ := g.last.Load(ip); return last == state })
	}
	mover.(Ahead).Draw(invited, 2) //nolint:errcheck // A hook draws ahead.
	want(invited, "guarded")
	nettest.Must(t, mover.Hold(service, 1))
	want(service, "guarded")
	mover.Release(service)
	want(service, "muted")
}
