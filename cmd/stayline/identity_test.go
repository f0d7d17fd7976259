package main

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/admin/api"
)

func TestOneNameAndOneAddressBelongToOneMachine(t *testing.T) {
	o, network := newOperator(t), nettest.Loopback16(t)
	defer o.up("--lease 1s --servers 4 --net " + network.String())()
	ip := func(third, fourth byte) netip.Addr {
		return netip.AddrFrom4([4]byte{127, network.Addr().As4()[1], third, fourth})
	}
	like, err := config.Load(filepath.Join(o.folder, "c", "s4", "node.yaml"))
	nettest.Must(t, err)
	serve := func(name ident.NodeName, at netip.Addr, own ...netip.Addr) string {
		node := like
		node.Name, node.Endpoint.AddrPort, node.Addresses.Own = name, netip.AddrPortFrom(at, config.DefaultPort), own
		node.DataDir, node.Members = t.TempDir(), like.Members[:1]
		nettest.Must(t, node.Save(filepath.Join(o.folder, "other.yaml")))
		return "serve --config other.yaml"
	}
	s4 := func() api.Node {
		nodes := o.status().Nodes
		if at := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == "s4" }); at >= 0 {
			return nodes[at]
		}
		return api.Node{}
	}
	refused := func(line, says string) {
		t.Helper()
		cmd := o.command(line)
		defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
		if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != exitBadInput || !strings.Contains(string(said), says) {
			t.Fatalf("want %q, got %v:\n%s", says, cmd.ProcessState, said)
		}
	}
	refused(serve("s4", ip(0, 9), ip(9, 1)), "the server s4 runs at")
	refused(serve("s2", ip(0, 9), ip(9, 1)), "s2 is the member at")
	refused(serve("s9", ip(0, 9), like.Endpoint.Addr()), "is the own address of the node s4")
	refused(serve("s9", like.Addresses.Own[0], ip(9, 1)), "is a service address of s4")

	serve("s9", ip(0, 9), ip(9, 1)) // Its file lists only s1.
	if findings, _ := o.command("doctor --config other.yaml").Output(); !strings.Contains(string(findings), "round trip to s3") {
		t.Errorf("doctor does not go by the present members:\n%s", findings)
	}

	o.run("members remove s4 --dir c", 1, "s4 is not a member")
	_ = syscall.Kill(o.state().Nodes[3].PID, syscall.SIGKILL)
	o.await("s4 is down", func() bool { return s4().State == "down" })
	o.run("members remove s4 --dir c", 0, "s4 is removed")
	o.await("s4 is not listed", func() bool { return s4().Name == "" })
	if said, _ := o.command(fmt.Sprintf("invite %v --addresses %v --config c/s1/node.yaml", ip(0, 9), ip(9, 1))).CombinedOutput(); !strings.HasPrefix(string(said), "s5 is") {
		t.Errorf("a new machine would retire the addresses of s4: %.80s", said)
	}
	accept := o.command("secret accept --config c/s1/node.yaml")
	accept.Stdin = strings.NewReader(o.run("secret new", 0, ""))
	nettest.Must(t, accept.Run())

	replacement := o.command(serve("s4", ip(0, 9), like.Addresses.Own...))
	nettest.Must(t, replacement.Start())
	defer func() { _, _ = replacement.Process.Kill(), replacement.Wait() }()
	o.await("the replacement serves", func() bool { return s4().State == "serving" })
	refused("serve --config c/s4/node.yaml", "the server s4 runs at")
	_ = replacement.Process.Kill()
	o.await("s4 is expected back again", func() bool { return s4().State == "down" })
}
