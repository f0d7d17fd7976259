package harness

import (
	"errors"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// meddle does on each node's machine what another program there might.
func (h *harness) meddle(nodes []*node, do func() error) (injection, error) {
	if h.network == nil {
		return injection{}, errors.New("this fault needs the lab's namespaces")
	}
	var errs []error
	for _, n := range nodes {
		errs = append(errs, h.network.Within(n.host, do))
	}
	return injection{}, errors.Join(errs...)
}

// removeAddresses removes the host addresses, as a network manager removes those that it did not add.
func removeAddresses() error {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	for _, address := range addresses {
		if ones, bits := address.Mask.Size(); ones == bits {
			err = errors.Join(err, netlink.AddrDel(nil, &address))
		}
	}
	return err
}

func flushFirewall() error {
	firewall := &nftables.Conn{}
	firewall.FlushRuleset()
	return firewall.Flush()
}

func killChildren(nodes []*node) {
	for _, n := range nodes {
		signalAll(n.process.children(), unix.SIGKILL)
	}
}
