package marks

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// One server's share at Harborline size.
const benchConnections, benchGap = 2500, 6 * time.Millisecond

var benchMark = strings.Repeat("m", 800)

func filledWorld(b *testing.B, limit time.Duration) (*world, *replica) {
	w := newWorld(b, 3, limit)
	for connection := range uint64(benchConnections) {
		w.put(connection, benchMark)
	}
	return w, w.awaitBackup(anyServer)
}

func reportSpread(b *testing.B, times []time.Duration) {
	slices.Sort(times)
	for unit, share := range map[string]int{"p50-µs": 50, "p90-µs": 90, "p99-µs": 99} {
		b.ReportMetric(float64(times[len(times)*share/100].Microseconds()), unit)
	}
}

// keepCollecting has the collector mark a heap of a million objects every second.
func keepCollecting(b *testing.B) {
	heap := make([]*[16]*int, 1<<20)
	for i := range heap {
		heap[i] = new([16]*int)
	}
	go func() {
		for ; b.Context().Err() == nil; time.Sleep(time.Second) {
			runtime.GC()
		}
		runtime.KeepAlive(heap)
	}()
}

// BenchmarkConfirm times marks that come at random, over loopback. journal/review-of-adoption.md has the figures.
func BenchmarkConfirm(b *testing.B) {
	for name, disturb := range map[string]func(*testing.B){"idle": func(*testing.B) {}, "collecting": keepCollecting} {
		b.Run(name, func(b *testing.B) {
			w, _ := filledWorld(b, patience)
			disturb(b)
			var mu sync.Mutex
			var times []time.Duration
			var marks sync.WaitGroup
			for b.Loop() {
				time.Sleep(time.Duration(rand.ExpFloat64() * float64(benchGap)))
				marks.Go(func() {
					began := time.Now()
					<-w.put(rand.Uint64N(benchConnections), benchMark)
					took := time.Since(began)
					mu.Lock()
					defer mu.Unlock()
					times = append(times, took)
				})
			}
			marks.Wait()
			reportSpread(b, times)
		})
	}
}

// BenchmarkSlowBackup times a mark whose backup has stalled, with a store that takes no time.
func BenchmarkSlowBackup(b *testing.B) {
	var times []time.Duration
	for b.Loop() {
		w, slow := filledWorld(b, 80*time.Millisecond)
		slow.mu.Lock()
		began := time.Now()
		<-w.put(1, benchMark)
		times = append(times, time.Since(began))
		slow.mu.Unlock()
		w.end()
	}
	reportSpread(b, times)
}
