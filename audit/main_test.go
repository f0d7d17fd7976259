package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// TestShortRun is the whole audit at a small size, through the silent loss of a machine.
func TestShortRun(t *testing.T) {
	probe := exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "--map-root-user",
		"sh", "-ec", "ip link add type veth; ip link add type bridge; nft add table bridge probe; nsenter --version")
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("needs namespaces, ip, nft and nsenter: %v: %s", err, output)
	}
	dir := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../cmd/stayline").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	output, err := exec.CommandContext(t.Context(), filepath.Join(dir, "audit"), "run", "--binary", filepath.Join(dir, "stayline"),
		"--dir", filepath.Join(dir, "run"), "--length", "1s", "--lease", "160ms", "--faults", "power-off", "--phones", "60", "--rate", "3", "--talk", "12s").CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
}
