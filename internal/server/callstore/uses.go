package callstore

import (
	"fmt"
	"net/url"
	"strings"

	"stayline/internal/base/ident"
	"stayline/internal/call"
	"stayline/internal/store"
)

// A use is a key under its scope's prefix that lives as long as the call needs it. Counting the keys gives
// the scope's calls in the whole cluster, whoever owns them.
func usePrefix(scope call.Scope) string { return "use/" + url.PathEscape(string(scope)) + "/" }

// legScope is used by each call that has a leg whose tag names the given call.
func legScope(id ident.CallID) call.Scope { return call.Scope("leg/" + id) }

// use is a key and, if calls are counted by it, its scope.
type use struct {
	key   string
	scope call.Scope
}

func usesOf(id ident.CallID, machine call.Machine) []use {
	var uses []use
	seen := map[call.Scope]int{}
	key := func(scope call.Scope) string {
		seen[scope]++
		return fmt.Sprintf("%s%s/%d", usePrefix(scope), id, seen[scope])
	}
	for _, scope := range machine.Uses() {
		uses = append(uses, use{key(scope), scope})
	}
	for _, absorbed := range machine.Absorbed() {
		uses = append(uses, use{key: key(legScope(absorbed))})
	}
	return uses
}

// Takers finds the calls that took a leg from the given one in a transfer.
func (s *Store) Takers(id ident.CallID, done func([]ident.CallID, error)) {
	prefix := usePrefix(legScope(id))
	s.env.Root.Submit(store.Txn{Reads: []store.Query{{Key: prefix, Prefix: true}}}, func(result store.Result) {
		var takers []ident.CallID
		for _, page := range result.Pages {
			for _, entry := range page.Entries {
				taker, _, _ := strings.Cut(strings.TrimPrefix(entry.Key, prefix), "/")
				takers = append(takers, ident.CallID(taker))
			}
		}
		done(takers, result.Err)
	})
}
