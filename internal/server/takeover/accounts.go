package takeover

import (
	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/server/part"
	"stayline/internal/store"
)

// keptAccounts bounds the accounts of past takeovers, and those of outages, in the store.
const keptAccounts = 1000

// Accounts carries out the effects Record and Remove in the store.
type Accounts struct{ Root *part.Root }

// Record stores a survivor's account of a takeover.
func (a Accounts) Record(account cluster.Takeover) {
	a.Root.Submit(store.Txn{Then: []store.Op{{Key: account.Key(), Value: codec.Encode(account)}}}, func(store.Result) {})
}

// RecordOutage stores a server's account of its own outage, in place of the oldest.
func (a Accounts) RecordOutage(outage cluster.Outage) {
	a.Root.Submit(store.Txn{
		Then:  []store.Op{{Key: outage.Key(), Value: codec.Encode(outage)}},
		Reads: []store.Query{{Key: cluster.OutagePrefix, Prefix: true, CountOnly: true}},
	}, func(result store.Result) {
		if result.OK && result.Pages[0].Count > keptAccounts {
			a.prune(cluster.OutagePrefix, result.Pages[0].Count-keptAccounts)
		}
	})
}

// Remove takes a lost server out of the view, and the oldest accounts out of the store.
func (a Accounts) Remove(server cluster.Server) {
	a.Root.Submit(store.Txn{
		If:    []store.Cond{{Key: server.Key(), Rev: server.Rev}},
		Then:  []store.Op{{Key: server.Key(), Delete: true}, {Key: cluster.StandbysKey(server.Incarnation), Delete: true}},
		Reads: []store.Query{{Key: cluster.TakeoverPrefix, Prefix: true, CountOnly: true}},
	}, func(result store.Result) {
		if result.OK && result.Pages[0].Count > keptAccounts {
			a.prune(cluster.TakeoverPrefix, result.Pages[0].Count-keptAccounts)
		}
	})
}

func (a Accounts) prune(prefix string, excess int) {
	a.Root.Submit(store.Txn{Reads: []store.Query{{Key: prefix, Prefix: true, Limit: excess}}}, func(result store.Result) {
		var txn store.Txn
		for _, page := range result.Pages {
			for _, entry := range page.Entries {
				txn.Then = append(txn.Then, store.Op{Key: entry.Key, Delete: true})
			}
		}
		a.Root.Submit(txn, func(store.Result) {})
	})
}
