package link_test

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/cluster/peer/link"
)

func TestServersOnTwoSubnetsConnectThroughAMember(t *testing.T) {
	inSite := func(inc ident.Incarnation, subnet string) cluster.Server {
		return cluster.Server{
			Incarnation: inc, Name: ident.NodeName(subnet), Endpoint: endpoint(t),
			Place: cluster.Place{Site: subnet}, Segments: []netip.Prefix{netip.MustParsePrefix(subnet)},
		}
	}
	secret, one, two, member := keys.NewSecret(), inSite(1, "192.0.2.0/24"), inSite(2, "198.51.100.0/24"), endpoint(t)
	config, err := secret.TLS("member", member.Addr())
	nettest.Must(t, err)
	whole := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{2: two}}
	go func() { _ = link.PassOn(t.Context(), member, config, func() *cluster.View { return whole }) }()
	receiver, sender := start(t, secret, two), start(t, secret, one)
	two.Endpoint.AddrPort = netip.AddrPortFrom(two.Endpoint.Addr(), 7500) // Only the member knows where it listens.
	sender.SetView(&cluster.View{
		Servers: map[ident.Incarnation]cluster.Server{1: one, 2: two},
		Members: cluster.Members{List: []cluster.Member{{Name: "absent", Endpoint: endpoint(t)}, {Name: "member", Endpoint: member}}},
	})
	for deadline := time.Now().Add(time.Minute); len(receiver.got) == 0; time.Sleep(10 * time.Millisecond) {
		if sender.send(2, 1); time.Now().After(deadline) {
			t.Fatal("no message has arrived")
		}
	}
}
