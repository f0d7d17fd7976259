package member_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/store"
	"stayline/internal/store/storetest"
)

func report(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[0].Seconds()*1000, name+"-best-ms")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
}

// BenchmarkLeaderLoss freezes the leader under a light load, and times from then until an urgent write is done.
// With "reported", the write is sent 80 ms on, when the members are also told that the leader's lease is lapsing.
func BenchmarkLeaderLoss(b *testing.B) {
	for _, c := range []struct {
		members int
		how     string
	}{{3, "reported"}, {3, "unreported"}, {5, "reported"}} {
		b.Run(fmt.Sprint(c.how, "/members=", c.members), func(b *testing.B) {
			p := storetest.NewSite(b, c.members).Processes(b)
			client := p.Client(b)
			background := newSession(b, client, 1)
			go func() {
				for await(background, storetest.Put("load", "")).Err == nil {
					time.Sleep(2 * time.Millisecond)
				}
			}()
			var stalls []time.Duration
			for b.Loop() {
				time.Sleep(time.Second)
				awaitHealthy(b, client)
				leader := p.Leader(b, client)
				start := time.Now()
				p.Signal(leader, syscall.SIGSTOP)
				if c.how == "reported" {
					time.Sleep(80 * time.Millisecond)
					for i := range c.members - 1 {
						p.Signal((leader+i)%c.members+1, syscall.SIGUSR1)
					}
					client.Avoid(p.Member(leader).Name)
				}
				fence := storetest.Put("fence", "")
				fence.Urgent = true
				storetest.Do(b, client, fence)
				stalls = append(stalls, time.Since(start))
				p.Signal(leader, syscall.SIGCONT)
			}
			report(b, "write", stalls)
		})
	}
}

// BenchmarkFalseAlarm tells one follower that a healthy leader is lost, and counts how often that deposes it.
func BenchmarkFalseAlarm(b *testing.B) {
	p := storetest.NewSite(b, 3).Processes(b)
	client, deposed := p.Client(b), 0
	for b.Loop() {
		awaitHealthy(b, client)
		leader := p.Leader(b, client)
		p.Signal(leader%3+1, syscall.SIGUSR1)
		time.Sleep(1200 * time.Millisecond) // Until every client has polled again.
		if p.Leader(b, client) != leader {
			deposed++
		}
	}
	b.ReportMetric(float64(deposed), "deposed")
}

// BenchmarkMirror times a write until a mirror reports it, while a follower is frozen.
func BenchmarkMirror(b *testing.B) {
	p := storetest.NewSite(b, 3).Processes(b)
	client := p.Client(b)
	awaitHealthy(b, client)
	reported := make(chan time.Time, 1)
	go client.Mirror(b.Context(), "key", func(store.Revision, []store.Entry) { reported <- time.Now() })
	<-reported
	p.Signal(p.Leader(b, client)%3+1, syscall.SIGSTOP)
	var writes, mirrors []time.Duration
	for b.Loop() {
		time.Sleep(10 * time.Millisecond)
		start := time.Now()
		storetest.Do(b, client, storetest.Put("key", ""))
		writes = append(writes, time.Since(start))
		mirrors = append(mirrors, (<-reported).Sub(start))
	}
	report(b, "write", writes)
	report(b, "mirror", mirrors)
}

// callSave is a write as a call makes it: its small ownership record and its 2 KB value.
func callSave(owner, id int, rev store.Revision) store.Txn {
	owned := fmt.Sprintf("owned/%016x/%024x", owner, id)
	return store.Txn{
		If:   []store.Cond{{Key: owned, Rev: rev}},
		Then: []store.Op{{Key: owned, Value: make([]byte, 160)}, {Key: fmt.Sprintf("call/%024x", id), Value: make([]byte, 2048)}},
	}
}

