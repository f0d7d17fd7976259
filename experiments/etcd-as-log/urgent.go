package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"syscall"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/ident"
	"stayline/internal/ledger"
)

// A lost site's leases lapse, and then its servers are reported.
const lapseAfter, reportAfter = 115 * time.Millisecond, 185 * time.Millisecond

func urgently[A any](session *ledger.Session, command ledger.Command[A]) {
	done := make(chan struct{})
	ledger.Submit(session, ledger.Urgent, command, func(A, error) { close(done) })
	<-done
}

// probe times one urgent write after another.
func (t *traffic) probe(ctx context.Context, session *ledger.Session) {
	for clock.Pause(ctx, 20*time.Millisecond) {
		began := time.Now()
		urgently(session, &ledger.Alive{At: began})
		t.count(func(t *tally) { t.urgent = append(t.urgent, time.Since(began)) })
	}
}

// loseSite freezes the first and third members, and stops the servers at odd addresses. Each other server fences all of
// those, and then writes as many bytes as its claims would take.
func (t *traffic) loseSite(members processes, claims int, lag time.Duration) string {
	signal := func(signal syscall.Signal, which ...int) {
		for _, i := range which {
			_ = members[i-1].Process.Signal(signal) // A member that has ended shows in the calls.
		}
	}
	signal(syscall.SIGSTOP, 5)
	time.Sleep(lag)
	began := time.Now()
	signal(syscall.SIGSTOP, 1, 3)
	signal(syscall.SIGCONT, 5)
	t.loseOdd()
	time.Sleep(lapseAfter)
	signal(syscall.SIGUSR1, 2, 4, 5)
	time.Sleep(reportAfter - lapseAfter)
	var (
		survivors       sync.WaitGroup
		mu              sync.Mutex
		fenced, claimed []time.Duration
	)
	for i := 0; i < len(t.sessions); i += 2 {
		survivors.Go(func() {
			var fences sync.WaitGroup
			for lost := 1; lost < len(t.sessions); lost += 2 {
				fences.Go(func() { urgently(t.sessions[i], &ledger.Fence{Server: ident.Incarnation(lost + 1)}) })
			}
			fences.Wait()
			fence, call := time.Since(began), newCall(claims)
			_, _ = rand.Read(call.Value)
			urgently(t.sessions[i], &ledger.Save{Writes: []ledger.Write{{Call: call}}})
			mu.Lock()
			defer mu.Unlock()
			fenced, claimed = append(fenced, fence), append(claimed, time.Since(began))
		})
	}
	survivors.Wait()
	return fmt.Sprintf("fenced after %.0f to %.0f ms, claimed after %.0f to %.0f", ms(fenced, 0), ms(fenced, 1), ms(claimed, 0), ms(claimed, 1))
}
