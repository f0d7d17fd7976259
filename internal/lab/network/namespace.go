package network

import (
	"fmt"
	"os/exec"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// Namespace is one machine's network stack. Its links begin without IPv6.
type Namespace struct{ handle netns.NsHandle }

// NewNamespace makes one whose links are all down.
func NewNamespace() (*Namespace, error) {
	n := &Namespace{}
	err := onThread(func() (err error) {
		if n.handle, err = netns.New(); err != nil {
			return err
		}
		return sysctl("ipv6/conf/default/disable_ipv6", "1")
	})
	if err != nil {
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	return n, nil
}

// Plug adds a veth pair whose peer is in the namespace.
func (n *Namespace) Plug(link *netlink.Veth) error {
	link.PeerNamespace = netlink.NsFd(n.handle)
	if err := netlink.LinkAdd(link); err != nil {
		return fmt.Errorf("make a veth pair: %w", err)
	}
	return nil
}

// Within runs f on a thread in the namespace. Sockets and processes that f makes stay there.
func (n *Namespace) Within(f func() error) error {
	return onThread(func() error {
		if err := netns.Set(n.handle); err != nil {
			return err
		}
		return f()
	})
}

// Start starts a process in the namespace.
func (n *Namespace) Start(cmd *exec.Cmd) error { return n.Within(cmd.Start) }

// Close lets the namespace go once its last process has ended.
func (n *Namespace) Close() { _ = n.handle.Close() }
