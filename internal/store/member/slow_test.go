package member_test

import (
	"context"
	"os"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/slowdisk"
	"stayline/internal/store/storetest"
)

// slowDisks starts three members as processes, each on a disk whose syncs can be delayed.
func slowDisks(t *testing.T) (*storetest.Processes, map[int]*slowdisk.Disk) {
	site, disks := storetest.NewSite(t, 3), map[int]*slowdisk.Disk{}
	for i := 1; i <= 3; i++ {
		nettest.Must(t, os.MkdirAll(site.DataDir(i), 0o700))
		disk, err := slowdisk.Mount(t.TempDir(), site.DataDir(i))
		if err != nil {
			nettest.Lacks(t, "this user may not mount FUSE: %v", err)
		}
		disks[i] = disk
		t.Cleanup(func() { _ = disk.Unmount() })
	}
	return site.Processes(t), disks
}

func TestBothLogsElectWhenASyncOutlastsRaftsUsualTimeout(t *testing.T) {
	if !isolated(t) {
		return
	}
	site, disks := slowDisks(t)
	root, ledger := site.Client(t), site.LedgerClient(t)
	write := func() {
		ctx, cancel := context.WithTimeout(t.Context(), storetest.Patience)
		defer cancel()
		began, done := time.Now(), make(chan error, 1)
		ledger.Read(ctx, make([]byte, 8), true, func(_ []byte, err error) { // A new leader commits before it answers.
			t.Log("the ledger answers after", time.Since(began))
			done <- err
		})
		_, err := root.Do(ctx, storetest.Put("key", ""))
		t.Log("the root answers after", time.Since(began))
		nettest.Must(t, <-done)
		nettest.Must(t, err)
	}
	awaitHealthy(t, root)
	write()
	for _, disk := range disks {
		disk.SetDelay(2 * time.Second)
	}
	site.Kill(site.Leader(t, root))
	write()
}
