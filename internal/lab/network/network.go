// Package network is the lab's network: a namespace for each host, joined by a bridge in the lab's own
// namespace, which is also the gateway behind which the endpoints live.
//
//	endpoints -- gateway [bridge] -- host0 ... hostN
//	                        \-- far0 ... farN   delay lines, for frames from another site
package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Config describes a network.
type Config struct {
	Sites   []int         // The site of each host.
	SiteRTT time.Duration // Between hosts of different sites.
	// SiteLoss and SiteJitter are the share of frames that are lost between sites, and the most by which one is late, each way.
	SiteLoss      float64
	SiteJitter    time.Duration
	TiebreakerRTT time.Duration // Between TiebreakerSite and any other.
	AddressMove   time.Duration // From a host's ARP announcement until the gateway follows it.
	Routed        bool          // The gateway follows no announcement from outside the site of its address.
	Firewall      bool          // Each host has a stateful one.
	IPv6          bool          // Beside IPv4. AddressMove and Routed do not apply to it.
	// Lines returns a command that calls ServeLines, and ends with the context. Sites that are apart need it.
	Lines func(context.Context) *exec.Cmd `json:"-"`
}

// TiebreakerSite is the place of a member that is alone.
const TiebreakerSite = -1

// apart reports whether frames between sites need a delay line.
func (c Config) apart() bool { return c.SiteRTT+c.TiebreakerRTT+c.SiteJitter > 0 || c.SiteLoss > 0 }

// Network is safe for concurrent use, but for calls about one host.
type Network struct {
	config     Config
	bridge     netlink.Link
	namespaces []*Namespace
	filter     *filter
	wan        *wan // Nil unless sites are apart.
	stop       context.CancelFunc
	running    sync.WaitGroup
}

// New builds the bridge. The process must have been started through Isolate. No host is up until Boot.
func New(ctx context.Context, config Config) (*Network, error) {
	if links, err := netlink.LinkList(); err != nil {
		return nil, err
	} else if anyUp(links) {
		return nil, errors.New("the lab's network needs a namespace of its own")
	}
	ctx, stop := context.WithCancel(ctx)
	n := &Network{config: config, stop: stop, namespaces: make([]*Namespace, len(config.Sites))}
	if err := n.build(ctx); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

// anyUp reports whether a link is up, which none is in a new namespace.
func anyUp(links []netlink.Link) bool {
	for _, link := range links {
		if link.Attrs().Flags&net.FlagUp != 0 {
			return true
		}
	}
	return false
}

func (n *Network) build(ctx context.Context) (err error) {
	if err := n.addGateway(); err != nil {
		return fmt.Errorf("make the bridge: %w", err)
	}
	if n.filter, err = newFilter(); err != nil {
		return fmt.Errorf("set up nftables: %w", err)
	}
	if n.config.apart() {
		if err := n.addWAN(ctx); err != nil {
			return fmt.Errorf("make a delay line between sites: %w", err)
		}
	}
	if n.config.AddressMove > 0 || n.config.Routed {
		if err := n.delayMoves(ctx); err != nil {
			return fmt.Errorf("listen for ARP: %w", err)
		}
	}
	return nil
}

func (n *Network) addGateway() error {
	for name, value := range map[string]string{
		"bridge/bridge-nf-call-iptables": "0", // Frames between hosts are none of the gateway's business.
		"ipv4/conf/all/arp_announce":     "2", // Ask as the gateway, not as the phone whose packet is waiting.
		"ipv4/udp_early_demux":           "0", // It finds only connected sockets, and the endpoints' are shared.
		"ipv6/conf/default/disable_ipv6": "1",
	} {
		if err := sysctl(name, value); err != nil {
			return err
		}
	}
	loopback, err := linkUp("lo")
	if err != nil {
		return err
	}
	err = netlink.RouteAdd(&netlink.Route{
		LinkIndex: loopback.Attrs().Index, Dst: ipNet(endpoints), Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
	})
	if err != nil {
		return err
	}
	if err := netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: Bridge, HardwareAddr: gatewayMAC(), TxQLen: -1}, MulticastSnooping: new(false)}); err != nil {
		return err
	}
	if n.bridge, err = linkUp(Bridge); err != nil {
		return err
	}
	if n.config.IPv6 {
		err = n.addGatewayIPv6(loopback)
	}
	return errors.Join(err, netlink.AddrAdd(n.bridge, &netlink.Addr{IPNet: ipNet(gateway)}))
}

