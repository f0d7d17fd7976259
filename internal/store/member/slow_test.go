package member_test

import (
	"os"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/slowdisk"
	"stayline/internal/store/member"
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
	client := site.Client(t)
	awaitHealthy(t, client)
	var lost int
	storetest.Eventually(t, "one member leads both logs", func() bool {
		lost = site.Leader(t, client)
		return member.Leads(t.Context(), client, site.Member(lost)) == [2]bool{true, true}
	})
	for _, disk := range disks {
		disk.SetDelay(2 * time.Second)
		defer disk.SetDelay(0)
	}
	site.Kill(lost)
	storetest.Eventually(t, "both logs have another leader", func() bool {
		one, other := member.Leads(t.Context(), client, site.Member(lost%3+1)), member.Leads(t.Context(), client, site.Member((lost+1)%3+1))
		return (one[0] || other[0]) && (one[1] || other[1])
	})
}
