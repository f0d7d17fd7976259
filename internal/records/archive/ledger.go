package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/records"
	"stayline/internal/store"
)

// trimmedKey holds the newest revision of any record that has left the store.
const trimmedKey = "archive/trimmed"

const pendingPage = 2048

// ledger is what the store says about records at one revision.
type ledger struct {
	rev     store.Revision
	members []cluster.Member
	forks   []store.Entry // Oldest first; never empty.
	trimmed store.Revision
	// unchanged holds while members and trimmed are as read.
	unchanged []store.Cond
	pending   store.Page
}

func (l ledger) fork() string { return l.forks[len(l.forks)-1].Key }

// readLedger reads the ledger, with the answer to a query of pending records if there is one.
func readLedger(ctx context.Context, client store.Client, pending *store.Query) (l ledger, err error) {
	reads := []store.Query{{Key: cluster.MembersKey}, {Key: trimmedKey}, {Key: store.ForkPrefix, Prefix: true}}
	if pending != nil {
		reads = append(reads, *pending)
	}
	result, err := client.Do(ctx, store.Txn{Reads: reads})
	if err != nil {
		return l, err
	}
	l.rev, l.forks, l.pending = result.Rev, result.Pages[2].Entries, result.Pages[len(reads)-1]
	if len(l.forks) == 0 {
		return l, errFounding
	}
	slices.SortFunc(l.forks, func(a, b store.Entry) int { return cmp.Compare(a.Rev, b.Rev) })
	members, membersRev, err := value[cluster.Members](result.Pages[0])
	if err != nil {
		return l, err
	}
	trimmed, trimmedRev, err := value[store.Revision](result.Pages[1])
	l.members, l.trimmed = members.List, trimmed
	l.unchanged = []store.Cond{{Key: cluster.MembersKey, Rev: membersRev}, {Key: trimmedKey, Rev: trimmedRev}}
	return l, err
}

var errFounding = errors.New("the store is being founded")

// value decodes the answer to a query of one key. A missing key gives the zero value and revision.
func value[T any](page store.Page) (decoded T, rev store.Revision, err error) {
	if len(page.Entries) == 0 {
		return decoded, 0, nil
	}
	decoded, err = codec.Decode[T](page.Entries[0].Value)
	return decoded, page.Entries[0].Rev, err
}

// readPending returns the ledger with the pending records up to its revision, in the store's order. Pages are
// read at later revisions than the first, so trimmed is the last page's: it covers whatever left meanwhile.
func readPending(ctx context.Context, client store.Client) (ledger, error) {
	query := store.Query{Key: records.PendingPrefix, Prefix: true, Limit: pendingPage}
	l, err := readLedger(ctx, client, &query)
	first, entries := l.rev, l.pending.Entries
	for err == nil && l.pending.More {
		query.After = entries[len(entries)-1].Key
		l, err = readLedger(ctx, client, &query)
		entries = append(entries, l.pending.Entries...)
	}
	entries = slices.DeleteFunc(entries, func(e store.Entry) bool { return e.Rev > first })
	slices.SortStableFunc(entries, func(a, b store.Entry) int { return cmp.Compare(a.Rev, b.Rev) })
	l.rev, l.pending.Entries = first, entries
	return l, err
}