// Boot gives the host a fresh namespace, as after a power cycle, with the given service addresses on its link.
func (n *Network) Boot(host Host, fixed []netip.Addr) error {
	if n.namespaces[host] != nil {
		if err := netlink.LinkDel(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: host.port()}}); err != nil {
			return err
		}
		n.namespaces[host].Close()
	}
	var err error
	if n.namespaces[host], err = NewNamespace(); err != nil {
		return err
	}
	link := netlink.NewVeth(netlink.LinkAttrs{Name: host.port(), MasterIndex: n.bridge.Attrs().Index, TxQLen: -1})
	link.PeerName, link.PeerHardwareAddr = Interface, host.mac()
	if err := n.namespaces[host].Plug(link); err != nil {
		return err
	}
	if err := n.filter.change(func() {}); err != nil { // The old port took its cuts with it.
		return err
	}
	if err := n.steer(host.mac(), host.port()); err != nil {
		return err
	}
	if err := pin(n.bridge, host.IP(), host.mac()); err != nil {
		return err
	}
	return n.Within(host, func() error { return n.configure(host, fixed) })
}

// configure runs in the host's namespace. Its neighbours are permanent: the kernel's limit of 1,024 learnt
// ones counts all namespaces together, and a far MAC address is what leads through a delay line.
func (n *Network) configure(host Host, fixed []netip.Addr) error {
	if _, err := linkUp("lo"); err != nil {
		return err
	}
	link, err := linkUp(Interface)
	if err != nil {
		return err
	}
	errs := []error{
		n.addSubnets(link, host),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Gw: gateway.Addr().AsSlice()}),
		pin(link, gateway.Addr(), gatewayMAC()),
	}
	if n.config.Firewall {
		errs = append(errs, raiseFirewall())
	}
	if n.config.IPv6 {
		errs = append(errs, addHostIPv6(link, host))
	}
	for _, ip := range fixed {
		errs = append(errs, netlink.AddrAdd(link, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(ip, ip.BitLen()))}))
	}
	for other := range Host(len(n.config.Sites)) {
		mac := other.mac()
		if n.config.apart() && n.config.Sites[other] != n.config.Sites[host] {
			mac = other.farMAC()
		}
		errs = append(errs, pin(link, other.IP(), mac))
	}
	return errors.Join(errs...)
}

// Within runs f on a thread in the host's namespace. Sockets and processes that f makes stay there.
func (n *Network) Within(host Host, f func() error) error { return n.namespaces[host].Within(f) }

// Start starts a process on the host.
func (n *Network) Start(host Host, cmd *exec.Cmd) error { return n.Within(host, cmd.Start) }

// Close stops the delay lines. The links go with the lab's namespace.
func (n *Network) Close() {
	n.stop()
	n.running.Wait()
	if n.filter != nil {
		n.filter.close()
	}
	for _, namespace := range n.namespaces {
		if namespace != nil {
			namespace.Close()
		}
	}
}

// steer brings a port of the bridge up and sends a MAC address's frames to it, so that they are never flooded.
func (n *Network) steer(mac net.HardwareAddr, port string) error {
	link, err := linkUp(port)
	if err != nil {
		return err
	}
	return errors.Join(netlink.LinkSetLearning(link, false), netlink.NeighSet(&netlink.Neigh{
		LinkIndex: link.Attrs().Index, Family: unix.AF_BRIDGE, State: netlink.NUD_NOARP, Flags: netlink.NTF_MASTER, HardwareAddr: mac,
	}))
}

func pin(link netlink.Link, ip netip.Addr, mac net.HardwareAddr) error {
	return netlink.NeighSet(&netlink.Neigh{LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: ip.AsSlice(), HardwareAddr: mac})
}

func linkUp(name string) (netlink.Link, error) {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return link, netlink.LinkSetUp(link)
}

// sysctl sets a value in the thread's namespace. A kernel without the feature needs no setting for it.
func sysctl(name, value string) error {
	err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
