// Package networktest runs a test in namespaces of its own.
package networktest

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"stayline/internal/lab/network"
)

const marker = "STAYLINE_TEST_ISOLATED"

// Inside reports whether the test is isolated. If not, it has run the test again in a process that is,
// and taken over its result.
func Inside(t *testing.T) bool {
	t.Helper()
	if os.Getenv(marker) != "" {
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), marker+"=1")
	network.Isolate(cmd)
	output, err := cmd.CombinedOutput()
	switch {
	case cmd.ProcessState == nil:
		t.Skipf("no namespaces on this machine: %v", err)
	case err != nil:
		t.Errorf("%v\n%s", err, output)
	case bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("%s", output)
	}
	return false
}
