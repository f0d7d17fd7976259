package replica_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store/member"
	"stayline/internal/store/replica"
	"stayline/internal/store/storetest"
)

func TestMain(m *testing.M) { storetest.Main(m) }

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

// up starts three members that take a snapshot every 64 KiB or so.
func up(t *testing.T) (*storetest.Cluster, replica.Log) {
	t.Parallel()
	c := storetest.New(t, 3)
	c.Retain = 64 << 10
	c.Up(1, 2, 3)
	return c, c.LedgerClient(t)
}

func fill(t *testing.T, log replica.Log, batches int) (length uint64) {
	for range batches {
		length = storetest.Append(t, log, noise(8<<10))
	}
	return length
}

func expect(t *testing.T, log replica.Log, length uint64, forks int) {
	t.Helper()
	if state := storetest.ReadJournal(t, log); state.Length != length || len(state.Forks) != forks || state.Gaps != 0 {
		t.Fatalf("the journal is %+v, and should have %d batches and %d forks", state, length, forks)
	}
}

func ledgerFiles(t *testing.T, c *storetest.Cluster, i int, pattern string) []string {
	t.Helper()
	files, err := filepath.Glob(filepath.Join(c.DataDir(i), "store", "ledger-*", pattern))
	if err != nil || len(files) == 0 {
		t.Fatalf("node %d has no %s: %v", i, pattern, err)
	}
	return files
}

func TestBatchesInFlightApplyInOrderThroughElections(t *testing.T) {
	c, log := up(t)
	const batches = 3000
	var (
		writer, window = storetest.NewWriter(), make(chan struct{}, 16)
		places         []uint64
		answered       sync.WaitGroup
	)
	for i := range batches {
		window <- struct{}{}
		answered.Add(1)
		log.Propose(t.Context(), writer.Next(noise(100), false), false, func(result []byte, err error) {
			if err == nil {
				places = append(places, storetest.Place(result))
			}
			<-window
			answered.Done()
		})
		if i%300 == 0 {
			_ = c.Nodes[1+i/300%3].Resign(t.Context())
		}
	}
	answered.Wait()
	if len(places) != batches || !slices.IsSorted(places) || places[0] != 1 {
		t.Errorf("%d results, in order: %v", len(places), slices.IsSorted(places))
	}
	expect(t, log, batches, 1)
}

func TestRequestsEndWithTheirContextOrAtTheLimit(t *testing.T) {
	c, log := up(t)
	if _, err := storetest.Await(t.Context(), log.Propose, make([]byte, replica.MaxBytes+1), false); !errors.Is(err, replica.ErrTooLarge) {
		t.Errorf("a batch past the limit: %v", err)
	}
	storetest.Append(t, log, noise(replica.MaxBytes-17))
	c.Stop(1, 2)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 2)
	log.Propose(ctx, storetest.NewWriter().Next(nil, false), true, func(_ []byte, err error) { ended <- err })
	log.Read(ctx, storetest.Query(0), false, func(_ []byte, err error) { ended <- err })
	cancel()
	for range 2 {
		if err := <-ended; !errors.Is(err, context.Canceled) {
			t.Errorf("without a majority: %v", err)
		}
	}
}

func TestAPollWaitsForItsAnswerWhicheverMemberStops(t *testing.T) {
	c, log := up(t)
	for i := range uint64(3) {
		polled := make(chan []byte, 1)
		go func() {
			answer, _ := log.Poll(t.Context(), storetest.Query(i+1))
			polled <- answer
		}()
		c.Stop(int(i + 1))
		storetest.Append(t, log, nil)
		if state, err := codec.Decode[storetest.JournalState](<-polled); err != nil || state.Length != i+1 {
			t.Fatalf("poll %d: %+v, %v", i, state, err)
		}
		c.Up(int(i + 1))
	}
}

func TestALaggardGetsASnapshotAndAllRestartFromTheirs(t *testing.T) {
	c, log := up(t)
	c.Stop(3)
	storetest.Append(t, log, noise(3<<20))
	fill(t, log, 200)
	c.Up(3)
	c.Stop(1)
	length := fill(t, log, 20)
	c.Stop(2, 3)
	c.Up(1, 2, 3)
	expect(t, log, length, 1)
}

func TestOldFilesAreDeleted(t *testing.T) {
	c, log := up(t)
	for range 80 {
		_, err := storetest.Await(t.Context(), log.Propose, storetest.NewWriter().Next(noise(1<<20), false), false)
		nettest.Must(t, err)
	}
	storetest.Eventually(t, "few files are left", func() bool {
		fill(t, log, 1)
		return len(ledgerFiles(t, c, 1, "wal/*.wal")) <= 2 && len(ledgerFiles(t, c, 1, "snapshots/*.snap")) == 1
	})
}

