package server

import (
	"cmp"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// keptAccounts bounds the accounts of past takeovers in the store.
const keptAccounts = 1000

func (s *Server) writeAccount(l *loss) {
	account := l.account
	if taken := account.Calls + account.Addresses; taken > 0 && taken != l.accounted {
		l.accounted = taken
		s.cfg.Log.Info("took over", "server", account.LostName, "calls", account.Calls, "addresses", account.Addresses,
			"claimed_after_ms", cmp.Or(account.ClaimedAt, account.AddressesAt).Sub(account.ReportedAt).Milliseconds())
		s.submit(store.Txn{Then: []store.Op{{Key: account.Key(), Value: codec.Encode(account)}}}, func(store.Result) {})
	}
}

func (s *Server) pruneAccounts(excess int) {
	s.submit(store.Txn{Reads: []store.Query{{Key: cluster.TakeoverPrefix, Prefix: true, Limit: excess}}}, func(result store.Result) {
		var txn store.Txn
		for _, page := range result.Pages {
			for _, entry := range page.Entries {
				txn.Then = append(txn.Then, store.Op{Key: entry.Key, Delete: true})
			}
		}
		s.submit(txn, func(store.Result) {})
	})
}
