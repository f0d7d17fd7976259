package relay

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

// In a later fragment, text stands where the first has its port, and most text reads as an audio port.
func TestRingLetsFragmentedSIPPass(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	server := listen(t, netip.IPv4Unspecified())
	w := newWired(t, &testGate{})
	a, b := w.call(t)
	w.bypasses(t, a, b)
	phone := listen(t, neighbourIP)
	for _, size := range []int{1472, 1473, 1500, 4000, 32 << 10} {
		server.carry(phone.at(), func() []byte {
			message := bytes.Repeat([]byte("a"), size)
			phone.send(message, netip.AddrPortFrom(w.ip, server.at().Port()))
			return message
		})
	}
}

func TestRingServesAMachineWithASecondInterface(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	for _, scope := range []string{"all", "default"} {
		check(t, os.WriteFile("/proc/sys/net/ipv4/conf/"+scope+"/rp_filter", []byte("2"), 0))
	}
	second, wire := nettest.Wire(t, "second", "wire")
	addAddress(t, second, "198.18.1.1/24")
	w := newWired(t, &testGate{})
	a, b := w.call(t)
	w.bypasses(t, a, b)
	wire = w.bringOver(t, wire)
	check(t, netlink.RouteAdd(&netlink.Route{LinkIndex: wire.Attrs().Index, Dst: netlink.NewIPNet(w.ip.AsSlice())}))

	t.Log("the second interface does not answer ARP for the service address")
	listen(t, routedIP).send([]byte("who has it?"), a.spec.Anchor)
	a.hearsNothing()
	for _, neighbour := range must(netlink.NeighList(wire.Attrs().Index, netlink.FAMILY_V4)) {
		if neighbour.IP.Equal(net.IP(w.ip.AsSlice())) && bytes.Equal(neighbour.HardwareAddr, second.Attrs().HardwareAddr) {
			t.Error("the router has learnt the second interface's hardware address")
		}
	}

	t.Log("audio that comes by it all the same is relayed once, and draws no ICMP")
	check(t, netlink.NeighSet(&netlink.Neigh{
		LinkIndex: wire.Attrs().Index, State: netlink.NUD_PERMANENT, IP: w.ip.AsSlice(), HardwareAddr: second.Attrs().HardwareAddr,
	}))
	phones := &wired{snmp: must(os.Open("/proc/thread-self/net/snmp"))}
	before := phones.kernelCount(t, "Icmp", "InDestUnreachs")
	for range 3 {
		a.reaches(b)
		b.reaches(a)
	}
	b.hearsNothing()
	if after := phones.kernelCount(t, "Icmp", "InDestUnreachs"); after != before {
		t.Errorf("the phones' count of ICMP unreachables went from %s to %s", before, after)
	}
}

func TestAudioThatWaitedForARPIsDropped(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	w := newWired(t, nil)
	go func() {
		for clock.Pause(t.Context(), 100*time.Millisecond) {
			w.config.Gate.(carelessGate).Extend(clock.BootNow().Add(3 * time.Second))
		}
	}()
	a, b := w.call(t)
	relay := &netlink.Neigh{LinkIndex: w.farLink.Attrs().Index, IP: w.ip.AsSlice(), HardwareAddr: w.nearLink.Attrs().HardwareAddr, State: netlink.NUD_PERMANENT}
	router := &netlink.Neigh{LinkIndex: w.nearLink.Attrs().Index, IP: neighbourIP.AsSlice(), HardwareAddr: w.farLink.Attrs().HardwareAddr, State: netlink.NUD_REACHABLE}
	check(t, netlink.LinkSetARPOff(w.farLink))
	check(t, netlink.NeighSet(relay))
	for waited, tries := 0, 0; waited < 10; tries++ { // On a busy machine the relay itself may drop a packet, or the kernel give up.
		a.speak()
		// Until the ring has heard that the neighbour is deleted, it sends to the address that it knows, and nothing waits.
		if got, _ := b.receive(150 * time.Millisecond); got != nil && tries < 20 {
			t.Log("a packet left at once")
			time.Sleep(20 * time.Millisecond) // Else all tries are used up before the ring has heard.
			continue
		}
		waited++
		time.Sleep(350 * time.Millisecond)
		check(t, w.near.NeighSet(router))
		if got, _ := b.receive(100 * time.Millisecond); got != nil {
			t.Fatal("a packet left after 0.5 s")
		}
		check(t, w.near.NeighDel(router))
	}
	check(t, w.near.NeighSet(router))
	b.carry(b.spec.Anchor, func() []byte { // One too long for the ring takes the same way, without a wait.
		data := append(a.next(), make([]byte, 600)...)
		a.send(data, a.spec.Anchor)
		return data
	})
}