// Only the ledger's files are harmed: a sound root proves nothing about them.
func TestABadLedgerDiskAndALaggardWaitForTheThird(t *testing.T) {
	t.Parallel()
	overwrite := func(t *testing.T, path string, at int64) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		nettest.Must(t, err)
		_, err = file.WriteAt(noise(64), at)
		nettest.Must(t, errors.Join(err, file.Close()))
	}
	for name, harm := range map[string]func(t *testing.T, c *storetest.Cluster, old string){
		"empty": func(t *testing.T, c *storetest.Cluster, _ string) {
			nettest.Must(t, os.RemoveAll(ledgerFiles(t, c, 1, "")[0]))
		},
		"old": func(t *testing.T, c *storetest.Cluster, old string) {
			dir := ledgerFiles(t, c, 1, "")[0]
			nettest.Must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old))))
		},
		"damaged log": func(t *testing.T, c *storetest.Cluster, _ string) {
			overwrite(t, ledgerFiles(t, c, 1, "wal/*.wal")[0], 20_000)
		},
		"cut log": func(t *testing.T, c *storetest.Cluster, _ string) {
			nettest.Must(t, os.Truncate(ledgerFiles(t, c, 1, "wal/*.wal")[0], 200_001))
		},
		"damaged snapshot": func(t *testing.T, c *storetest.Cluster, _ string) {
			for _, file := range ledgerFiles(t, c, 1, "snapshots/*.snap") {
				overwrite(t, file, 30)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, log := up(t)
			fill(t, log, 5)
			c.Stop(1)
			old := t.TempDir()
			nettest.Must(t, os.CopyFS(old, os.DirFS(ledgerFiles(t, c, 1, "")[0])))
			c.Up(1)
			c.Stop(3)
			length := fill(t, log, 40)
			c.Stop(1, 2)
			harm(t, c, old)
			c.Launch(1, 3)
			ledgerWaits := func() bool { return strings.Contains(c.Nodes[3].LedgerWaiting(), "waiting for m2") }
			storetest.Eventually(t, "the laggard waits for the member that has everything", ledgerWaits)
			c.Up(2)
			c.AwaitVoting(1, 3)
			c.Stop(2)
			expect(t, log, length, 1)
		})
	}
}

func TestAnOldLedgerDiskCatchesUpBesideAMajority(t *testing.T) {
	c, log := up(t)
	c.Stop(1)
	restore := c.CopyDisk(t, 1)
	c.Up(1)
	c.Stop(3)
	length := fill(t, log, 30)
	c.Up(3)
	c.Stop(1)
	restore()
	c.Up(1)
	c.Stop(2)
	expect(t, log, length, 1)
}

func TestALedgerLostOnEveryDiskIsNotFoundedAgainUnasked(t *testing.T) {
	c, log := up(t)
	fill(t, log, 3)
	c.Stop(1, 2, 3)
	for i := range 3 {
		nettest.Must(t, os.RemoveAll(ledgerFiles(t, c, i+1, "")[0]))
	}
	c.Launch(1, 2, 3)
	for _, node := range c.Nodes {
		storetest.Eventually(t, "the member says why it waits", func() bool { return strings.HasPrefix(node.Waiting(), "the ledger: the disk is empty") })
	}
	c.Stop(1, 2, 3)
	nettest.Must(t, member.Force(c.DataDir(2)))
	c.Up(2)
	c.Up(1, 3)
	expect(t, log, 0, 1)
}

func TestAForcedMemberKeepsItsLogAndForks(t *testing.T) {
	c, log := up(t)
	c.Stop(3)
	length := fill(t, log, 30)
	c.Stop(1, 2)
	nettest.Must(t, member.Force(c.DataDir(1)))
	c.Up(1)
	expect(t, log, length, 2)
	length = fill(t, log, 2)
	c.Up(2, 3)
	storetest.Eventually(t, "all three are listed again", func() bool {
		listed, err := codec.Decode[cluster.Members](storetest.Get(t, c.Nodes[1].Client, cluster.MembersKey).Value)
		return err == nil && len(listed.List) == 3
	})
	c.Stop(1)
	expect(t, c.LedgerClient(t), length, 2)
}

func TestTheNearestMemberComesToAnswerWithWhatWasWritten(t *testing.T) {
	t.Parallel()
	c := storetest.New(t, 3)
	c.Up(1, 2, 3)
	log := c.LedgerClient(t)
	place := storetest.Append(t, log, noise(1))
	var seen atomic.Bool
	storetest.Eventually(t, "it has the batch", func() bool {
		log.ReadNearby(storetest.Query(place), func(answer []byte) { seen.CompareAndSwap(false, answer != nil) })
		return seen.Load()
	})
}
