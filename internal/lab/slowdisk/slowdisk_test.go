package slowdisk_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/network"
	"stayline/internal/lab/slowdisk"
)

func TestSyncIsSlowAndDataArrives(t *testing.T) {
	if !nettest.Rerun(t, network.Isolate) {
		return
	}
	backing, dir := t.TempDir(), t.TempDir()
	disk, err := slowdisk.Mount(backing, dir)
	if err != nil {
		nettest.Lacks(t, "no FUSE on this machine: %v", err)
	}
	defer func() { _ = disk.Unmount() }()
	const delay = 300 * time.Millisecond
	disk.SetDelay(delay)
	start := time.Now()
	if output, err := exec.Command("dd", "if=/dev/zero", "of="+filepath.Join(dir, "log"), "count=1", "conv=fdatasync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if data, _ := os.ReadFile(filepath.Join(backing, "log")); len(data) != 512 || time.Since(start) < delay {
		t.Errorf("%d bytes were synced in %v", len(data), time.Since(start))
	}
}
