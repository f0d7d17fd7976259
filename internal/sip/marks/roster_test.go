package marks

import (
	"testing"

	"stayline/internal/base/codec"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// inheritWhileWritesWait has an heir that a fence names submit its first roster, which the store then holds.
func inheritWhileWritesWait(t *testing.T) (w *world, submitted int32) {
	w = newWorld(t, 3, patience)
	w.awaitBackups(2)
	w.crash(1)
	w.store.writable.Lock()
	before := w.store.asked.Load()
	w.hold(cluster.Address{IP: serviceIP, Holder: 2, Epoch: 2, From: 1})
	for w.store.asked.Load() < before+2 { // A read and a write.
		w.wantUnconfirmed(nil)
	}
	return w, before + 2
}

func TestAnHeirsPhonesWaitForOneWrite(t *testing.T) {
	t.Parallel()
	w, submitted := inheritWhileWritesWait(t)
	w.store.apply(store.Txn{Then: []store.Op{{Key: w.address.Key(), Value: codec.Encode(w.address)}}}) // Its own, which was ahead.
	w.store.writable.Unlock()
	if w.wantConfirmed(w.put(1, "fresh")); w.store.asked.Load() != submitted {
		t.Errorf("they waited for %d more", w.store.asked.Load()-submitted)
	}
}

func TestARosterDoesNotFollowTheWriteThatGivesItsAddressAway(t *testing.T) {
	t.Parallel()
	w, _ := inheritWhileWritesWait(t)
	given := cluster.Address{IP: serviceIP, Holder: 3, Epoch: 3, Planned: true}
	w.store.apply(store.Txn{Then: append(Depart(w.address), store.Op{Key: given.Key(), Value: codec.Encode(given)})})
	w.store.writable.Unlock()
	if w.wantUnconfirmed(w.put(1, "late")); w.named().Epoch != 1 {
		t.Errorf("the store names %v", w.named())
	}
}
