// Package rig runs a cluster with a network namespace for each node, and breaks it. It needs a namespace of its own,
// in which it puts the switch and the phones' addresses, and the programs ip, nft and nsenter.
package rig

import (
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
)

const bridge = "switch"

// firewall is each node's: it tracks connections, and opens the manual's ports.
const firewall = `table ip host { chain input { type filter hook input priority 0; policy drop;
	iifname lo accept; ct state established,related accept; ct state invalid drop;
	tcp dport { 5060, 5061, 7400-7402, 7404-7406 } accept; udp dport { 5060, 7403, 7405, 10000-32767 } accept; }; }`

// address is in the range that RFC 2544 sets aside for tests.
func address(host int) netip.Addr { return netip.AddrFrom4([4]byte{198, 18, 0, byte(host)}) }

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
	for _, local := range locals {
		script += fmt.Sprintf("; ip address add %s/24 dev %s", local, bridge)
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
	return shell(`ip link add %[1]s type veth peer name eth0 address %[2]s netns %[3]d
		ip link set %[1]s master %[5]s up
		nsenter -t %[3]d -n sh -ec 'ip link set lo up; ip address add %[4]s/24 dev eth0; ip link set eth0 up'
		nsenter -t %[3]d -n nft '%[6]s'`,
		n.name, n.mac, n.machine.Process.Pid, n.endpoint, bridge, firewall)
}

// powerOff loses the machine without a packet. Its disk keeps all that was written, synced or not.
func (n *node) powerOff() error {
	err := shell("ip link set %s nomaster", n.name)
	n.kill()
	_ = n.machine.Process.Kill() // it is our child, and only we end it
	_ = n.machine.Wait()
	if err != nil {
		return err
	}
	return shell("ip link delete %[1]s || ! ip link show %[1]s", n.name)
}

// What a cut drops at the switch, by hook. Frames between nodes are forwarded; those of the phones are input and output.
var (
	fromNodes   = []string{"forward iifname", "forward oifname"}
	fromPhones  = []string{"input iifname", "output oifname"}
	fromAll     = []string{"forward iifname", "forward oifname", "input iifname", "output oifname"}
	deafToNodes = []string{"forward oifname"}
)

func (n *node) cut(rules []string) error {
	var own []string
	for _, rule := range rules {
		own = append(own, rule+" "+n.name)
	}
	return drop(own)
}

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
