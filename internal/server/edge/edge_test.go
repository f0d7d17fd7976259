package edge

import (
	"bytes"
	"net/netip"
	"testing"

	"stayline/internal/base/loop/looptest"
	"stayline/internal/cluster"
	"stayline/internal/server/holder"
	"stayline/internal/server/owner"
	"stayline/internal/server/part/parttest"
	"stayline/internal/server/router"
	"stayline/internal/server/takeover"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/cluster/peer"
	"stayline/internal/provision/directory"
	"stayline/internal/sip"
)

type idle struct{ holder.Service }

func (idle) Hold(cluster.Address) {}

func TestACongestedServerRefusesANewCall(t *testing.T) {
	var sent []byte
	ip, view := netip.MustParseAddr("192.0.2.1"), parttest.View(1)
	view.Addresses = map[netip.Addr]cluster.Address{ip: {IP: ip, Home: "another", Holder: 1, Epoch: 1}}
	env := parttest.Env(looptest.New(), view, 1, parttest.Dead)
	addresses := holder.NewAddresses(holder.AddressesConfig{Env: env, Service: idle{}, Takeover: takeover.New(env, nil, takeover.Effects{})})
	addresses.Hold()
	routes := router.NewRoutes(env)
	orders := holder.NewOrders(holder.OrdersConfig{
		Env: env, Addresses: addresses, Mover: holder.NewMover(addresses, nil), Routes: routes, SendSIP: func(packet sip.Packet) { sent = packet.Data },
	})
	calls := owner.New(owner.Config{Env: env, Orders: orders})
	e := New(Config{
		Env: env, MaxCalls: 1, Routes: routes, Owner: calls, Congested: func() bool { return true },
		Directory: func() directory.Directory { return &directory.Snapshot{} },
	})
	invite, err := sip.Parse(sip.Lone{
		Method: sipgo.INVITE, Target: "sip:100@example.net", SentBy: netip.MustParseAddrPort("192.0.2.9:5060"), Branch: "z9hG4bK1",
		From: "sip:101@example.net", To: "sip:100@example.net", CallID: "new", Seq: 1,
	}.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	e.Admit(peer.ToOwner{Call: "new", SIP: &peer.SIP{Message: invite, Flow: sip.Flow{Local: netip.AddrPortFrom(ip, 5060)}}})
	if !bytes.HasPrefix(sent, []byte("SIP/2.0 503")) || calls.Calls() != 0 {
		t.Errorf("it has %d calls, and sent %q", calls.Calls(), sent)
	}
}
