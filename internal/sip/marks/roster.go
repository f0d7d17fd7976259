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

func departureKey(ip netip.Addr) string { return "marks/" + ip.String() + "/departure" }

// Depart returns what goes with each write by which a live server gives an address up, or retires it. No write of the
// roster that it has submitted applies afterwards. A fence does the same for every other way in which an address leaves.
func Depart(address cluster.Address) []store.Op {
	return []store.Op{{Key: departureKey(address.IP), Value: codec.Encode(address.Epoch)}}
}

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

// check has a transaction read the roster too, and finds the condition under which the tenure may replace that. It is
// called with recording held.
func (t *Tenure) check(ctx context.Context, txn store.Txn) (named roster, applied bool) {
	held := t.address
	txn.Reads = []store.Query{{Key: held.Key()}, {Key: storeKey(held.IP)}, {Key: departureKey(held.IP)}}
	result := submit(ctx, t.service.cfg.Store, txn)
	if t.stillHeld = (store.Cond{}); result.Err != nil {
		return named, false
	}
	// An heir that a fence names holds the address before the store shows that, or even the last holder.
	switch stored, rev := decode[cluster.Address](result.Pages[0]); {
	case rev == 0 || (held.From == 0 || stored.Epoch >= held.Epoch) && (stored.Holder != held.Holder || stored.Epoch != held.Epoch):
	default: // The address's own revision would fail a write that follows the heir's first of the address.
		_, departed := decode[ident.Epoch](result.Pages[2])
		t.stillHeld = store.Cond{Key: departureKey(held.IP), Rev: departed}
	}
	named, _ = decode[roster](result.Pages[1])
	return named, result.OK
}

// doubtStore has the next write show first that the server hears the store. One that hears nothing is about to be
// replaced, and would spoil the marks that its heir needs.
func (t *Tenure) doubtStore() {
	t.recording.Lock()
	defer t.recording.Unlock()
	t.stillHeld = store.Cond{}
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
	if t.stillHeld.Key == "" {
		t.check(ctx, store.Txn{})
	}
	for t.stillHeld.Key != "" {
		seen := t.service.view().Addresses[held.IP]
		if t.stillHeld.Key == held.Key() && seen.Holder == held.Holder && seen.Epoch == held.Epoch && seen.From == 0 {
			t.stillHeld.Rev = max(t.stillHeld.Rev, seen.Rev)
		}
		for !cfg.Leased() && clock.Pause(ctx, leasePoll) {
			continue
		}
		write := store.Txn{If: []store.Cond{t.stillHeld}, Then: []store.Op{{Key: storeKey(held.IP), Value: codec.Encode(next)}}}
		if t.stillHeld.Key != held.Key() { // A read of the address would make it wait for a write of that.
			return submit(ctx, cfg.Store, write).OK
		}
		if _, applied := t.check(ctx, write); applied {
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
