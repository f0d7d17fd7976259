package marks

import (
	"slices"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// awaitBackups returns the present holder's replicas once the store names so many.
func (w *world) awaitBackups(n int) (replicas []*replica) {
	w.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if named, _ := read[roster](w.t.Context(), w.store, storeKey(serviceIP)); named.Epoch == w.address.Epoch && len(named.Keepers) == n+1 {
			for _, k := range named.Keepers[1:] {
				replicas = append(replicas, w.services[k.Incarnation].shelf.find(named.at(k)))
			}
			return replicas
		}
	}
	w.t.Fatalf("the address never had %d backups", n)
	return nil
}

func (w *world) fence(inc ident.Incarnation) {
	w.change(inc, func(s *cluster.Server) { s.Fenced = true })
}

func (w *world) crash(servers ...ident.Incarnation) {
	for _, inc := range servers {
		w.services[inc].Close()
	}
	for _, inc := range servers {
		w.fence(inc)
	}
}

// cut leaves one server no way to some others, which stay live.
func (w *world) cut(from ident.Incarnation, others ...ident.Incarnation) {
	named, _ := read[roster](w.t.Context(), w.store, storeKey(serviceIP))
	for i, k := range named.Keepers {
		if slices.Contains(others, k.Incarnation) {
			named.Keepers[i].Endpoint = w.view.Servers[from].Endpoint // Which keeps no marks in another server's name.
		}
	}
	w.store.apply(store.Txn{Then: []store.Op{{Key: storeKey(serviceIP), Value: codec.Encode(named)}}})
}

// outsider returns a server that has no marks.
func outsider(replicas []*replica) (inc ident.Incarnation) {
	for inc = 2; slices.ContainsFunc(replicas, func(r *replica) bool { return r.id.Backup == inc }); inc++ {
		continue
	}
	return inc
}

func TestMarksOutliveTheirHolderAndAnyTwoOthers(t *testing.T) {
	t.Parallel()
	for spared := range backups {
		w := newWorld(t, 6, patience)
		replicas := w.awaitBackups(backups)
		w.wantConfirmed(w.put(1, "kept"))
		w.crash(1, replicas[(spared+1)%backups].id.Backup, replicas[(spared+2)%backups].id.Backup)
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: outsider(replicas), Epoch: 2, From: 1})
		w.wantInherited("kept")
	}
}

func TestAnHeirThatIsCutOffFromALiveBackupAsksAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, patience)
	replicas := w.awaitBackups(backups)
	w.wantConfirmed(w.put(1, "kept"))
	w.crash(1)
	w.cut(outsider(replicas), replicas[0].id.Backup)
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: outsider(replicas), Epoch: 2, From: 1})
	w.wantInherited("kept")
}

func TestAnHeirDoesNotWaitLongForALiveBackupThatHangs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, lull)
	hung := w.awaitBackups(2)[0]
	w.wantConfirmed(w.put(1, "kept"))
	w.crash(1)
	hung.mu.Lock()
	defer hung.mu.Unlock()
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 2 + 3 - hung.id.Backup, Epoch: 2, From: 1})
	w.wantInherited("kept")
}

func TestMarksOutliveTheFenceOfEveryServerThatHasThem(t *testing.T) {
	t.Parallel()
	for _, crashes := range []ident.Incarnation{1, 2} {
		w := newWorld(t, 3, patience)
		w.change(3, func(s *cluster.Server) { s.Standing = cluster.Limping })
		w.awaitBackup(func(inc ident.Incarnation) bool { return inc == 2 })
		w.awaitBackups(1)
		w.wantConfirmed(w.put(1, "kept"))
		w.services[1].Service.Close()
		w.services[2].Service.Close()
		w.crash(crashes)
		w.fence(1 + 2 - crashes)
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 3, Epoch: 2, From: 1})
		w.wantInherited("kept")
	}
}

// An heir sends what its marks hold. Had the next an older mark, it would use those record numbers for another text.
func TestNoHeirGetsAnOlderMarkThanTheLastOneDid(t *testing.T) {
	t.Parallel()
	for _, reachesBoth := range []bool{true, false} {
		w := newWorld(t, 5, patience)
		for _, inc := range []ident.Incarnation{4, 5} {
			w.change(inc, func(s *cluster.Server) { s.Standing = cluster.Limping })
		}
		replicas := w.awaitBackups(2)
		ahead, behind := replicas[0], replicas[1]
		w.wantConfirmed(w.put(1, "older"))
		w.store.writable.Lock()
		behind.seal()
		w.wantUnconfirmed(w.put(1, "newer"))
		for marks := []Mark(nil); len(marks) == 0 || string(marks[0].Data) != "newer"; time.Sleep(time.Millisecond) {
			ahead.mu.Lock()
			marks = ahead.marks.list()
			ahead.mu.Unlock()
		}
		w.crash(1)
		w.store.apply(store.Txn{Then: Depart(w.address)}) // Fails its write, as a fence does.
		w.store.writable.Unlock()

		if !reachesBoth {
			behind.mu.Lock()
			w.fence(behind.id.Backup)
		}
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 4, Epoch: 2, From: 1})
		if reachesBoth {
			w.wantInherited("older")
		} else {
			w.wantInherited("newer")
			behind.mu.Unlock()
		}
		w.crash(4, ahead.id.Backup)
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 5, Epoch: 3, From: 4})
		if reachesBoth {
			w.wantInherited("older")
		} else {
			w.wantInherited()
		}
	}
}

func TestAFencedBackupThatInheritsTheAddressGivesNoStaleMark(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.put(1, "stale")
	replicas := w.awaitBackups(2)
	frozen, other := replicas[0], replicas[1]
	w.store.writable.Lock()
	frozen.seal()
	confirmed := w.put(1, "fresh")
	w.fence(frozen.id.Backup)
	w.store.writable.Unlock()
	w.wantConfirmed(confirmed)
	w.crash(1, other.id.Backup)
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: frozen.id.Backup, Epoch: 2, From: 1})
	w.wantInherited()
}
