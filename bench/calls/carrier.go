package main

import (
	"flag"
	"fmt"
	"net/netip"

	"stayline/internal/lab/scenario"
	"stayline/internal/provision/directory"
)

var pinned = flag.Bool("pinned", false, "pin each trunk to one service address, whose server then passes on all its outgoing calls")

// firstCarrierPort is that of the first trunk's host. The others follow.
const firstCarrierPort = 6060

// layout says where the endpoints of all shares are.
type layout struct {
	share, shares int
	// hosts has an address for each share. Each trunk's host is at one of them, and its calls come from all.
	hosts []netip.Addr
	// office returns the address of one of this share's offices.
	office func(i int) netip.Addr
}

func (l layout) carrier(trunk int) netip.AddrPort {
	return netip.AddrPortFrom(l.hosts[trunk%l.shares], uint16(firstCarrierPort+trunk))
}

// directory returns the provisioning. Every call through a trunk is counted against two limits, which none reaches.
func (l layout) directory(population *scenario.Population, servers [][]netip.Addr) directory.File {
	var carriers []netip.AddrPort
	for i := range population.Trunks {
		carriers = append(carriers, l.carrier(i))
	}
	file := population.Directory(carriers, servers)
	for i := range file.Trunks {
		if !*pinned {
			file.Trunks[i].Address = directory.AnyAddress
		}
		for _, host := range l.hosts {
			file.Trunks[i].Sources = append(file.Trunks[i].Sources, netip.PrefixFrom(host, host.BitLen()))
		}
	}
	return file
}

// openCarrier gives a carrier one end of a call.
func (t *town) openCarrier(conn *socket, server netip.AddrPort, number, tag string) *end {
	e := &end{
		Phone: scenario.Phone{Extension: number}, domain: "carrier.example", tag: tag, conn: conn, server: server, servers: t.servers,
		inbox: make(chan *message, inboxSize), abandoned: make(chan struct{}),
	}
	t.inboxes.Store(tag, e.inbox)
	return e
}

// takeOutbound answers a call to a carrier. Its caller may be in another share, so a fault is counted by itself.
func (t *town) takeOutbound(conn *socket, from netip.AddrPort, invite *message) {
	id := invite.header("Call-ID")
	if t.deliver(id, invite) {
		return
	}
	e := t.openCarrier(conn, from, "", fmt.Sprint("c", t.carried.Add(1)))
	t.inboxes.Store(id, e.inbox)
	e.inbox <- invite
	go func() {
		if e.answer() != nil {
			t.carrierFaults.Add(1)
		}
		t.inboxes.Delete(id)
		t.inboxes.Delete(e.tag)
	}()
}
