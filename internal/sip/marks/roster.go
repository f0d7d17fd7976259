package marks

import (
	"context"
	"net/netip"

	"stayline/internal/base/clock"
	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// roster is the store's entry for an address: the replicas that an heir may use.
type roster struct {
	// replicaID has the first backup, or none.
	replicaID
	Keepers []keeper `cbor:"6,keyasint,omitempty"`
}

// keeper is a server that has an address's marks. The holder is one too.
type keeper struct {
	Incarnation ident.Incarnation `cbor:"1,keyasint"`
	Endpoint    ident.Endpoint    `cbor:"2,keyasint"` // The view forgets it after a fence.
	Serial      uint64            `cbor:"3,keyasint,omitempty"`
}

func storeKey(ip netip.Addr) string { return "marks/" + ip.String() }

// Retire returns what goes with the deletion of a service address, so that no later heir finds its marks.
func Retire(ip netip.Addr) store.Op { return store.Op{Key: storeKey(ip), Delete: true} }

// with returns the roster of the same tenure that has these keepers.
func (r roster) with(keepers []keeper) roster {
	r.Keepers, r.Backup, r.Serial = keepers, 0, 0
	for _, k := range keepers {
		if k.Incarnation != r.Holder && r.Backup == 0 {
			r.Backup, r.Serial = k.Incarnation, k.Serial
		}
	}
	return r
}

// at names a keeper's replica. The holder's own has no Backup.
func (r roster) at(k keeper) replicaID { return r.with([]keeper{k}).replicaID }

// submit has a transaction read the address and its roster too. It notes the revision on which writes of the roster
// depend, and is called with recording held.
func (t *Tenure) submit(ctx context.Context, txn store.Txn) (named roster, applied bool) {
	held := t.address
	txn.Reads = []store.Query{{Key: held.Key()}, {Key: storeKey(held.IP)}}
	result := submit(ctx, t.service.cfg.Store, txn)
	if t.heldAt = 0; result.Err != nil {
		return named, false
	}
	// An heir that a fence names holds the address before the store shows that, or even the last holder.
	stored, rev := decode[cluster.Address](result.Pages[0])
	if held.From != 0 && stored.Epoch < held.Epoch || stored.Holder == held.Holder && stored.Epoch == held.Epoch {
		t.heldAt = rev
	}
	named, _ = decode[roster](result.Pages[1])
	return named, result.OK
}

// doubtStore has the next write show first that the server hears the store. One that hears nothing is about to be
// replaced, and would spoil the marks that its heir needs.
func (t *Tenure) doubtStore() {
	t.recording.Lock()
	defer t.recording.Unlock()
	t.heldAt = 0
}

// record replaces the store's entry, and reports false if the address is no longer this server's. An earlier holder's
// roster never replaces this tenure's own.
//
// It waits for the lease, without which the server could send nothing to a phone anyway.
func (t *Tenure) record(ctx context.Context, next roster) bool {
	t.recording.Lock()
	defer t.recording.Unlock()
	held, cfg := t.address, t.service.cfg
	if next.Epoch == held.Epoch {
		t.superseded = true
	} else if t.superseded {
		return true
	}
	if t.heldAt == 0 {
		t.submit(ctx, store.Txn{})
	}
	for t.heldAt != 0 {
		if seen := t.service.view().Addresses[held.IP]; seen.Holder == held.Holder && seen.Epoch == held.Epoch && seen.From == 0 {
			t.heldAt = max(t.heldAt, seen.Rev)
		}
		for !cfg.Leased() && clock.Pause(ctx, leasePoll) {
			continue
		}
		if _, applied := t.submit(ctx, store.Txn{
			If: []store.Cond{{Key: held.Key(), Rev: t.heldAt}}, Then: []store.Op{{Key: storeKey(held.IP), Value: codec.Encode(next)}},
		}); applied {
			return true
		}
	}
	return false
}

// decode returns the zero value for a key that is missing or cannot be read.
func decode[T any](page store.Page) (value T, rev store.Revision) {
	if len(page.Entries) == 0 {
		return value, 0
	}
	entry := page.Entries[0]
	if decoded, err := codec.Decode[T](entry.Value); err == nil {
		value = decoded
	}
	return value, entry.Rev
}

// submit gives up when ctx ends. Phones wait for each, so it is urgent.
func submit(ctx context.Context, session store.Session, txn store.Txn) store.Result {
	if ctx.Err() != nil {
		return store.Result{Err: ctx.Err()}
	}
	done := make(chan store.Result, 1)
	txn.Urgent = true
	session.Submit(txn, func(result store.Result) { done <- result })
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return store.Result{Err: ctx.Err()}
	}
}
