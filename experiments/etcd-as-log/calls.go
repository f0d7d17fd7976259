package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
	"stayline/internal/store"
	"stayline/internal/store/replica"
)

// tally is what was done in some time.
type tally struct {
	calls, batches, wrong int
	writes, urgent        []time.Duration
}

func ms(times []time.Duration, share float64) float64 {
	if slices.Sort(times); len(times) == 0 {
		return math.NaN()
	}
	return times[int(share*float64(len(times)-1))].Seconds() * 1000
}

func (t tally) describe(length time.Duration) string {
	if len(t.writes) == 0 {
		return "no calls"
	}
	return fmt.Sprintf("%.0f calls/s, %.0f batches/s, %d wrong, a write p50 %.2f p99 %.1f worst %.0f ms, an urgent one p50 %.0f p99 %.0f",
		float64(t.calls)/length.Seconds(), float64(t.batches)/length.Seconds(), t.wrong, ms(t.writes, 0.5), ms(t.writes, 0.99), ms(t.writes, 1),
		ms(t.urgent, 0.5), ms(t.urgent, 0.99))
}

// traffic makes calls that arrive at random: each is admitted, saved twice, and ended with its record.
type traffic struct {
	hold     time.Duration
	sessions []*ledger.Session
	loseOdd  func() // Stops the servers at odd addresses.
	halved   atomic.Bool
	waiting  atomic.Int64 // Writes.

	mu   sync.Mutex
	done tally
}

func (t *traffic) count(change func(*tally)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change(&t.done)
}

func (t *traffic) reset() (done tally) {
	t.count(func(now *tally) { done, *now = *now, tally{} })
	return done
}

type countedLog struct {
	replica.Log
	traffic *traffic
}

func (l countedLog) Propose(ctx context.Context, batch []byte, urgent bool, done func([]byte, error)) {
	l.traffic.count(func(t *tally) { t.batches++ })
	l.Log.Propose(ctx, batch, urgent, done)
}

func startCalls(ctx context.Context, logs []replica.Log, o options) *traffic {
	t, began := &traffic{hold: o.hold}, time.Now()
	if o.rate == 0 {
		return t
	}
	odd, cancel := context.WithCancel(ctx)
	t.sessions, t.loseOdd = make([]*ledger.Session, len(logs)), func() {
		t.halved.Store(true)
		cancel()
	}
	for i, log := range logs {
		t.sessions[i] = ledger.NewSession([]context.Context{ctx, odd}[i%2], ledger.SessionConfig{
			Log: countedLog{log, t}, Self: ident.Incarnation(i + 1), Run: 1, Uptime: func() time.Duration { return time.Since(began) }, OnFenced: func() {},
		})
	}
	go func() {
		for next := time.Now(); ctx.Err() == nil; next = next.Add(time.Duration(rand.ExpFloat64() * 1e9 / float64(o.rate))) {
			time.Sleep(time.Until(next))
			server := rand.N(len(logs))
			if t.halved.Load() {
				server -= server % 2
			}
			if t.waiting.Load() < int64(o.rate)*2 { // In place of admission.
				t.write(t.sessions[server], newCall(o.size), 1)
			}
		}
	}()
	go t.probe(ctx, t.sessions[0])
	// In place of the archives.
	go func() {
		for clock.Pause(ctx, 500*time.Millisecond) {
			if status, err := statusOf(ctx, logs[0]); err == nil {
				_, _ = ledger.Do(ctx, logs[0], &ledger.Trim{Fork: status.Fork(), UpTo: status.Serial})
			}
		}
	}()
	return t
}

// statusOf needs no read of etcd's log, whose one fork is known.
func statusOf(ctx context.Context, log replica.Log) (ledger.Status, error) {
	if _, isEtcd := log.(*etcdLog); isEtcd {
		return ledger.Status{Forks: []ledger.Fork{{Name: "experiment"}}, Serial: 1 << 62}, nil
	}
	return ledger.Get(ctx, log, &ledger.GetStatus{})
}

// text returns bytes that compress about as a call's value does: a third of them is new.
func text(size int) []byte {
	const common = "<sip:+15550100@pbx.example.com;transport=udp>;tag= a=rtpmap:0 PCMU/8000 c=IN IP4 192.0.2.1 branch=z9hG4bK"
	data := make([]byte, 0, size+64)
	for len(data) < size {
		from := rand.N(3) * 32
		data = strconv.AppendUint(append(data, common[from:from+32]...), rand.Uint64(), 16)
	}
	return data[:size]
}

func newCall(size int) ledger.Call {
	tenant := 0 // One tenant has 60% of the calls.
	if rand.N(10) >= 6 {
		tenant = rand.N(400)
	}
	return ledger.Call{
		ID: ident.CallID(fmt.Sprintf("%016x%08x", rand.Uint64(), rand.Uint32())), Via: netip.AddrFrom4([4]byte{192, 0, 2, byte(rand.N(24))}),
		OpenSince: time.Now(), Uses: []string{fmt.Sprint("tenant/", tenant)}, Summary: text(100), Audio: text(100), Value: text(size),
	}
}

func (t *traffic) write(session *ledger.Session, call ledger.Call, step int) {
	write, began := ledger.Write{Call: call}, time.Now()
	switch step {
	case 1:
		write.Value = call.Value[:len(call.Value)/2]
	case 4:
		write = ledger.Write{Call: ledger.Call{ID: call.ID, Serial: call.Serial}, Record: call.Value[:400], End: true}
	}
	t.waiting.Add(1)
	ledger.Submit(session, ledger.Usual, &ledger.Save{Writes: []ledger.Write{write}}, func(saved ledger.Saved, err error) {
		if t.waiting.Add(-1); errors.Is(err, store.ErrClosed) {
			return
		}
		right := err == nil && saved.Refusal == 0 && saved.Serial > call.Serial
		t.count(func(t *tally) {
			if t.writes = append(t.writes, time.Since(began)); !right {
				t.wrong++
			} else if step == 4 {
				t.calls++
			}
		})
		if call.Serial = saved.Serial; right && step < 4 {
			time.AfterFunc(t.hold/3, func() { t.write(session, call, step+1) })
		}
	})
}
