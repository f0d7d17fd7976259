package trunk_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/cluster"
	"stayline/internal/sip"
	"stayline/internal/sip/trunk"
)

var service6, primary6 = netip.MustParseAddr("2001:db8::3"), netip.MustParseAddrPort("[2001:db8:1::1]:5060")

func TestATrunkTakesAnAddressOfItsHostsFamily(t *testing.T) {
	both := []netip.AddrPort{primary6, primary}
	for name, c := range map[string]struct {
		host, address string
		dns           []netip.AddrPort
		want          netip.AddrPort
	}{
		"a literal":            {host: "[2001:DB8:1::1]", want: primary6},
		"one with a wrong pin": {host: primary6.String(), address: ipOf(0).String(), want: primary6},
		"only AAAA":            {host: "carrier.test", dns: both[:1], want: primary6},
		"both":                 {host: "carrier.test", dns: both, want: primary},
		"both, with a pin":     {host: "carrier.test", dns: both, address: "2001:db8:0::3", want: primary6},
	} {
		spec := account
		spec.Host, spec.Address = c.host, c.address
		w := newWorld(t, false)
		w.dns = c.dns
		w.provision(spec)
		w.Advance(time.Second)
		if problem := w.view.Trunks["main"].Problem; strings.Contains(problem, "needs an IPv6 service address") != (len(c.dns) < 2) {
			t.Errorf("%s, without IPv6: %q", name, problem)
		}
		w.put(cluster.Address{IP: service6, Home: "2", Holder: 3, Epoch: 1})
		w.managers[2].Hold(w.view.Addresses[service6])
		w.tell()
		w.Advance(2 * time.Second)
		flows := w.managers[0].Flows("main")
		if len(flows) != 1 || flows[0] != w.last || w.last.Remote != c.want || w.last.Local.Addr().Is6() != c.want.Addr().Is6() || len(w.contacts) != 1 {
			t.Errorf("%s: flows %v, registered by %v as %v", name, flows, w.last, w.contacts)
		}
	}
}

// dualZone does to A and AAAA what the two halves of a name say.
type dualZone struct{ zone }

func (dualZone) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	fate, ip := strings.Split(host, "-")[0], primary.Addr()
	if network == "ip6" {
		fate, ip = strings.Split(host, "-")[1], primary6.Addr()
	}
	switch fate {
	case "has":
		return []netip.Addr{ip}, nil
	case "hangs":
		<-ctx.Done()
	}
	return nil, &net.DNSError{IsNotFound: fate == "lacks"}
}

func TestAAAARecordsNeitherDelayNorReplaceARecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dns := trunk.NewDNS(t.Context(), dualZone{})
		dns.IPv6 = func() bool { return true }
		for host, want := range map[string][]netip.AddrPort{"has-has": {primary, primary6}, "lacks-has": {primary6}, "has-hangs": {primary}, "fails-has": nil} {
			began, found := time.Now(), make(chan string, 1)
			dns.Resolve(host, sip.UDP, func(remotes []netip.AddrPort, _ error) { found <- fmt.Sprint(remotes) })
			if got := <-found; got != fmt.Sprint(want) || time.Since(began) > time.Second {
				t.Errorf("%s: %s after %v", host, got, time.Since(began))
			}
		}
	})
}
