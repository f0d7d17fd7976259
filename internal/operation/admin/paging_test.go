package admin

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/operation/admin/api"
	"stayline/internal/store/replica"
)

type distantLedger struct{ replica.Log }

func (d distantLedger) Read(ctx context.Context, query []byte, urgent bool, done func([]byte, error)) {
	time.Sleep(900 * time.Millisecond)
	d.Log.Read(ctx, query, urgent, done)
}

func TestListsOfManyReadsFromADistantLedgerComeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := ledgertest.New()
		s, session := &callsAPI{Ledger: distantLedger{log}}, log.Session(t.Context(), 1)
		var got, want []ident.CallID
		for i := range 30_000 {
			call := ledger.CallOf(cluster.Owned{ID: ident.CallID(fmt.Sprint(i)), Summary: cluster.CallSummary{Answered: i%7000 == 9}})
			if must(ledgertest.Submit(session, &ledger.Save{Writes: []ledger.Write{{Call: call}}})); i%7000 == 9 {
				want = append(want, call.ID)
			}
		}
		for cursor, more := "", true; more; more = cursor != "" {
			began := time.Now()
			page := must(s.scanCalls(t.Context(), &callsInput{Paging: Paging{cursor, 2}}, func(owned cluster.Owned) (api.Call, bool) {
				return api.Call{ID: owned.ID}, owned.Summary.Answered
			}))
			if took := time.Since(began); took > requestTimeout/2 {
				t.Fatalf("a page took %v", took)
			}
			for _, call := range page.Items {
				got = append(got, call.ID)
			}
			cursor = page.Next
		}
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("got %v, not %v", got, want)
		}
	})
}
