package nettest

import (
	"os"
	"testing"
)

// MemoryDir is t.TempDir in memory. A cluster that is held to limits in wall time keeps its files there, since
// other programs can hold up a write to a shared disk for seconds.
func MemoryDir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "stayline-test-")
	Must(t, err)
	t.Cleanup(func() { Must(t, os.RemoveAll(dir)) })
	return dir
}
