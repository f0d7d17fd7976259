package provision

import (
	"context"
	"testing"
	"time"

	"stayline/internal/provision/directory"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

// The first node is cut off before one of its writes. Meanwhile another decides the request, and a later change follows.
func TestACopyThatWasGivenUpNeverUndoesALaterChange(t *testing.T) {
	const size = 15000
	gone := directory.Ref{Kind: directory.KindPhone, Tenant: "a", Name: "10000"}
	for cutAt := 1; ; cutAt++ {
		client := memory.New()
		change, options, other := phones("a", size, "x"), Options{Request: "import"}, follow(t, client, nil)
		writes := 0
		first := follow(t, meddler{client, oneByOne(func(ctx context.Context, txn store.Txn) (store.Result, error) {
			if writes++; writes == cutAt {
				if outcome, err := other.Apply(ctx, change, options); err != nil || outcome.Diff.Added != size+1 {
					t.Errorf("the second copy: %+v, %v", outcome.Diff.Added, err)
				}
				apply(t, other, directory.Change{Delete: []directory.Ref{gone}})
			}
			return client.Do(ctx, txn)
		})}, nil)
		if _, err := first.Apply(t.Context(), change, options); err != nil {
			t.Fatal(err)
		}
		if writes < cutAt {
			return
		}
		if got := count(follow(t, client, nil).Current(), "a"); got != size-1 {
			t.Errorf("cut off before write %d: %d phones", cutAt, got)
		}
	}
}

func TestARequestThatChangedNothingStaysDecided(t *testing.T) {
	p := follow(t, memory.New(), nil)
	apply(t, p, phones("a", 1, "old"))
	number := directory.Change{Numbers: []directory.NumberRow{{Tenant: "b", Number: "+12025550100", Destination: "10000"}}}
	copies := func() (same, refused error) {
		_, same = p.Apply(t.Context(), phones("a", 1, "old"), Options{Request: "same"})
		_, refused = p.Apply(t.Context(), number, Options{Request: "refused"})
		return same, refused
	}
	_, _ = copies()
	apply(t, p, phones("a", 1, "new"))
	later := apply(t, p, phones("b", 1, "x"))
	if same, refused := copies(); same != nil || refused == nil || p.Version() != later.Version {
		t.Errorf("late copies gave %v and %v, and version %d after %d", same, refused, p.Version(), later.Version)
	}
}

func TestReceiptsGoAfterADay(t *testing.T) {
	written := RequestID("r").deciding(store.Txn{}, receipt{}).Then
	expiries := []store.Entry{{Key: written[1].Key}}
	if deletes := expired(expiries, time.Now().Add(receiptLife-time.Minute)); len(deletes) != 0 {
		t.Errorf("too early: %v", deletes)
	}
	if deletes := expired(expiries, time.Now().Add(receiptLife+time.Minute)); len(deletes) != 2 || deletes[0].Key != written[0].Key {
		t.Errorf("after a day: %v", deletes)
	}
}
