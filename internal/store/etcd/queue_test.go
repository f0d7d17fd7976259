package etcd

import (
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"stayline/internal/store"
	"stayline/internal/store/memory"
)

// Batching must not change any outcome: a batch, whose conditions are all checked first, gives what its
// transactions give one by one in the order submitted, in whatever order the batches in flight apply.
func TestBatchesEqualSubmissionOrder(t *testing.T) {
	key := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"})
	rapid.Check(t, func(t *rapid.T) {
		var (
			q              = newQueue()
			serial, merged memory.Core
			want, got      []bool
		)
		submit := func() {
			i := len(got)
			txn := store.Txn{
				If:   []store.Cond{{Key: key.Draw(t, "absent")}},
				Then: []store.Op{{Key: key.Draw(t, "written"), Value: []byte(strconv.Itoa(i)), Delete: rapid.Bool().Draw(t, "delete")}},
			}
			want, got = append(want, serial.Apply(txn).OK), append(got, false)
			if err := q.push(submission{txn, func(result store.Result) { got[i] = result.OK }}); err != nil {
				t.Fatal(err)
			}
		}
		for range rapid.IntRange(1, 30).Draw(t, "count") {
			submit()
		}
		for flying := []*batch(nil); ; {
			if next := q.take(1, 3); next != nil {
				flying = append(flying, next)
			}
			if len(flying) == 0 {
				break
			}
			if rapid.Bool().Draw(t, "lingers") && len(got) < 60 {
				for range rapid.IntRange(0, 2).Draw(t, "more") {
					submit()
				}
				if next := q.take(1, 3); next != nil {
					flying = append(flying, next)
				}
			}
			first := rapid.IntRange(0, len(flying)-1).Draw(t, "first")
			batch := flying[first].taken
			q.land(flying[first])
			flying = slices.Delete(flying, first, first+1)
			var all store.Txn
			for _, s := range batch {
				result := merged.Apply(store.Txn{If: s.txn.If})
				if s.done(result); result.OK {
					all.Then = append(all.Then, s.txn.Then...)
				}
			}
			if err := merged.Apply(all).Err; err != nil {
				t.Fatal(err)
			}
		}
		same := func(a, b store.Entry) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }
		if !slices.Equal(got, want) || !slices.EqualFunc(merged.List(""), serial.List(""), same) {
			t.Fatalf("batched %v %v, serial %v %v", got, merged.List(""), want, serial.List(""))
		}
	})
}

func TestUrgentWorkPassesAFullQueue(t *testing.T) {
	q := newQueue()
	for range maxWaiting {
		if err := q.push(submission{}); err != nil {
			t.Fatal(err)
		}
	}
	if err := q.push(submission{}); !errors.Is(err, store.ErrBusy) {
		t.Fatalf("a full queue gave %v", err)
	}
	if err := q.push(submission{txn: store.Txn{Urgent: true}}); err != nil {
		t.Fatal(err)
	}
}

func TestAllServersTogetherPutLittleAheadOfAFence(t *testing.T) {
	for _, servers := range []int{3, 12, 100} {
		q := newQueue()
		for i := range 2 * usualBatchOps {
			if err := q.push(submission{txn: store.Txn{Then: []store.Op{{Key: strconv.Itoa(i)}}}}); err != nil {
				t.Fatal(err)
			}
		}
		if ops := servers * len(q.take(servers, 1).taken); ops > clusterOps || ops < 3*usualBatchOps {
			t.Errorf("%d busy servers have %d operations in the log", servers, ops)
		}
	}
}

func TestAWriteWaitsOnlyForThoseInFlightThatTouchItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit = time.Second
		q, began, took := newQueue(), time.Now(), make(chan time.Duration)
		go q.serve(t.Context(), func() int32 { return 1 }, mostOverlap, func(txns []store.Txn) []store.Result {
			time.Sleep(commit)
			return make([]store.Result, len(txns))
		})
		for _, key := range []string{"a", "a", "b"} {
			if err := q.push(submission{store.Txn{Then: []store.Op{{Key: key}}}, func(store.Result) { took <- time.Since(began) }}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		for _, want := range []time.Duration{commit, commit + overlapAfter, 2 * commit} {
			if got := <-took; got != want {
				t.Errorf("a write took %v, not %v", got, want)
			}
		}
	})
}
