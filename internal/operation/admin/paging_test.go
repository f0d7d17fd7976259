package admin

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/operation/admin/api"
	"stayline/internal/sip/registrar"
	"stayline/internal/store"
	"stayline/internal/store/memory"
)

type distantStore struct{ store.Client }

func (d distantStore) Do(ctx context.Context, txn store.Txn) (store.Result, error) {
	time.Sleep(450 * time.Millisecond)
	return d.Client.Do(ctx, txn)
}

func TestListsOfManyReadsFromADistantStoreComeInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, view := &service{Config: Config{Store: distantStore{memory.New()}}}, &cluster.View{Addresses: map[netip.Addr]cluster.Address{}}
		var prefixes, want []string
		for i := range 100 {
			ip := netip.AddrFrom4([4]byte{192, 0, 2, byte(100 + i)})
			view.Addresses[ip], prefixes = cluster.Address{IP: ip}, append(prefixes, fmt.Sprint("bound/", ip, "/"))
			if i%30 == 9 {
				want = append(want, fmt.Sprint(i))
				binding := codec.Encode(registrar.Binding{Extension: fmt.Sprint(i)})
				must(s.Store.Do(t.Context(), store.Txn{Then: []store.Op{{Key: prefixes[i] + "acme/1/1", Value: binding}}}))
			}
		}
		for name, list := range map[string]func(cursor string) (api.Page[registrar.Binding], error){
			"by prefix": func(cursor string) (api.Page[registrar.Binding], error) {
				return scanStore(t.Context(), s, prefixes, Paging{cursor, 100}, func(b registrar.Binding) (registrar.Binding, bool) { return b, true })
			},
			"by address": func(cursor string) (page api.Page[registrar.Binding], err error) {
				page.Items, page.Next, err = s.bindingsByAddress(t.Context(), view, registrar.Filter{After: cursor, Limit: 100})
				return page, err
			},
		} {
			var got []string
			for cursor, more := "", true; more; more = cursor != "" {
				began := time.Now()
				page := must(list(cursor))
				if took := time.Since(began); took > requestTimeout/2 {
					t.Fatalf("%s: a page took %v", name, took)
				}
				for _, binding := range page.Items {
					got = append(got, binding.Extension)
				}
				cursor = page.Next
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s: got %v, not %v", name, got, want)
			}
		}
	})
}
