package replica_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/base/rawconn"
	"stayline/internal/store"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/voter"
	"stayline/internal/store/storetest"
)

// heldJournal applies nothing while its gate is locked.
type heldJournal struct {
	*storetest.Journal
	gate    *sync.RWMutex
	arrived *atomic.Bool
}

func (j heldJournal) Apply(index replica.Index, batch []byte) []byte {
	j.arrived.Store(true)
	j.gate.RLock()
	defer j.gate.RUnlock()
	return j.Journal.Apply(index, batch)
}

func logHolds(t *testing.T, c *storetest.Cluster, i int, marker []byte) (found bool) {
	for _, path := range ledgerFiles(t, c, i, "wal/*.wal") {
		data, err := os.ReadFile(path)
		nettest.Must(t, err)
		found = found || strings.Contains(string(data), string(marker))
	}
	return found
}

func TestAnUrgentBatchPassesThoseThatASlowMachineHoldsBack(t *testing.T) {
	t.Parallel()
	const batches, size = 200, 100 << 10
	var (
		gate     sync.RWMutex
		arrived  atomic.Bool
		answered sync.WaitGroup
	)
	c := storetest.New(t, 1)
	c.Ledger = func(int) *voter.State { return voter.NewState(heldJournal{storetest.NewJournal(), &gate, &arrived}) }
	c.Up(1)
	log, writer := c.LedgerClient(t), storetest.NewWriter()
	gate.Lock()
	release := sync.OnceFunc(gate.Unlock)
	defer release()
	answered.Add(batches)
	for range batches {
		log.Propose(t.Context(), writer.Next(noise(size), false), false, func([]byte, error) { answered.Done() })
	}
	storetest.Eventually(t, "the machine is stuck", arrived.Load)
	marker, place := noise(32), make(chan uint64, 1)
	log.Propose(t.Context(), storetest.NewWriter().Next(marker, false), true, func(result []byte, err error) {
		if err == nil {
			place <- storetest.Place(result)
		}
	})
	storetest.Eventually(t, "the urgent batch is in the log", func() bool { return logHolds(t, c, 1, marker) })
	release()
	if ahead := <-place - 1; ahead*size > 2<<20+size {
		t.Errorf("%d batches of %d bytes were ahead of the urgent one", ahead, size)
	}
	answered.Wait()
	expect(t, log, batches+1, 1)
}

func TestAFullDiskStopsItsMemberInBothLogs(t *testing.T) {
	if !isolated(t) {
		return
	}
	c := storetest.New(t, 3)
	nettest.Must(t, os.MkdirAll(c.DataDir(1), 0o700))
	if err := unix.Mount("tmpfs", c.DataDir(1), "tmpfs", 0, "size=400m"); err != nil {
		nettest.Lacks(t, "this user may not mount a file system: %v", err)
	}
	t.Cleanup(func() { _ = unix.Unmount(c.DataDir(1), unix.MNT_DETACH) })
	c.Up(1, 2, 3)
	log := c.LedgerClient(t)
	before := ledgerFiles(t, c, 1, "")[0]
	filler, err := os.Create(filepath.Join(c.DataDir(1), "filler"))
	nettest.Must(t, err)
	nettest.Must(t, errors.Join(unix.Fallocate(int(filler.Fd()), 0, 0, int64(store.FreeSpace(c.DataDir(1))-32<<20)), filler.Close()))
	storetest.Eventually(t, "the member says why", func() bool { return strings.Contains(c.Nodes[1].LedgerWaiting(), "the disk is full") })
	length := fill(t, log, 10)
	nettest.Must(t, os.Remove(filler.Name()))
	c.AwaitVoting(1)
	if ledgerFiles(t, c, 1, "")[0] != before {
		t.Error("a disk that was stopped in time was given up")
	}
	c.Stop(2)
	expect(t, log, length, 1)
}

func TestAFailedWriteStopsOnlyItsMember(t *testing.T) {
	c, log := up(t)
	before := ledgerFiles(t, c, 1, "")[0]
	// With its folder gone the member sees free space, but cannot start its next segment of the log.
	nettest.Must(t, os.RemoveAll(before))
	for range 5 {
		storetest.Append(t, log, noise(4<<20))
	}
	storetest.Eventually(t, "the member has a new disk", func() bool {
		dirs, _ := filepath.Glob(filepath.Join(c.DataDir(1), "store", "ledger-*"))
		return len(dirs) == 1 && dirs[0] != before
	})
	c.AwaitVoting(1)
	c.Stop(2)
	expect(t, log, 5, 1)
}

// slowMachine applies 100 batches a second.
type slowMachine struct{ *storetest.Journal }

func (m slowMachine) Apply(index replica.Index, batch []byte) []byte {
	time.Sleep(10 * time.Millisecond)
	return m.Journal.Apply(index, batch)
}

func TestEveryClientHearsThatTheLedgerIsBehindAndThatItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := storetest.New(t, 1)
	c.Ledger = func(int) *voter.State { return voter.NewState(slowMachine{storetest.NewJournal()}) }
	c.Up(1)
	busy, other := c.LedgerClient(t), c.LedgerClient(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for writer, room := storetest.NewWriter(), make(chan struct{}, 300); ctx.Err() == nil; {
			room <- struct{}{}
			busy.Propose(ctx, writer.Next(noise(20<<10), false), false, func([]byte, error) { <-room })
		}
	}()
	behind := func() time.Duration {
		storetest.ReadJournal(t, other)
		return other.Behind()
	}
	storetest.Eventually(t, "it is behind", func() bool { return behind() >= 500*time.Millisecond })
	stop()
	storetest.Eventually(t, "it has caught up", func() bool { return behind() == 0 })
}

// marked counts this process's connections from an address that have a DSCP.
func marked(t *testing.T, from netip.Addr, dscp int) (count int) {
	files, err := os.ReadDir("/proc/self/fd")
	nettest.Must(t, err)
	for _, file := range files {
		fd, _ := strconv.Atoi(file.Name())
		name, _ := unix.Getsockname(fd) // Most files are no sockets.
		if local, is := name.(*unix.SockaddrInet4); is && netip.AddrFrom4(local.Addr) == from {
			if class, _ := unix.GetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TOS); class>>2 == dscp {
				count++
			}
		}
	}
	return count
}

func TestOnlyAClientsOrdinaryRequestsAreMarkedAsBulk(t *testing.T) {
	rawconn.SetSignallingDSCP(40)
	c := storetest.New(t, 1)
	c.Up(1)
	log := c.LedgerClient(t)
	storetest.Eventually(t, "writes and reads have AF21, and fences do not", func() bool {
		storetest.Append(t, log, nil)
		storetest.ReadJournal(t, log)
		_, err := storetest.Await(t.Context(), log.Propose, storetest.NewWriter().Next(nil, false), true)
		return err == nil && marked(t, c.Member(200).Endpoint.Addr(), 18) == 2
	})
}
