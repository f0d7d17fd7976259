package provision

import (
	"context"
	"fmt"
	"path"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/provision/directory"
	"stayline/internal/store"
)

const (
	receiptPrefix = "provision/receipt/"
	// The keys under expiryPrefix list the receipts in order of age.
	expiryPrefix = "provision/expiry/"
	receiptLife  = 24 * time.Hour
	// expiriesPerSweep is more than a change adds, so that the sweeps catch up.
	expiriesPerSweep = 16
)

// RequestID is the same for all copies of one request, whichever nodes they reach. The first copy that is decided
// leaves a receipt, and no other is carried out after that.
type RequestID string

// receipt is how a request was decided. It names nothing that is provisioned, and so needs no seal.
type receipt struct {
	Version Version `cbor:"1,keyasint"`
	Added   int     `cbor:"2,keyasint,omitempty"`
	Updated int     `cbor:"3,keyasint,omitempty"`
	Deleted int     `cbor:"4,keyasint,omitempty"`
	Refused bool    `cbor:"5,keyasint,omitempty"`
}

func receiptFor(o Outcome, refusal error) receipt {
	return receipt{o.Version, o.Diff.Added, o.Diff.Updated, o.Diff.Deleted, refusal != nil}
}

func (r receipt) outcome() Outcome {
	return Outcome{r.Version, directory.Diff{Added: r.Added, Updated: r.Updated, Deleted: r.Deleted, Items: []directory.Difference{}}}
}

var errRefusedBefore = directory.Problems{{Message: "an earlier copy of this request was refused; send it again as a new one"}}

// deciding makes a transaction leave the request's receipt, on condition that it has none.
func (id RequestID) deciding(txn store.Txn, r receipt) store.Txn {
	if id != "" {
		txn.If = append(txn.If, store.Cond{Key: receiptPrefix + string(id)})
		txn.Then = append(txn.Then, store.Op{Key: receiptPrefix + string(id), Value: codec.Encode(r)},
			store.Op{Key: expiryKey(clock.Now().Add(receiptLife)) + string(id), Value: codec.Encode(true)})
	}
	return txn
}

// Once commits a transaction outside the provisioning, unless a copy of the request has been carried out.
func (p *Provisioning) Once(ctx context.Context, id RequestID, txn store.Txn) (store.Result, error) {
	if err := p.sweep(ctx); err != nil {
		return store.Result{}, err
	}
	return p.config.Store.Do(ctx, id.deciding(txn, receipt{}))
}

func expiryKey(at time.Time) string { return fmt.Sprintf("%s%016x/", expiryPrefix, at.Unix()) }

// receiptOf returns nil for a request that is not decided.
func (p *Provisioning) receiptOf(ctx context.Context, id RequestID) (*receipt, error) {
	if id == "" {
		return nil, nil
	}
	result, err := p.config.Store.Do(ctx, store.Txn{Reads: []store.Query{{Key: receiptPrefix + string(id)}}})
	if err != nil || len(result.Pages[0].Entries) == 0 {
		return nil, err
	}
	r, err := codec.Decode[receipt](result.Pages[0].Entries[0].Value)
	return &r, err
}

// expired returns the deletions of those receipts whose time is over.
func expired(expiries []store.Entry, now time.Time) (deletes []store.Op) {
	for _, entry := range expiries {
		if entry.Key < expiryKey(now) {
			deletes = append(deletes, store.Op{Key: receiptPrefix + path.Base(entry.Key), Delete: true}, store.Op{Key: entry.Key, Delete: true})
		}
	}
	return deletes
}
