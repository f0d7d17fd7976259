package etcd

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"stayline/internal/store"
	"stayline/internal/store/memory"
)

// Batching must not change any outcome: a batch, whose conditions are all checked first, gives what its
// transactions give one by one in the order submitted.
func TestBatchesEqualSubmissionOrder(t *testing.T) {
	key := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"})
	rapid.Check(t, func(t *rapid.T) {
		var (
			q              = newQueue()
			serial, merged memory.Core
			want, got      []bool
		)
		for i := range rapid.IntRange(1, 30).Draw(t, "count") {
			txn := store.Txn{
				If:   []store.Cond{{Key: key.Draw(t, "absent")}},
				Then: []store.Op{{Key: key.Draw(t, "written"), Value: []byte(strconv.Itoa(i)), Delete: rapid.Bool().Draw(t, "delete")}},
			}
			want, got = append(want, serial.Apply(txn).OK), append(got, false)
			if err := q.push(submission{txn, func(result store.Result) { got[i] = result.OK }}); err != nil {
				t.Fatal(err)
			}
		}
		for batch := q.take(1); len(batch) > 0; batch = q.take(1) {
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
	if batch := q.take(1); len(batch) != 1 || !batch[0].txn.Urgent {
		t.Fatalf("the first batch has %d transactions", len(batch))
	}
}

func TestAStreamOfUrgentWorkDoesNotStarveTheRest(t *testing.T) {
	q := newQueue()
	push := func(key string, urgent bool) {
		if err := q.push(submission{txn: store.Txn{Then: []store.Op{{Key: key}}, Urgent: urgent}}); err != nil {
			t.Fatal(err)
		}
	}
	push("claimed", false) // It must not share a batch with the claim.
	for i := range 3 * riderOps {
		push(strconv.Itoa(i), false)
	}
	for _, want := range []int{1, 1 + riderOps, 1 + riderOps} {
		push("claimed", true)
		if batch := q.take(1); len(batch) != want || !batch[0].txn.Urgent {
			t.Fatalf("a batch has %d transactions, not %d", len(batch), want)
		}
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
		if ops := servers * len(q.take(servers)); ops > clusterOps || ops < 3*usualBatchOps {
			t.Errorf("%d busy servers have %d operations in the log", servers, ops)
		}
	}
}
