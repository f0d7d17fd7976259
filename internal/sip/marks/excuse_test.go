package marks

import (
	"fmt"
	"testing"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/base/level"
	"stayline/internal/cluster"
	"stayline/internal/cluster/lease"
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

// The backup is not dead, and has its lease again when the heir asks.
func TestPhonesDoNotWaitForALapsedBackupThatCannotBeFencedAndNoHeirGetsItsMarks(t *testing.T) {
	t.Parallel()
	for named, want := range map[int][]string{1: nil, 2: {"fresh"}} {
		t.Run(fmt.Sprint(named), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, named+1, patience)
			lost := w.awaitBackups(named)[0]
			w.wantConfirmed(w.put(1, "stale"))
			w.view.Level = level.Five
			w.change(lost.id.Backup, func(s *cluster.Server) { s.Lease = lease.Default })
			w.store.writable.Lock()
			w.unleased.Store(uint64(lost.id.Backup))
			lost.seal()
			confirmed, since := w.put(1, "fresh"), time.Now()
			report := func() {
				w.services[1].Reported(lease.Verdict{Kind: lease.Reported, Incarnation: lost.id.Backup, Unheard: time.Since(since)})
			}
			w.services[1].Reported(lease.Verdict{Kind: lease.Reported, Incarnation: lost.id.Backup, Unheard: longLapse})
			w.wantUnconfirmed(confirmed)
			for waiting := true; waiting; report() {
				select {
				case <-confirmed:
					waiting = false
				case <-time.After(lull):
					if time.Since(since) > patience {
						t.Fatal("the mark was never confirmed")
					}
				}
			}
			w.unleased.Store(0)
			time.Sleep(2 * tidyEvery)
			w.crash(1)
			w.store.apply(store.Txn{Then: Depart(w.address)})
			w.store.writable.Unlock()
			w.beginAdopting(cluster.Address{IP: serviceIP, Holder: lost.id.Backup, Epoch: 2, From: 1})
			w.wantInherited(want...)
		})
	}
}

func TestTheOnlyBackupIsTrustedAgainAfterAnOutageOfAllLeases(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, patience)
	old := w.awaitBackup(anyServer)
	w.wantConfirmed(w.put(1, "kept"))
	w.lapsed.Store(true)
	time.Sleep(longLapse + tidyEvery)
	w.lapsed.Store(false)
	for since := time.Now(); w.awaitBackup(anyServer) == old; time.Sleep(time.Millisecond) {
		if time.Since(since) > patience {
			t.Fatal("the store still names the replica that is in doubt")
		}
	}
	w.crash(1)
	w.pass(2, 2)
	w.wantInherited("kept")
}

func TestTheOnlyBackupOfAHolderThatIsLostInAnOutageIsTrustedIfTheGrantorsVouchForIt(t *testing.T) {
	t.Parallel()
	const lapse = longLapse + tidyEvery
	for vouched, want := range map[time.Duration][]string{lapse: {"kept"}, tidyEvery / 2: nil} {
		t.Run(fmt.Sprint(vouched), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 2, patience)
			backup := w.awaitBackup(anyServer).id.Backup
			w.wantConfirmed(w.put(1, "kept"))
			w.lapsed.Store(true)
			began := clock.BootNow()
			w.crash(1)
			time.Sleep(lapse + tidyEvery)
			w.lapsed.Store(false)
			now := clock.BootNow()
			if vouched == lapse {
				vouched = now.Sub(began)
			}
			w.services[backup].Resumed(lease.Verdict{Kind: lease.Resumed, At: now, Lasted: vouched})
			w.pass(2, 2)
			w.wantInherited(want...)
		})
	}
}
