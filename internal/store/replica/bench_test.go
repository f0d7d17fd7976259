package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/store/replica"
	"stayline/internal/store/replica/client"
	"stayline/internal/store/storetest"
)

func report(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
	if len(times) >= 100 {
		b.ReportMetric(times[len(times)*99/100].Seconds()*1000, name+"-p99-ms")
	}
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
}

// timeBatches proposes one batch of 1 KiB after another, until the function that it returns is called.
func timeBatches(b *testing.B, log replica.Log) (stop func() []time.Duration) {
	var (
		ctx, cancel = context.WithCancel(b.Context())
		working     sync.WaitGroup
		times       []time.Duration
	)
	working.Go(func() {
		for writer := storetest.NewWriter(); ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			start := time.Now()
			if _, err := storetest.Await(b.Context(), log.Propose, writer.Next(noise(1024), false), false); err == nil {
				times = append(times, time.Since(start))
			}
		}
	})
	return func() []time.Duration {
		cancel()
		working.Wait()
		return times
	}
}

// BenchmarkLeaderLoss freezes the leader of both logs under a light load, and times from then until an urgent write
// is done in each. With "reported", they are sent 80 ms on, when the members are told that its lease is lapsing.
func BenchmarkLeaderLoss(b *testing.B) {
	for _, c := range []struct {
		members int
		how     string
	}{{3, "reported"}, {3, "unreported"}, {5, "reported"}} {
		b.Run(fmt.Sprint(c.how, "/members=", c.members), func(b *testing.B) {
			p := storetest.NewSite(b, c.members).Processes(b)
			root := p.Client(b)
			log := client.Dial(b.Context(), root)
			defer timeBatches(b, log)()
			var roots, ledgers []time.Duration
			for b.Loop() {
				time.Sleep(3 * time.Second)
				leader, start := p.Leader(b, root), time.Now()
				p.Signal(leader, syscall.SIGSTOP)
				if c.how == "reported" {
					time.Sleep(80 * time.Millisecond)
					for i := range c.members - 1 {
						p.Signal((leader+i)%c.members+1, syscall.SIGUSR1)
					}
					root.Avoid(p.Member(leader).Name)
				}
				fenced := make(chan time.Duration, 1)
				log.Propose(b.Context(), storetest.NewWriter().Next(nil, false), true, func([]byte, error) { fenced <- time.Since(start) })
				fence := storetest.Put("fence", "")
				fence.Urgent = true
				storetest.Do(b, root, fence)
				roots = append(roots, time.Since(start))
				ledgers = append(ledgers, <-fenced)
				p.Signal(leader, syscall.SIGCONT)
			}
			report(b, "root", roots)
			report(b, "ledger", ledgers)
		})
	}
}

// BenchmarkCatchUp times batches while a new member copies 8 MiB. See experiments/ledger-link.
func BenchmarkCatchUp(b *testing.B) {
	c := storetest.New(b, 3)
	c.Up(1, 2, 3)
	log := c.LedgerClient(b)
	_, err := storetest.Await(b.Context(), log.Propose, storetest.NewWriter().Next(noise(replica.MaxBytes-17), true), false)
	nettest.Must(b, err)
	var batches, joins []time.Duration
	for b.Loop() {
		time.Sleep(3 * time.Second)
		stop, start := timeBatches(b, log), time.Now()
		c.Up(4)
		joins, batches = append(joins, time.Since(start)), append(batches, stop()...)
		c.Stop(4)
		c.Wipe(b, 4)
	}
	report(b, "join", joins)
	report(b, "batch", batches)
}

// BenchmarkBatches times one batch after another for a second.
func BenchmarkBatches(b *testing.B) {
	log := storetest.NewSite(b, 3).Processes(b).LedgerClient(b)
	storetest.Append(b, log, nil)
	var batches []time.Duration
	for b.Loop() {
		stop := timeBatches(b, log)
		time.Sleep(time.Second)
		batches = append(batches, stop()...)
	}
	report(b, "batch", batches)
}

// BenchmarkFloor times what a commit cannot do without: a synced write of 1 KiB, and a round trip on loopback.
func BenchmarkFloor(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "log"))
	nettest.Must(b, err)
	defer file.Close()
	nettest.Must(b, unix.Fallocate(int(file.Fd()), 0, 0, 16<<20))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	nettest.Must(b, err)
	defer listener.Close()
	go func() {
		if echo, err := listener.Accept(); err == nil {
			_, _ = io.Copy(echo, struct{ io.Reader }{echo})
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	nettest.Must(b, err)
	defer conn.Close()
	var syncs, trips []time.Duration
	timed := func(times *[]time.Duration, write io.Writer, finish func(data []byte) error) {
		time.Sleep(2 * time.Millisecond)
		data, start := noise(1024), time.Now()
		_, err := write.Write(data)
		nettest.Must(b, errors.Join(err, finish(data)))
		*times = append(*times, time.Since(start))
	}
	for b.Loop() {
		timed(&syncs, file, func([]byte) error { return unix.Fdatasync(int(file.Fd())) })
		timed(&trips, conn, func(data []byte) error {
			_, err := io.ReadFull(conn, data)
			return err
		})
	}
	report(b, "sync", syncs)
	report(b, "trip", trips)
}