// BenchmarkTakeover times the listing of a dead server's 700 calls by every survivor, and the claiming of all.
func BenchmarkTakeover(b *testing.B) {
	const calls = 700
	for _, survivors := range []int{1, 11} {
		b.Run(fmt.Sprint("survivors=", survivors), func(b *testing.B) {
			sessions := newSessions(b, survivors)
			var lists, claims []time.Duration
			for dead := 100; b.Loop(); dead += 2 {
				var waiting sync.WaitGroup
				done := func(store.Result) { waiting.Done() }
				waiting.Add(calls)
				for id := range calls {
					sessions[0].Submit(callSave(dead, dead*calls+id, 0), done)
				}
				waiting.Wait()
				time.Sleep(200 * time.Millisecond)

				start, listed := time.Now(), make([][]store.Entry, survivors)
				for i, session := range sessions {
					waiting.Go(func() {
						query := store.Query{Key: fmt.Sprintf("owned/%016x/", dead), Prefix: true}
						listed[i] = await(session, store.Txn{Reads: []store.Query{query}, Urgent: true}).Pages[0].Entries
					})
				}
				waiting.Wait()
				lists, start = append(lists, time.Since(start)), time.Now()
				waiting.Add(calls)
				for i, entry := range listed[0] {
					sessions[i%survivors].Submit(claim(entry, dead+1), done)
				}
				waiting.Wait()
				claims = append(claims, time.Since(start))
			}
			report(b, "list", lists)
			report(b, "claim", claims)
		})
	}
}

func claim(owned store.Entry, heir int) store.Txn {
	id := owned.Key[len(owned.Key)-24:]
	return store.Txn{
		If: []store.Cond{{Key: owned.Key, Rev: owned.Rev}},
		Then: []store.Op{
			{Key: owned.Key, Delete: true}, {Key: fmt.Sprintf("owned/%016x/%s", heir, id), Value: owned.Value},
			{Key: "head/" + id, Value: make([]byte, 8)},
		},
		Reads:  []store.Query{{Key: "call/" + id}},
		Urgent: true,
	}
}

func newSessions(b *testing.B, count int) (sessions []store.Session) {
	p := storetest.NewSite(b, 3).Processes(b)
	for i := range count {
		sessions = append(sessions, newSession(b, p.Client(b), ident.Incarnation(i+1)))
	}
	return sessions
}

// BenchmarkCalls makes the 18 operations of whole calls, in four transactions each, through 12 sessions.
func BenchmarkCalls(b *testing.B) {
	const servers, inFlight = 12, 480
	sessions := newSessions(b, servers)
	var (
		next    atomic.Int64
		working sync.WaitGroup
	)
	b.ResetTimer()
	for w := range inFlight {
		working.Go(func() {
			for id := int(next.Add(1)); id <= b.N; id = int(next.Add(1)) {
				wholeCall(b, sessions[w%servers], w%servers, id)
			}
		})
	}
	working.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}

func wholeCall(b *testing.B, session store.Session, owner, id int) {
	head, use := fmt.Sprintf("head/%024x", id), fmt.Sprintf("use/tenant/%d/%024x", id%400, id)
	var rev store.Revision
	for step := range 4 {
		txn := callSave(owner, id, rev)
		switch step {
		case 0:
			txn.If = append(txn.If, store.Cond{Key: head})
			txn.Then = append(txn.Then, store.Op{Key: head, Value: make([]byte, 8)}, store.Op{Key: use})
		case 2:
			txn.Then = append(txn.Then, store.Op{Key: fmt.Sprintf("record/%024x", id), Value: make([]byte, 400)}, store.Op{Key: use, Delete: true})
		case 3:
			txn.Then = []store.Op{{Key: txn.Then[0].Key, Delete: true}, {Key: txn.Then[1].Key, Delete: true}, {Key: head, Fleeting: true}}
		}
		result := await(session, txn)
		if rev = result.Rev; !result.OK {
			b.Errorf("call %d, step %d: %+v", id, step, result)
		}
	}
}
