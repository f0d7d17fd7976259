package trunk

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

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

// slowSRV has an address for every name but "bare.test", and answers or fails a query for SRV after a time.
type slowSRV struct {
	after time.Duration
	fails bool
}

func (s slowSRV) LookupSRV(ctx context.Context, _, _, _ string) (string, []*net.SRV, error) {
	select {
	case <-ctx.Done():
	case <-time.After(s.after):
	}
	if s.fails || ctx.Err() != nil {
		return "", nil, &net.DNSError{IsTemporary: true}
	}
	return "", []*net.SRV{{Target: "target", Port: 5070}}, nil
}

func (slowSRV) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	if host == "bare.test" {
		return nil, &net.DNSError{IsNotFound: true}
	}
	return []netip.Addr{netip.MustParseAddr("192.0.2.2")}, nil
}

func TestAURIOnAConnectionMakesDoWithoutSRV(t *testing.T) {
	for _, c := range []struct {
		name      string
		transport sip.Transport
		records   slowSRV
		want      string
	}{
		{"box.test", sip.TCP, slowSRV{}, "[192.0.2.2:5070] after 0s"},
		{"box.test", sip.TCP, slowSRV{fails: true}, "[192.0.2.2:5060] after 0s"},
		{"box.test", sip.TLS, slowSRV{after: time.Hour}, "[192.0.2.2:5061] after 1s"},
		{"bare.test", sip.TCP, slowSRV{after: 3 * time.Second}, "[192.0.2.2:5070] after 3s"},
		{"box.test", sip.UDP, slowSRV{fails: true}, "[] after 0s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			found, began := make(chan []netip.AddrPort), time.Now()
			NewDNS(t.Context(), c.records).ResolveURI(sip.HostAt(c.name, 0, c.transport), func(remotes []netip.AddrPort) { found <- remotes })
			if got := fmt.Sprint(<-found, " after ", time.Since(began)); got != c.want {
				t.Errorf("%+v: found %s", c, got)
			}
		})
	}
}
