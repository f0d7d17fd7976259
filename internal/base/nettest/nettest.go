// Package nettest lets tests change the network without touching the machine's.
package nettest

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const insideVariable = "STAYLINE_TEST_NAMESPACE"

// Isolate is Rerun in parallel with other tests, with user and network namespaces of its own and loopback up.
func Isolate(t *testing.T) bool {
	t.Helper()
	inside := Rerun(t, func(command *exec.Cmd) {
		t.Parallel()
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
		}
	})
	if inside {
		Must(t, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
	}
	return inside
}

// Rerun runs the calling top-level test again, in a process that isolate gives its namespaces. It returns true in
// that process, where the test should go on. In the first it takes over the result, and returns false.
func Rerun(t *testing.T, isolate func(*exec.Cmd)) bool {
	t.Helper()
	if os.Getenv(insideVariable) == t.Name() {
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	command.Env = append(os.Environ(), insideVariable+"="+t.Name())
	isolate(command)
	output, err := command.CombinedOutput()
	if command.ProcessState == nil {
		Lacks(t, "this user may not make namespaces: %v", err)
	}
	t.Logf("%s", output)
	Must(t, err)
	if bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")) {
		t.SkipNow()
	}
	return false
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Wire makes a veth pair and brings both ends up. Neither has an address.
func Wire(t *testing.T, near, far string) (netlink.Link, netlink.Link) {
	t.Helper()
	Must(t, netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: near}, PeerName: far}))
	var ends []netlink.Link
	for _, name := range []string{near, far} {
		link, err := netlink.LinkByName(name)
		Must(t, err)
		Must(t, netlink.LinkSetUp(link))
		ends = append(ends, link)
	}
	return ends[0], ends[1]
}

// DropCapabilities takes every capability from the calling goroutine, for good.
func DropCapabilities(t *testing.T) {
	t.Helper()
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	Must(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
}
