package node

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/config"
	"stayline/internal/base/loop"
	"stayline/internal/base/nettest"
	"stayline/internal/operation/localcluster"
)

// watched runs a loop for a minute, and then ends its incarnation.
func watched(t *testing.T, work func(*loop.Real)) (asked int32, err error) {
	var asks atomic.Int32
	ctx, end := context.WithTimeout(t.Context(), time.Minute)
	defer end()
	l := loop.New()
	work(l)
	if err = runWatched(ctx, func() { asks.Add(1) }, slog.New(slog.DiscardHandler), loop.New(), l); ctx.Err() == nil {
		t.Error("the server gave up by itself")
	}
	return asks.Load(), err
}

func TestALoopThatIsFarBehindDoesNotHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if asked, err := watched(t, func(l *loop.Real) {
			for range 20 {
				l.Post(func() { time.Sleep(2500 * time.Millisecond) })
			}
		}); asked > 0 || err != nil {
			t.Errorf("it asked %d times, and ended with %v", asked, err)
		}
	})
}

func TestALongFunctionThatMakesProgressDoesNotHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if asked, err := watched(t, func(l *loop.Real) {
			l.Post(func() {
				for range 20 {
					time.Sleep(2500 * time.Millisecond)
					l.Progress()
				}
			})
		}); asked > 0 || err != nil {
			t.Errorf("it asked %d times, and ended with %v", asked, err)
		}
	})
}

func TestAHungServerGoesOnUntilAnotherFencesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		never := make(chan struct{})
		defer close(never)
		if asked, err := watched(t, func(l *loop.Real) { l.Post(func() { <-never }) }); asked == 0 || !errors.Is(err, errHung) {
			t.Errorf("it asked %d times, and ended with %v", asked, err)
		}
	})
}

// onLog is a log that runs a function for each message.
type onLog func(message string)

func (onLog) Enabled(context.Context, slog.Level) bool        { return true }
func (f onLog) Handle(_ context.Context, r slog.Record) error { f(r.Message); return nil }
func (f onLog) WithAttrs([]slog.Attr) slog.Handler            { return f }
func (f onLog) WithGroup(string) slog.Handler                 { return f }

func TestAServerWhoseLoopHangsIsReplaced(t *testing.T) {
	plan, err := localcluster.Plan(localcluster.Options{Servers: 2, Members: 1, Net: nettest.Loopback16(t), Lease: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := localcluster.Create(t.TempDir(), plan)
	if err != nil {
		t.Fatal(err)
	}
	start := func(cfg config.Node, log onLog) <-chan error {
		ended, gone := make(chan error, 1), make(chan struct{})
		go func() {
			defer close(gone)
			ended <- Run(t.Context(), cfg, nil, slog.New(log))
		}()
		t.Cleanup(func() { <-gone })
		return ended
	}
	said := make(chan string, 1000)
	await := func(message string) {
		t.Helper()
		for limit := time.After(30 * time.Second); ; {
			select {
			case got := <-said:
				if got == message {
					return
				}
			case <-limit:
				t.Fatalf("the healthy server never said %q", message)
			}
		}
	}
	start(cluster.Nodes[0], func(message string) { said <- message })
	await("lease granted")
	ended := start(cluster.Nodes[1], func(message string) {
		if message == "address held" {
			<-t.Context().Done()
		}
	})
	await("took over")
	if err := <-ended; !errors.Is(err, errHung) {
		t.Errorf("it ended with %v", err)
	}
}
