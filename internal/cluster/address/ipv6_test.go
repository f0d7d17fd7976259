package address

import (
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/mdlayher/packet"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"stayline/internal/base/clock"
	"stayline/internal/base/config"
	"stayline/internal/base/inet"
	"stayline/internal/base/nettest"
)

var own6, service6, neighbour6 = netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::10"), netip.MustParseAddr("2001:db8::99")

func (l lan) listenOverIPv6() *packet.Conn {
	far, err := net.InterfaceByName("far")
	nettest.Must(l, err)
	conn, err := packet.Listen(far, packet.Datagram, unix.ETH_P_IPV6, nil)
	nettest.Must(l, err)
	return conn
}

func (l lan) sendOverIPv6(conn *packet.Conn, to netip.Addr, message []byte) {
	_, err := conn.WriteTo(inet.Header{From: neighbour6, To: to, Protocol: unix.IPPROTO_ICMPV6, HopLimit: 255}.Packet(message), &packet.Addr{HardwareAddr: l.near.Attrs().HardwareAddr})
	nettest.Must(l, err)
}

// solicit asks for the service address, and then for the machine's own. It reads the first's advertisements until the second's has come.
func (l lan) solicit(conn *packet.Conn) (answered, announced bool) {
	const solicitation, advertisement, solicited = 135, 136, 0x40
	for _, ip := range []netip.Addr{service6, own6} {
		message := slices.Concat([]byte{solicitation, 7: 0}, ip.AsSlice(), []byte{1, 1}, l.client.HardwareAddr())
		l.sendOverIPv6(conn, ip, message)
	}
	nettest.Must(l, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	for b := make([]byte, 1500); ; {
		_, _, err := conn.ReadFrom(b)
		nettest.Must(l, err)
		switch target := netip.AddrFrom16([16]byte(b[48:])); {
		case b[6] != unix.IPPROTO_ICMPV6 || b[40] != advertisement:
		case target == own6:
			return answered, announced
		case target == service6:
			answered, announced = answered || b[44]&solicited != 0, announced || b[44]&solicited == 0
		}
	}
}

func TestNeighbourDiscoverySpeaksOnlyUnderTheLease(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	l := newLAN(t)
	nettest.Must(t, netlink.AddrAdd(l.near, &netlink.Addr{IPNet: &net.IPNet{IP: own6.AsSlice(), Mask: net.CIDRMask(64, 128)}, Flags: unix.IFA_F_NODAD}))
	conn := l.listenOverIPv6()
	keeper, mover := l.incarnation()
	nettest.Must(t, mover.Hold(service6, 1))
	eventually(t, "addresses added", func() bool { return isLocal(service6) && isLocal(own6) })
	if answered, announced := l.solicit(conn); answered || announced {
		t.Fatal("it spoke before its lease")
	}
	if routes, err := netlink.RouteGet(service6.Next().AsSlice()); err != nil || !routes[0].Src.Equal(own6.AsSlice()) {
		t.Errorf("the machine's own traffic would take %v, %v", routes, err)
	}
	var wasAnswered, wasAnnounced bool
	eventually(t, "answered and announced under the lease", func() bool {
		keeper.Extend(clock.BootNow().Add(3 * time.Second))
		answered, announced := l.solicit(conn)
		wasAnswered, wasAnnounced = wasAnswered || answered, wasAnnounced || announced
		return wasAnswered && wasAnnounced
	})
	nettest.Must(t, keeper.Close())
	l.solicit(conn) // Reads what was sent in time.
	if answered, announced := l.solicit(conn); answered || announced {
		t.Fatal("a fenced machine went on speaking")
	}
	eventually(t, "a leftover address is known as such", func() bool {
		removed, err := Clear("near")
		return err == nil && slices.Equal(removed, []netip.Addr{service6})
	})
	if mover.Close(); l.has(service6.String()) || !l.has(own6.String()) {
		t.Error("only the machine's own address should be left")
	}
}

func TestAnAddressNeedsASessionOfItsOwnFamily(t *testing.T) {
	mover, err := New(Config{Addresses: config.Addresses{Mode: config.ModeBGP}, Gate: openGate(), Routers: &sessions{}, Log: slog.Default()})
	nettest.Must(t, err)
	defer mover.Close()
	nettest.Must(t, mover.Hold(service, 1))
	nettest.Must(t, mover.Hold(service6, 1))
	if mover.Fault(service6) == nil || mover.Drawn(service6) || mover.Fault(service) != nil || mover.Unfit() != nil {
		t.Errorf("IPv6: %v; IPv4: %v; the server: %v", mover.Fault(service6), mover.Fault(service), mover.Unfit())
	}
}
