package member_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"stayline/internal/base/ident"
	"stayline/internal/store"
	"stayline/internal/store/etcd"
	"stayline/internal/store/storetest"
)

func TestMain(m *testing.M) { storetest.Main(m) }

// access reads a key, after swapping in a value if there is one and the key is still at expect.
type access struct {
	key, value string
	expect     store.Revision
}

func (a access) txn() store.Txn {
	txn := store.Txn{Reads: []store.Query{{Key: a.key}}}
	if a.value != "" {
		txn.If, txn.Then = []store.Cond{{Key: a.key, Rev: a.expect}}, []store.Op{{Key: a.key, Value: []byte(a.value)}}
	}
	return txn
}

type register struct {
	value string
	rev   store.Revision
}

func seen(result store.Result) register {
	for _, entry := range result.Pages[0].Entries {
		return register{string(entry.Value), entry.Rev}
	}
	return register{}
}

// registers has no "outcome unknown": the client promises the true one, whatever happened to its requests.
var registers = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, op := range history {
			key := op.Input.(access).key
			byKey[key] = append(byKey[key], op)
		}
		for _, part := range byKey {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return register{} },
	Step: func(state, input, output any) (bool, any) {
		before, a, result := state.(register), input.(access), output.(store.Result)
		if a.value == "" || a.expect != before.rev {
			return result.OK == (a.value == "") && seen(result) == before, before
		}
		after := register{a.value, result.Rev}
		return result.OK && seen(result) == after && after.rev > before.rev, after
	},
}

func await(s store.Session, txn store.Txn) store.Result {
	done := make(chan store.Result, 1)
	s.Submit(txn, func(result store.Result) { done <- result })
	return <-done
}

func newSession(t testing.TB, client store.Client, writer ident.Incarnation) store.Session {
	storetest.Do(t, client, storetest.Put(store.WriterKey(writer), ""))
	return client.Session(t.Context(), writer)
}

func awaitHealthy(t testing.TB, client *etcd.Client) {
	t.Helper()
	storetest.Eventually(t, "every member answers", func() bool {
		statuses := client.Status()
		return statuses[0].Leader && statuses[len(statuses)-1].Alive
	})
}

func TestLinearizableUnderKillsAndFreezes(t *testing.T) {
	t.Parallel()
	const workers, keys = 12, 6
	p := storetest.NewSite(t, 3).Processes(t)
	client := p.Client(t)
	sessions := []store.Session{newSession(t, client, 1), newSession(t, client, 2)}
	var (
		start     = time.Now()
		stop      atomic.Bool
		working   sync.WaitGroup
		histories = make([][]porcupine.Operation, workers)
		mirrored  sync.Map // Each value that the mirror reported, and how often.
	)
	go client.Mirror(t.Context(), "register/", func(_ store.Revision, changes []store.Entry) {
		for _, change := range changes {
			if _, repeated := mirrored.Swap(string(change.Value), true); repeated {
				t.Errorf("the mirror reported %s twice", change.Value)
			}
		}
	})
	storetest.Do(t, client, storetest.Put("register/ready", "ready"))
	storetest.Eventually(t, "the mirror runs", func() bool { _, ok := mirrored.Load("ready"); return ok })
	defer working.Wait()
	defer stop.Store(true)
	for w := range workers {
		working.Go(func() {
			known := map[string]store.Revision{}
			for n := 0; !stop.Load(); n++ {
				a := access{key: "register/" + strconv.Itoa(rand.N(keys))}
				if rand.N(3) > 0 {
					a.value, a.expect = fmt.Sprint(w, "-", n), known[a.key]
				}
				called := time.Since(start)
				var result store.Result
				if w%3 == 2 {
					result, _ = client.Do(t.Context(), a.txn()) // The result has the error too.
				} else {
					result = await(sessions[w%3], a.txn())
				}
				if result.Err != nil {
					t.Errorf("%+v: %v", a, result.Err)
					return
				}
				known[a.key] = seen(result).rev
				histories[w] = append(histories[w], porcupine.Operation{
					ClientId: w, Input: a, Output: result, Call: int64(called), Return: int64(time.Since(start)),
				})
				time.Sleep(time.Millisecond)
			}
		})
	}
	for round := range 12 {
		awaitHealthy(t, client)
		victim := p.Leader(t, client)
		if round >= 6 && round%2 == 0 {
			victim = victim%3 + 1
		}
		inflict(t, p, round%6, victim)
		storetest.Do(t, client, storetest.Put("round", ""))
		time.Sleep(700 * time.Millisecond) // Until the client has polled every member again.
	}
	stop.Store(true)
	working.Wait()

	var history []porcupine.Operation
	for _, ops := range histories {
		history = append(history, ops...)
	}
	if !porcupine.CheckOperations(registers, history) {
		t.Fatalf("%d operations are not linearizable", len(history))
	}
	for _, op := range history {
		if a := op.Input.(access); a.value != "" && op.Output.(store.Result).OK {
			storetest.Eventually(t, "the mirror has "+a.value, func() bool { _, ok := mirrored.Load(a.value); return ok })
		}
	}
	t.Log(len(history), "operations")
}

func inflict(t *testing.T, p *storetest.Processes, kind, victim int) {
	t.Log("fault", kind, "on node", victim)
	other := victim%3 + 1
	switch kind {
	case 0, 1: // The short freeze ends before an election, so that late copies of requests commit.
		p.Signal(victim, syscall.SIGSTOP)
		time.Sleep([]time.Duration{80 * time.Millisecond, 600 * time.Millisecond}[kind])
		p.Signal(victim, syscall.SIGCONT)
	case 2, 3:
		p.Kill(victim)
		if kind == 3 {
			p.Wipe(t, victim)
		}
		p.Launch(victim)
	case 4:
		p.Signal(victim, syscall.SIGSTOP)
		p.Signal(other, syscall.SIGSTOP)
		time.Sleep(400 * time.Millisecond)
		p.Signal(other, syscall.SIGCONT)
		p.Signal(victim, syscall.SIGCONT)
	case 5:
		for i := 1; i <= 3; i++ {
			p.Kill(i)
		}
		for i := 1; i <= 3; i++ {
			p.Launch(i)
		}
	}
}

func TestAMirrorOutlivesEachMembersFreeze(t *testing.T) {
	t.Parallel()
	p := storetest.NewSite(t, 3).Processes(t)
	client := p.Client(t)
	var latest atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go client.Mirror(ctx, "key", func(rev store.Revision, _ []store.Entry) { latest.Store(int64(rev)) })
	for i := 1; i <= 3; i++ {
		awaitHealthy(t, client)
		p.Signal(i, syscall.SIGSTOP)
		rev := storetest.Do(t, client, storetest.Put("key", "")).Rev
		storetest.Eventually(t, "the mirror has the write", func() bool { return latest.Load() >= int64(rev) })
		p.Signal(i, syscall.SIGCONT)
	}
}
