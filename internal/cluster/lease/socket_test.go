package lease

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
)

const patience = 30 * time.Second

func randomEndpoint(t *testing.T) ident.Endpoint {
	ip := nettest.Loopback24(t).Addr().Next()
	return ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7000)}
}

func TestSocketTakesOnlyAuthenticMessages(t *testing.T) {
	secret, address := keys.NewSecret(), randomEndpoint(t).AddrPort
	var dropped Dropped
	receiver, err := listen[Renewal, Status](address, secret, &dropped)
	nettest.Must(t, err)
	defer receiver.close()
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(address))
	nettest.Must(t, err)
	defer conn.Close()
	body := func(inc ident.Incarnation) []byte { return codec.Encode(Renewal{Incarnation: inc}) }
	for _, packet := range [][]byte{
		{},
		body(1),
		append(body(2), sum(macFor[Renewal](keys.NewSecret()), body(2))...),
		append(body(3), sum(macFor[Status](secret), body(3))...),
		append(body(4), sum(macFor[Renewal](secret), body(5))...),
		sum(macFor[Renewal](secret), nil),
		append(body(6), sum(macFor[Renewal](secret), body(6))...),
	} {
		_, err := conn.Write(packet)
		nettest.Must(t, err)
	}
	var got []ident.Incarnation
	for limit := clock.BootNow().Add(patience); len(got) == 0 && clock.BootNow() < limit; {
		time.Sleep(time.Millisecond)
		receiver.receive(func(_ netip.AddrPort, r Renewal) { got = append(got, r.Incarnation) })
	}
	if len(got) != 1 || got[0] != 6 || dropped != (Dropped{Forged: 5, Malformed: 1}) {
		t.Fatalf("received %v, want only 6; dropped %+v", got, dropped)
	}
}

func TestRenewalsForMembersThatAnswerNoARPLeaveRoomForOthers(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, _ := nettest.Wire(t, "near", "far")
	own, err := netlink.ParseAddr("192.0.2.1/24")
	nettest.Must(t, err)
	nettest.Must(t, netlink.AddrAdd(near, own))
	var dropped Dropped
	sender, err := listen[Status, Renewal](netip.MustParseAddrPort("192.0.2.1:0"), keys.NewSecret(), &dropped)
	nettest.Must(t, err)
	defer sender.close()
	for range 1000 {
		sender.send([]Addressed[Renewal]{{To: netip.MustParseAddrPort("192.0.2.2:7403")}, {To: netip.MustParseAddrPort("192.0.2.3:7403")}})
	}
	if dropped.Unsent > 0 {
		t.Errorf("%d renewals found the socket full", dropped.Unsent)
	}
}
