package marks

import (
	"fmt"
	"testing"

	"stayline/internal/cluster"
	"stayline/internal/store"
)

// Each backup but the excused one is live, fenced or crashed when the holder crashes.
func TestPhonesDoNotWaitForAFencedBackupAndNoHeirGetsItsMarks(t *testing.T) {
	t.Parallel()
	const live, crashed = 0, 2
	for fates := range 9 {
		t.Run(fmt.Sprint(fates/3, fates%3), func(t *testing.T) {
			w := newWorld(t, 6, patience)
			replicas := w.awaitBackups(backups)
			w.wantConfirmed(w.put(1, "stale"))
			w.store.writable.Lock()
			replicas[2].seal()
			w.fence(replicas[2].id.Backup)
			w.wantConfirmed(w.put(1, "fresh"))
			w.crash(1)
			w.store.apply(store.Txn{Then: Depart(w.address)}) // Fails its write, as a fence does.
			w.store.writable.Unlock()
			var want []string
			for i, fate := range []int{fates / 3, fates % 3} {
				if fate == crashed {
					w.crash(replicas[i].id.Backup)
				} else if want = []string{"fresh"}; fate != live {
					w.fence(replicas[i].id.Backup)
				}
			}
			w.beginAdopting(cluster.Address{IP: serviceIP, Holder: outsider(replicas), Epoch: 2, From: 1})
			w.wantInherited(want...)

			w.end()
			w.crash(replicas[0].id.Backup, replicas[1].id.Backup)
			w.beginAdopting(cluster.Address{IP: serviceIP, Holder: outsider(replicas), Epoch: 3, From: 1})
			w.wantInherited()
		})
	}
}

func TestNeitherASecondNorTheOnlyFencedBackupIsExcused(t *testing.T) {
	t.Parallel()
	for _, named := range []int{1, backups} {
		w := newWorld(t, named+1, patience)
		replicas := w.awaitBackups(named)
		w.store.writable.Lock()
		for _, r := range replicas[max(0, named-2):] {
			r.seal()
			w.fence(r.id.Backup)
		}
		w.wantUnconfirmed(w.put(1, "fresh"))
		w.store.writable.Unlock()
	}
}
