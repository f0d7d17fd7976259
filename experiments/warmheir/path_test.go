// Package warmheir times what lies between a lapsed lease and an heir's audio, in the design in use and in one that
// has no store on that path (journal/warm-heirs.md). Its run script also checks the second design's model.
package warmheir

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stayline/internal/base/nettest"
	"stayline/internal/store/storetest"
)

const (
	members = 5
	// pause lets threads fall asleep between rounds, as they are when a fault comes.
	pause = 20 * time.Millisecond
)

func measure(b *testing.B, round func()) {
	var took []time.Duration
	for b.Loop() {
		time.Sleep(pause)
		start := time.Now()
		round()
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
}

// startPeers returns a function that sends a datagram to each, and waits until a majority has done its work and answered.
func startPeers(b *testing.B, count int, work func(peer int)) (ask func()) {
	listen := func() *net.UDPConn {
		conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		nettest.Must(b, err)
		return conn
	}
	asker, peers := listen(), make([]net.Addr, count)
	b.Cleanup(func() { _ = asker.Close() })
	for i := range peers {
		conn, done := listen(), make(chan struct{})
		peers[i] = conn.LocalAddr()
		b.Cleanup(func() { _ = conn.Close(); <-done })
		go func() {
			defer close(done)
			for round := make([]byte, 1); ; {
				_, from, err := conn.ReadFrom(round)
				if err != nil {
					return
				}
				work(i)
				_, _ = conn.WriteTo(round, from) // It fails only once the benchmark is over.
			}
		}()
	}
	var round byte
	return func() {
		round++
		for _, peer := range peers {
			_, err := asker.WriteTo([]byte{round}, peer)
			nettest.Must(b, err)
		}
		for answer, answers := make([]byte, 1), 0; answers <= count/2; {
			_, err := asker.Read(answer)
			if nettest.Must(b, err); answer[0] == round {
				answers++
			}
		}
	}
}

// startStore returns a function that makes one write to real members.
func startStore(b *testing.B) (write func()) {
	cluster := storetest.New(b, members)
	cluster.Up(1, 2, 3, 4, 5)
	client := cluster.Client(b)
	cluster.Leader(b, client)
	return func() { storetest.Do(b, client, storetest.Put("key", "value")) }
}

func BenchmarkTakeoverByFenceAndAddress(b *testing.B) {
	write := startStore(b)
	measure(b, func() { write(); write() })
}

func BenchmarkTakeoverByWithdrawal(b *testing.B) {
	files := make([]*os.File, members)
	for i := range files {
		file, err := os.Create(filepath.Join(b.TempDir(), fmt.Sprint(i)))
		nettest.Must(b, err)
		b.Cleanup(func() { _ = file.Close() })
		files[i] = file
	}
	measure(b, startPeers(b, members, func(peer int) {
		if _, err := files[peer].WriteAt([]byte("withdrawn"), 0); err != nil || unix.Fdatasync(int(files[peer].Fd())) != nil {
			b.Error("a withdrawal did not reach the disk")
		}
	}))
}

func BenchmarkHoldBySave(b *testing.B) { measure(b, startStore(b)) }

func BenchmarkHoldBySaveAndCopy(b *testing.B) {
	write, tellHeir := startStore(b), startPeers(b, 1, func(int) {})
	measure(b, func() { write(); tellHeir() })
}
