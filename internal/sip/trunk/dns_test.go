package trunk

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"stayline/internal/sip"
)

// halfAnswering never answers for the first of its two targets.
type halfAnswering struct{}

func (halfAnswering) LookupSRV(context.Context, string, string, string) (string, []*net.SRV, error) {
	return "", []*net.SRV{{Target: "first", Port: 5060}, {Target: "second", Port: 5062, Priority: 1}}, nil
}

func (halfAnswering) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	if host == "first" {
		<-ctx.Done()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return []netip.Addr{netip.MustParseAddr("192.0.2.2")}, nil
}

func TestATargetThatHangsHidesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		found := make(chan []netip.AddrPort)
		NewDNS(t.Context(), halfAnswering{}).Resolve("carrier.test", sip.UDP, func(remotes []netip.AddrPort, _ error) { found <- remotes })
		if remotes := <-found; len(remotes) != 1 || remotes[0].String() != "192.0.2.2:5062" {
			t.Errorf("found %v", remotes)
		}
	})
}
