package address

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// label tells the addresses that this package added from the operator's, which it never removes.
const label = "stayline"

// device is the interface that carries service addresses.
type device struct {
	name string
	gate Gate
}

func openDevice(name string, gate Gate) (*device, error) {
	d := &device{name: name, gate: gate}
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	addresses, err := netlink.AddrList(link, netlink.FAMILY_V4)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		addresses, err = netlink.AddrList(link, netlink.FAMILY_V4)
	}
	if err != nil {
		return nil, fmt.Errorf("addresses of %s: %w", name, err)
	}
	for _, address := range addresses {
		if ip, _ := netip.AddrFromSlice(address.IP); address.Label == label {
			if err := d.remove(ip.Unmap()); err != nil {
				return nil, fmt.Errorf("remove the stale address %s from %s: %w", address.IP, name, err)
			}
		}
	}
	return d, nil
}

// add guards the address first, so that the kernel never answers for it without a lease.
func (d *device) add(ip netip.Addr) error {
	if err := d.gate.Guard(ip); err != nil {
		return err
	}
	return d.change(netlink.AddrAdd, ip, unix.EEXIST)
}

func (d *device) remove(ip netip.Addr) error {
	if err := d.change(netlink.AddrDel, ip, unix.EADDRNOTAVAIL); err != nil {
		return err
	}
	return d.gate.Unguard(ip)
}

// change uses a host prefix, so that the machine's own traffic never takes the address as its source.
func (d *device) change(apply func(netlink.Link, *netlink.Addr) error, ip netip.Addr, alreadySo error) error {
	link, err := netlink.LinkByName(d.name)
	if err == nil {
		err = apply(link, &netlink.Addr{IPNet: netlink.NewIPNet(ip.AsSlice()), Label: label})
	}
	if errors.Is(err, alreadySo) {
		return nil
	}
	return err
}
