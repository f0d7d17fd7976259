// Package rig runs a cluster with a network namespace for each node, and breaks it. It needs a namespace of its own,
// in which it puts the switch and the phones' addresses, and the programs ip, nft and nsenter.
package rig

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

const bridge = "switch"

// firewall is each node's: it tracks connections, and opens the manual's ports.
const firewall = `table inet host { chain input { type filter hook input priority 0; policy drop;
	iifname lo accept; meta l4proto ipv6-icmp accept; ct state established,related accept; ct state invalid drop;
	tcp dport { 5060, 5061, 7400-7402, 7404-7406, 7443 } accept; udp dport { 5060, 7403, 7405, 10000-32767 } accept; }; }`

// address is in the range that RFC 2544 sets aside for tests.
func address(host int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(host)}) }

// address6 is in the range that RFC 5180 sets aside for tests.
func address6(host int) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 1, 0, 2, 15: byte(host)}) }

// onLink is an address as "ip address add" takes it.
func onLink(a netip.Addr) string {
	if a.Is6() {
		return a.String() + "/64 nodad"
	}
	return a.String() + "/24"
}

func shell(script string, args ...any) error {
	script = fmt.Sprintf(script, args...)
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

func makeSwitch(locals []netip.Addr) error {
	if interfaces, err := net.Interfaces(); err != nil || hasLink(interfaces) {
		return fmt.Errorf("the rig needs an empty network namespace (%d interfaces, %w)", len(interfaces), err)
	}
	script := "ip link set lo up; ip link add " + bridge + " address 02:00:00:00:01:00 type bridge; ip link set " + bridge + " up"
	// Linux keeps up to 3 s of packets for an address that answers no ARP. They would look like the cluster's stale audio.
	script += "; ip ntable change name arp_cache dev " + bridge + " queue 1"
	if slices.ContainsFunc(locals, netip.Addr.Is6) {
		script += "; ip ntable change name ndisc_cache dev " + bridge + " queue 1"
	}
	for _, local := range locals {
		script += fmt.Sprintf("; ip address add %s dev %s", onLink(local), bridge)
	}
	return shell("%s", script)
}

func hasLink(interfaces []net.Interface) bool {
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return true
		}
	}
	return false
}

// boot gives the node a fresh machine: a namespace, kept by a sleeping process, with a cable to the switch.
func (n *node) boot() error {
	n.machine = exec.Command("sleep", "infinity")
	n.machine.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if err := n.machine.Start(); err != nil {
		return err
	}
	err := shell(`ip link add %[1]s type veth peer name eth0 address %[2]s netns %[3]d
		ip link set %[1]s master %[5]s up
		nsenter -t %[3]d -n sh -ec 'ip link set lo up; ip address add %[4]s/24 dev eth0; ip link set eth0 up'
		nsenter -t %[3]d -n nft '%[6]s'`,
		n.name, n.mac, n.machine.Process.Pid, n.endpoint, bridge, firewall)
	if err == nil && n.own6.IsValid() {
		err = shell("nsenter -t %d -n ip address add %s dev eth0", n.machine.Process.Pid, onLink(n.own6))
	}
	if err == nil && n.site != "" {
		err = n.plugIntoLine()
	}
	return err
}

func (n *node) unplug() error { return shell("ip link set %s nomaster", n.name) }

// powerOff loses the machine, and without a packet if it is unplugged. Its disk keeps all that was written, synced or not.
func (n *node) powerOff() error {
	n.kill()
	_ = n.machine.Process.Kill() // it is our child, and only we end it
	_ = n.machine.Wait()
	return shell("ip link delete %[1]s || ! ip link show %[1]s", n.name)
}

// What a cut drops at the switch, by hook. Frames between nodes are forwarded; those of the phones are input and output.
var (
	fromNodes   = []string{"forward iifname", "forward oifname"}
	fromPhones  = []string{"input iifname", "output oifname"}
	fromAll     = []string{"forward iifname", "forward oifname", "input iifname", "output oifname"}
	deafToNodes = []string{"forward oifname"}
)

// drop has the switch lose the frames that match any rule, until heal. A rule begins with its hook.
func drop(rules []string) error {
	script := []string{"add table bridge cut"}
	for _, rule := range rules {
		hook, _, _ := strings.Cut(rule, " ")
		script = append(script, fmt.Sprintf("add chain bridge cut %s { type filter hook %[1]s priority 0; }; add rule bridge cut %s drop", hook, rule))
	}
	return shell("nft '%s'", strings.Join(script, "; "))
}

func heal() error { return shell("nft delete table bridge cut") }
