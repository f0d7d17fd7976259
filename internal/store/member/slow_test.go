package member_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/lab/slowdisk"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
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
	lost, _ := leaderOfBoth(t, site, client)
	for _, disk := range disks {
		disk.SetDelay(2 * time.Second)
		defer disk.SetDelay(0)
	}
	site.Kill(lost)
	ctx, cancel := member.Operator{Client: client}.Patiently(t.Context(), 1500*time.Millisecond)
	defer cancel()
	if _, err := client.Do(ctx, store.Txn{}); err != nil {
		t.Errorf("a majority on slow disks passes for none: %v", err)
	}
	storetest.Eventually(t, "both logs have another leader", func() bool {
		one, other := member.Leads(t.Context(), client, site.Member(lost%3+1)), member.Leads(t.Context(), client, site.Member((lost+1)%3+1))
		return (one[0] || other[0]) && (one[1] || other[1])
	})
}

func TestAReadWaitsForNoFollowersDisk(t *testing.T) {
	if !isolated(t) {
		return
	}
	site, disks := slowDisks(t)
	client := site.Client(t)
	awaitHealthy(t, client)
	session := newSession(t, client, 1)
	// A leader that its host stalls is rightly replaced, and votes do wait for disks. So a round with an election shows nothing.
	for round := range 10 {
		leader, terms := leaderOfBoth(t, site, client)
		delayFollowers := func(delay time.Duration) {
			disks[leader%3+1].SetDelay(delay)
			disks[(leader+1)%3+1].SetDelay(delay)
		}
		delayFollowers(3 * time.Second)
		key, written := fmt.Sprint("key", round), make(chan store.Result, 1)
		session.Submit(storetest.Put(key, ""), func(result store.Result) { written <- result })
		time.Sleep(300 * time.Millisecond)
		read := await(session, store.Txn{Reads: []store.Query{{Key: key}}, Urgent: true})
		waited := len(read.Pages[0].Entries) > 0 || len(written) > 0
		if delayFollowers(0); !waited {
			return
		}
		<-written
		if _, after := leaderOfBoth(t, site, client); after == terms {
			t.Fatalf("the read was answered only after the followers' sync: %+v", read)
		}
		t.Log("an election fell into round", round)
	}
	t.Error("slow followers caused an election in every round")
}

// leaderOfBoth waits until one member leads both logs, and returns it and their terms.
func leaderOfBoth(t *testing.T, site *storetest.Processes, client *etcd.Client) (leader int, terms [2]uint64) {
	storetest.Eventually(t, "one member leads both logs", func() bool {
		leader = site.Leader(t, client)
		terms = member.Terms(t.Context(), client, site.Member(leader))
		return min(terms[0], terms[1]) > 0 && member.Leads(t.Context(), client, site.Member(leader)) == [2]bool{true, true}
	})
	return leader, terms
}
