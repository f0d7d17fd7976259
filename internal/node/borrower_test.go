package node

import (
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/nettest"
)

func TestASlowKernelHoldsUpNeitherAStandbysLoopNorItsNewestLoan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transaction, step, steps = 100 * time.Millisecond, 20 * time.Millisecond, 100
		first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
		ends := map[netip.Addr]*atomic.Int64{first: {}, second: {}}
		b := newBorrower(func(ip netip.Addr, until clock.Boot) error {
			time.Sleep(transaction)
			ends[ip].Store(int64(until))
			return nil
		})
		go b.run(t.Context(), slog.Default())
		lend := func(until clock.Boot) {
			nettest.Must(t, b.borrow(first, until))
			nettest.Must(t, b.borrow(second, until))
		}
		if lend(1); ends[second].Load() != 1 {
			t.Fatal("a loan began before the kernel had its end")
		}
		began := time.Now()
		for until := clock.Boot(2); until <= steps; until++ {
			lend(until)
			time.Sleep(step)
		}
		if behind := time.Since(began) - steps*step; behind > 0 {
			t.Errorf("the loop fell %v behind", behind)
		}
		if time.Sleep(4 * transaction); ends[first].Load() != steps || ends[second].Load() != steps {
			t.Errorf("the kernel has only come to steps %d and %d", ends[first].Load(), ends[second].Load())
		}

		lend(steps + 1)
		b.end(second)
		if time.Sleep(4 * transaction); ends[second].Load() != steps {
			t.Error("an address was limited after its loan had ended")
		}
	})
}
