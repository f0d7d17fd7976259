package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/nettest"
)

func TestFramesFollowTheNeighbourTable(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	near, far := nettest.Wire(t, "near", "far")
	address, err := netlink.ParseAddr("198.18.0.2/24")
	nettest.Must(t, err)
	nettest.Must(t, netlink.AddrAdd(far, address))
	socket, err := Open(AnyAddress)
	nettest.Must(t, err)
	defer socket.Close()
	poller, err := NewPoller([]*Socket{socket})
	nettest.Must(t, err)
	defer poller.Close()
	link, err := OpenEthernet("near", 4, 64)
	nettest.Must(t, err)
	defer link.Close()

	from, to := netip.MustParseAddrPort("198.18.0.9:4000"), netip.AddrPortFrom(netip.MustParseAddr("198.18.0.2"), socket.Port())
	send := func(text string) bool {
		link.Refresh()
		defer link.Flush(1)
		return link.Add([]byte(text), from, to)
	}
	neighbour := &netlink.Neigh{LinkIndex: near.Attrs().Index, State: netlink.NUD_PERMANENT, IP: address.IP}
	for _, move := range []struct {
		text string
		mac  net.HardwareAddr
	}{{"to the old holder", net.HardwareAddr{2, 0, 0, 0, 0, 9}}, {"to the heir", far.Attrs().HardwareAddr}} {
		neighbour.HardwareAddr = move.mac
		nettest.Must(t, netlink.NeighSet(neighbour))
		if !send(move.text) {
			t.Fatal("no frame went", move.text)
		}
	}
	for deadline := time.Now().Add(10 * time.Second); len(poller.Ready()) == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("nothing arrived")
		}
	}
	got := NewBatch(4, 64).Read(socket)
	if len(got) != 1 || string(got[0].Data) != "to the heir" || got[0].From != from || got[0].To != to.Addr() || got[0].At == 0 {
		t.Errorf("got %+v", got)
	}
	nettest.Must(t, netlink.NeighDel(neighbour))
	if send("to nobody") {
		t.Error("a frame went to a neighbour that the kernel has forgotten")
	}
}
