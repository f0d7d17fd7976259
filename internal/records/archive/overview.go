package archive

import (
	"context"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// releasedKey holds, in the root store, how far the records may leave the ledger. A trim is written here first, if the
// members are still those of whom a majority held the records, so that a change of members sees every trim that may yet apply.
const releasedKey = "archive/released"

// overview is what the root store says about the archives at one revision.
type overview struct {
	members  []cluster.Member
	released holding
	// unchanged holds while both are as read.
	unchanged []store.Cond
}

func readOverview(ctx context.Context, client store.Client) (o overview, err error) {
	result, err := client.Do(ctx, store.Txn{Reads: []store.Query{{Key: cluster.MembersKey}, {Key: releasedKey}}})
	if err != nil {
		return o, err
	}
	members, membersRev, err := value[cluster.Members](result.Pages[0])
	if err != nil {
		return o, err
	}
	released, releasedRev, err := value[holding](result.Pages[1])
	return overview{members.List, released, []store.Cond{{Key: cluster.MembersKey, Rev: membersRev}, {Key: releasedKey, Rev: releasedRev}}}, err
}

// releasedIn returns how far the records of one history may leave the ledger.
func (o overview) releasedIn(fork string) ident.Serial {
	if o.released.Fork != fork {
		return 0
	}
	return o.released.Serial
}

// value decodes the answer to a query of one key. A missing key gives the zero value and revision.
func value[T any](page store.Page) (decoded T, rev store.Revision, err error) {
	if len(page.Entries) == 0 {
		return decoded, 0, nil
	}
	decoded, err = codec.Decode[T](page.Entries[0].Value)
	return decoded, page.Entries[0].Rev, err
}
