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
	// replicaID has the first backup, or none. It is all that c33e5c9 reads and writes.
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

// keepers returns whom an heir may ask. A holder that lists none went on without a fenced backup before it told the store.
func (r roster) keepers(view *cluster.View) []keeper {
	if len(r.Keepers) == 0 && view.Live(r.Backup) {
		return []keeper{{r.Backup, view.Servers[r.Backup].Endpoint, r.Serial}}
	}
	return r.Keepers
}

// record replaces the store's entry, and reports false if the address is no longer this server's. An earlier holder's
// roster never replaces this tenure's own.
//
// It first shows that the server hears the store and has its lease: one that is about to be replaced would
// spoil the marks that its heir needs. Until then it could send nothing to a phone anyway.
func (t *Tenure) record(ctx context.Context, next roster) bool {
	t.recording.Lock()
	defer t.recording.Unlock()
	held, cfg := t.address, t.service.cfg
	if next.Epoch == held.Epoch {
		t.superseded = true
	} else if t.superseded {
		return true
	}
	for {
		stored, rev := read[cluster.Address](ctx, cfg.Store, held.Key())
		// An heir that a fence names holds the address before the store shows that, or even the last heir.
		inherited := held.From != 0 && rev != 0 && stored.Epoch < held.Epoch
		if !inherited && (stored.Holder != held.Holder || stored.Epoch != held.Epoch) {
			return false
		}
		for !cfg.Leased() && clock.Pause(ctx, leasePoll) {
			continue
		}
		result := submit(ctx, cfg.Store, store.Txn{
			If: []store.Cond{{Key: held.Key(), Rev: rev}}, Then: []store.Op{{Key: storeKey(held.IP), Value: codec.Encode(next)}},
		})
		if result.OK || result.Err != nil {
			return result.Err == nil
		}
	}
}

// read returns the zero value for a key that is missing or cannot be read.
func read[T any](ctx context.Context, session store.Session, key string) (value T, rev store.Revision) {
	result := submit(ctx, session, store.Txn{Reads: []store.Query{{Key: key}}})
	if result.Err != nil || len(result.Pages[0].Entries) == 0 {
		return value, 0
	}
	entry := result.Pages[0].Entries[0]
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
