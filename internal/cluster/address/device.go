package address

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// label tells the addresses that this package added from the operator's, which it never removes.
	label = "stayline"
	// The kernel removes an address by itself after lifetime seconds. So a machine whose server is dead or frozen
	// stops answering for it even if the gate's rules are flushed.
	lifetime   = 3
	renewEvery = 500 * time.Millisecond
)

// device is the interface that carries service addresses.
type device struct {
	name string
	gate Gate
}

func openDevice(name string, gate Gate) (*device, error) {
	removed, err := Clear(name)
	for _, ip := range removed {
		err = errors.Join(err, gate.Unguard(ip))
	}
	return &device{name: name, gate: gate}, err
}

// Clear removes the addresses that a server has left on an interface, and returns them.
func Clear(name string) (removed []netip.Addr, err error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", name, err)
	}
	addresses, err := netlink.AddrList(link, netlink.FAMILY_ALL)
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		addresses, err = netlink.AddrList(link, netlink.FAMILY_ALL)
	}
	if err != nil {
		return nil, fmt.Errorf("addresses of %s: %w", name, err)
	}
	for _, address := range addresses {
		if ip, _ := netip.AddrFromSlice(address.IP); isOurs(address) {
			if err := netlink.AddrDel(link, hostAddress(ip.Unmap())); err != nil && !errors.Is(err, unix.EADDRNOTAVAIL) {
				return removed, fmt.Errorf("remove the stale address %s from %s: %w", address.IP, name, err)
			}
			removed = append(removed, ip.Unmap())
		}
	}
	return removed, nil
}

// add guards the address first, so that the kernel never answers for it without a lease. It reports false if the
// address was there already.
func (d *device) add(ip netip.Addr) (added bool, err error) {
	if err := d.gate.Guard(ip); err != nil {
		return false, err
	}
	return d.restore(ip)
}

// restore is add for an address that is guarded already.
func (d *device) restore(ip netip.Addr) (added bool, err error) {
	if err = d.change(netlink.AddrAdd, ip); errors.Is(err, unix.EEXIST) || errors.Is(err, unix.EPERM) && isLocal(ip) {
		return false, nil
	}
	return err == nil, err
}

// isLocal reports whether the machine takes the address's packets already. The kernel refuses a node without privileges before it looks.
func isLocal(ip netip.Addr) bool {
	local, _ := lookUpLocal(ip)
	return local
}

// lookUpLocal fails only if the kernel could not be asked.
func lookUpLocal(ip netip.Addr) (local bool, err error) {
	routes, err := netlink.RouteGet(ip.AsSlice())
	if errors.Is(err, unix.ENETUNREACH) || errors.Is(err, unix.EHOSTUNREACH) {
		return false, nil
	}
	return len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL, err
}

// renew starts the address's lifetime again.
func (d *device) renew(ip netip.Addr) error { return d.change(netlink.AddrReplace, ip) }

func (d *device) remove(ip netip.Addr) error {
	if err := d.change(netlink.AddrDel, ip); err != nil && !errors.Is(err, unix.EADDRNOTAVAIL) {
		return err
	}
	return d.gate.Unguard(ip)
}

func (d *device) change(apply func(netlink.Link, *netlink.Addr) error, ip netip.Addr) error {
	link, err := netlink.LinkByName(d.name)
	if err != nil {
		return err
	}
	return apply(link, hostAddress(ip))
}

// hostAddress has a host prefix, so that the machine's own traffic never takes the address as its source.
func hostAddress(ip netip.Addr) *netlink.Addr {
	if ip.Is6() { // Here that takes a deprecated one. Duplicate detection would take a second, and find the last holder.
		return &netlink.Addr{IPNet: netlink.NewIPNet(ip.AsSlice()), Flags: unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE, ValidLft: lifetime}
	}
	return &netlink.Addr{IPNet: netlink.NewIPNet(ip.AsSlice()), Label: label, ValidLft: lifetime, PreferedLft: lifetime}
}

// isOurs knows an IPv6 address, which can have no label, by the form that hostAddress gives it.
func isOurs(address netlink.Addr) bool {
	const flags = unix.IFA_F_NODAD | unix.IFA_F_NOPREFIXROUTE | unix.IFA_F_DEPRECATED
	return address.Label == label || address.Flags&flags == flags && address.ValidLft <= lifetime
}
