package nettest

import (
	"os"
	"testing"
)

// Lacking begins the message of a test that fails for what the machine lacks.
const Lacking = "CI lacks something: "

// Lacks ends a test that needs a tool or a privilege which is not there. It is skipped, but in CI it fails,
// so that a green run has run everything.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(Lacking+format, args...)
	}
	t.Skipf(format, args...)
}
