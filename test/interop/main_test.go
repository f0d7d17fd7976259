// Package interop tests real clusters against real phones and carriers: baresip, linphone, SIPp and Kamailio.
// Each test has a network of its own, in which every node and every client has a namespace and addresses
// move by ARP. A test is skipped when its programs are not installed or namespaces cannot be made.
package interop

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// binaryVariable passes the built program to the tests' isolated processes.
const binaryVariable = "STAYLINE_INTEROP_BINARY"

func TestMain(m *testing.M) {
	if os.Getenv(binaryVariable) != "" {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "interop")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "stayline")
	if output, err := exec.Command("go", "build", "-o", binary, "stayline/cmd/stayline").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, output))
	}
	// Debian keeps nft and kamailio outside an ordinary user's path.
	_, _ = os.Setenv(binaryVariable, binary), os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin")
	m.Run()
}

// patience bounds every wait. The tests check what happens; the lab measures how soon.
const patience = 30 * time.Second

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	within(t, patience, what, holds)
}

func within(t *testing.T, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v until %s", limit, what)
		}
	}
}
