package marks

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/keys"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
	"stayline/internal/store"
)

// patience bounds waits for what must happen; lull is how long a test watches for what must not.
const patience, lull = 60 * time.Second, 200 * time.Millisecond

var serviceIP = netip.MustParseAddr("192.0.2.1")

// keyValues is a store whose writes a test can hold up.
type keyValues struct {
	writable sync.Mutex
	mu       sync.Mutex
	entries  map[string]store.Entry
	rev      store.Revision
	asked    atomic.Int32
}

func (s *keyValues) Submit(txn store.Txn, done func(store.Result)) {
	s.asked.Add(1)
	go func() {
		if len(txn.Then) > 0 {
			s.writable.Lock()
			defer s.writable.Unlock()
		}
		done(s.apply(txn))
	}()
}

func (s *keyValues) apply(txn store.Txn) store.Result {
	s.mu.Lock()
	defer s.mu.Unlock()
	holds := !slices.ContainsFunc(txn.If, func(c store.Cond) bool { return s.entries[c.Key].Rev != c.Rev })
	if !holds {
		txn.Then = nil
	}
	s.rev++
	for _, op := range txn.Then {
		s.entries[op.Key] = store.Entry{Key: op.Key, Value: op.Value, Rev: s.rev}
	}
	result := store.Result{OK: holds, Pages: make([]store.Page, len(txn.Reads))}
	for i, query := range txn.Reads {
		if entry, found := s.entries[query.Key]; found {
			result.Pages[i].Entries = []store.Entry{entry}
		}
	}
	return result
}

func read[T any](ctx context.Context, session store.Session, key string) (T, store.Revision) {
	return decode[T](submit(ctx, session, store.Txn{Reads: []store.Query{{Key: key}}}).Pages[0])
}

// node is a server's process.
type node struct{ *Service }

func (n node) Close() {
	n.Service.Close()
	n.shelf.Close()
}

// world is servers 1 to n, of which the first holds the address.
type world struct {
	t        testing.TB
	store    *keyValues
	services map[ident.Incarnation]node
	view     cluster.View
	address  cluster.Address
	tenure   *Tenure
	end      context.CancelFunc
	lapsed   atomic.Bool
	// unleased is a server that alone has no lease.
	unleased atomic.Uint64
}

// newWorld's servers wait for a backup for as long as limit.
func newWorld(t testing.TB, n int, limit time.Duration) *world {
	w := &world{t: t, store: &keyValues{entries: map[string]store.Entry{}}, services: map[ident.Incarnation]node{}}
	w.view.Servers, w.view.Last = map[ident.Incarnation]cluster.Server{}, ident.Incarnation(n)
	secret, ip := keys.NewSecret(), nettest.Loopback24(t).Addr()
	for inc := ident.Incarnation(1); inc <= w.view.Last; inc++ {
		ip = ip.Next()
		self := cluster.Server{Incarnation: inc, Name: ident.NodeName(fmt.Sprint("s", inc)), Endpoint: ident.Endpoint{AddrPort: netip.AddrPortFrom(ip, 7400)}}
		secure, err := secret.TLS(string(self.Name), ip)
		nettest.Must(t, err)
		w.view.Servers[inc] = self
		shelf, err := Listen(t.Context(), self.Endpoint, secure, slog.New(slog.DiscardHandler))
		nettest.Must(t, err)
		w.services[inc] = node{shelf.Start(t.Context(), Config{
			Self: self, Store: w.store, Leased: func() bool { return !w.lapsed.Load() && w.unleased.Load() != uint64(inc) }, Patience: limit, Log: shelf.log,
		})}
		t.Cleanup(w.services[inc].Close)
	}
	w.pass(1, 1)
	return w
}

func (w *world) change(inc ident.Incarnation, edit func(*cluster.Server)) {
	server := w.view.Servers[inc]
	edit(&server)
	w.view.Servers = maps.Clone(w.view.Servers)
	w.view.Servers[inc] = server
	w.view.Addresses = map[netip.Addr]cluster.Address{serviceIP: w.address}
	for _, service := range w.services {
		service.SetView(new(w.view))
	}
}

// pass gives the address to a server, and leaves the last holder running.
func (w *world) pass(to ident.Incarnation, epoch ident.Epoch) {
	address := cluster.Address{IP: serviceIP, Holder: to, Epoch: epoch}
	w.store.apply(store.Txn{Then: append(Depart(w.address), store.Op{Key: address.Key(), Value: codec.Encode(address)})})
	w.hold(address)
}

// hold shows the address in every view, whatever the store says, and has its holder serve it.
func (w *world) hold(address cluster.Address) {
	w.beginAdopting(address)
	w.tenure.Adopted()
}

func (w *world) beginAdopting(address cluster.Address) {
	w.address = address
	w.change(address.Holder, func(*cluster.Server) {})
	ctx, end := context.WithCancel(w.t.Context())
	w.tenure, w.end = w.services[address.Holder].Hold(ctx, address), end
}

// awaitBackup returns the first replica that the store names for the present holder, once it is on a server that suits.
func (w *world) awaitBackup(suits func(ident.Incarnation) bool) *replica {
	w.t.Helper()
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if id, _ := read[replicaID](w.t.Context(), w.store, storeKey(serviceIP)); id.Epoch == w.address.Epoch && id.Backup != 0 && suits(id.Backup) {
			if r := w.services[id.Backup].shelf.find(id); r != nil {
				return r
			}
		}
	}
	w.t.Fatal("the address got no such backup")
	return nil
}

func anyServer(ident.Incarnation) bool { return true }

func other(than *replica) func(ident.Incarnation) bool {
	return func(inc ident.Incarnation) bool { return inc != than.id.Backup }
}

func (w *world) put(connection uint64, text string) <-chan struct{} {
	return w.tenure.Put(Mark{Connection: connection, Rank: int64(connection), Data: []byte(text)})
}

func (w *world) wantConfirmed(confirmed <-chan struct{}) {
	w.t.Helper()
	select {
	case <-confirmed:
	case <-time.After(patience):
		w.t.Fatal("a mark was never confirmed")
	}
}

func (w *world) wantUnconfirmed(confirmed <-chan struct{}) {
	w.t.Helper()
	select {
	case <-confirmed:
		w.t.Fatal("a mark was confirmed that an heir might not get")
	case <-time.After(lull):
	}
}

func (w *world) wantInherited(want ...string) {
	w.t.Helper()
	var got []string
	err := w.tenure.Inherit(w.t.Context(), func(mark Mark) {
		if !slices.Contains(got, string(mark.Data)) {
			got = append(got, string(mark.Data))
		}
	})
	if !slices.Equal(got, want) || errors.Is(err, ErrNoBackup) != (want == nil) {
		w.t.Fatalf("inherited %q, %v, want %q", got, err, want)
	}
}

func TestAnHeirGetsTheLatestMarksByRank(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	var want []string
	for connection := uint64(3*batchSize + 1); connection > 2; connection-- { // Some come before the backup, and some after.
		w.put(connection, "stale")
		want = append(want, fmt.Sprint(connection))
		w.put(connection, fmt.Sprint(connection))
	}
	w.awaitBackup(anyServer)
	w.put(2, "closed")
	w.tenure.Forget(2)
	w.wantConfirmed(w.put(1, "last"))
	w.end()
	w.pass(2, 2)
	w.wantInherited(append(want, "last")...)
}

func TestAHolderThatWakesGetsNothingConfirmed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.awaitBackup(anyServer)
	w.wantConfirmed(w.put(1, "before"))
	old := w.tenure
	w.pass(2, 2)
	w.wantInherited("before")
	w.wantUnconfirmed(old.Put(Mark{Connection: 1, Data: []byte("after")}))
}

func TestASlowBackupIsGivenUpOnlyOnceTheStoreSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, time.Second)
	w.put(1, "stale")
	slow := w.awaitBackup(anyServer)
	w.store.writable.Lock()
	slow.mu.Lock()
	defer slow.mu.Unlock()
	confirmed := w.put(1, "fresh")
	time.Sleep(time.Second)
	w.wantUnconfirmed(confirmed)
	w.store.writable.Unlock()
	w.wantConfirmed(confirmed)
	if id, _ := read[replicaID](t.Context(), w.store, storeKey(serviceIP)); id == slow.id {
		t.Fatal("the store still names the slow backup")
	}
}

func TestALostBackupIsReplaced(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, patience)
	w.put(1, "stale")
	w.put(2, "untouched")
	lost := w.awaitBackup(anyServer)
	w.services[lost.id.Backup].Close()
	w.wantConfirmed(w.put(1, "fresh"))
	next := w.awaitBackup(other(lost))
	w.end()
	w.pass(next.id.Backup, 2)
	w.wantInherited("untouched", "fresh")
}

func TestAHolderWithoutItsLeaseKeepsItsBackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.wantConfirmed(w.put(1, "before"))
	w.awaitBackup(anyServer)
	w.lapsed.Store(true)
	w.tenure.mu.Lock()
	for _, l := range w.tenure.links {
		l.fail(errSlow)
	}
	w.tenure.mu.Unlock()
	w.wantUnconfirmed(w.put(1, "after"))
	w.pass(2, 2)
	w.wantInherited("before")
}

func TestADrainingBackupIsReplacedWithoutAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	draining := w.awaitBackup(anyServer)
	w.put(1, "kept")
	w.store.writable.Lock()
	w.change(draining.id.Backup, func(s *cluster.Server) { s.Draining = true })
	w.wantConfirmed(w.put(2, "meanwhile"))
	if marks, _ := draining.seal(); len(marks) != 2 {
		t.Errorf("the backup that the store names has %v", marks)
	}
	w.store.writable.Unlock()
	next := w.awaitBackup(other(draining))
	w.end()
	w.pass(next.id.Backup, 2)
	w.wantInherited("meanwhile", "kept")
}

func TestMarksOutliveHoldersThatSentNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, patience)
	w.put(1, "first")
	w.put(2, "second")
	w.awaitBackup(anyServer)
	w.end()
	// The holder of epoch 2 never ran, and that of epoch 3 dies halfway through its adoption.
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 3, Epoch: 3, From: 2})
	w.wantInherited("second", "first")
	w.wantUnconfirmed(w.put(3, "second, and more"))
	w.end()
	w.hold(cluster.Address{IP: serviceIP, Holder: 4, Epoch: 4, From: 3})
	w.wantInherited("second", "first")
	w.wantConfirmed(w.put(4, "second, and something else"))
}

func TestAHolderThatCannotGetABackupKeepsTheEarlierMarksGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.put(1, "kept")
	last := w.awaitBackup(anyServer).id.Backup
	w.end()
	heir := 2 + 3 - last
	unreachable := w.view
	unreachable.Servers = maps.Clone(w.view.Servers)
	for inc, server := range unreachable.Servers {
		server.Endpoint = w.view.Servers[heir].Endpoint // Which keeps no marks in another server's name.
		unreachable.Servers[inc] = server
	}
	w.services[heir].SetView(&unreachable)
	began := time.Now()
	w.tenure = w.services[heir].Hold(t.Context(), cluster.Address{IP: serviceIP, Holder: heir, Epoch: 2, From: 1})
	w.tenure.Adopted()
	if w.wantConfirmed(w.put(1, "fresh")); time.Since(began) < longestWait {
		t.Errorf("the earlier marks were given up after %v", time.Since(began))
	}
}

func TestMarksSkipNoHolderThatHasSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.put(1, "stale")
	w.awaitBackup(anyServer)
	w.end()
	// The next holder sees no other server, and so has no backup.
	alone := cluster.View{Servers: map[ident.Incarnation]cluster.Server{2: w.view.Servers[2]}}
	w.services[2].SetView(&alone)
	address := cluster.Address{IP: serviceIP, Holder: 2, Epoch: 2, From: 1}
	w.store.writable.Lock()
	w.tenure = w.services[2].Hold(t.Context(), address)
	w.tenure.Adopted()
	confirmed := w.put(1, "fresh")
	w.wantUnconfirmed(confirmed)
	w.store.writable.Unlock()
	w.wantConfirmed(confirmed)
	w.services[2].Close()
	w.pass(3, 3)
	w.wantInherited()
}

func TestTheHomeOfAnAddressIsNotItsFirstBackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	for epoch, home := range []ident.Incarnation{2, 3} {
		w.end()
		w.hold(cluster.Address{IP: serviceIP, Holder: 1, Epoch: ident.Epoch(epoch + 2), From: 2, Home: w.view.Servers[home].Name})
		if got := w.awaitBackups(2)[0].id.Backup; got == home {
			t.Errorf("the first backup is %d, to which the address goes next", got)
		}
	}
}

func TestPhonesWaitOnlyAWhileForABackupThatNoneCanReplace(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, patience)
	w.awaitBackup(anyServer)
	began := time.Now()
	w.services[2].Close()
	w.wantConfirmed(w.put(1, "fresh"))
	if id, _ := read[replicaID](t.Context(), w.store, storeKey(serviceIP)); id.Backup != 0 || time.Since(began) < longestWait {
		t.Errorf("the mark was confirmed after %v, while the store named %v", time.Since(began), id)
	}
}

func TestALoneServerWaitsForNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, patience)
	w.wantConfirmed(w.put(1, "alone"))
}

func TestAnHeirGetsABackupBeforeTheStoreShowsItAsTheHolder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, patience)
	w.awaitBackup(anyServer)
	w.end()
	w.hold(cluster.Address{IP: serviceIP, Holder: 2, Epoch: 2, From: 1})
	lost := w.awaitBackup(anyServer)
	w.store.apply(store.Txn{Then: []store.Op{{Key: w.address.Key(), Value: codec.Encode(w.address)}}})
	w.services[lost.id.Backup].Close()
	w.wantConfirmed(w.put(1, "fresh"))
	next := w.awaitBackup(other(lost))
	w.end()
	w.pass(next.id.Backup, 3)
	w.wantInherited("fresh")
}

// An address that is retired and brought back goes through its epochs again, and as a rule gets the same backup.
func TestMarksFromBeforeAnAddressWasRetiredAreNotUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	w.change(2, func(s *cluster.Server) { s.Draining = true })
	w.change(1, func(s *cluster.Server) { s.Draining = true })
	w.end()
	w.pass(1, 7)
	third := func(inc ident.Incarnation) bool { return inc == 3 }
	w.awaitBackup(third)
	w.wantConfirmed(w.put(1, "stale"))
	w.end()
	w.store.apply(store.Txn{Then: []store.Op{Retire(serviceIP)}})
	w.pass(2, 7)
	w.awaitBackup(third)
	w.wantConfirmed(w.put(1, "fresh"))
	w.end()
	w.pass(3, 8)
	w.wantInherited("fresh")
}

func TestTheGiverKeepsTheMarksAgainstTheCrashOfAnHeirThatWasTheBackup(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		w := newWorld(t, 3, patience)
		heir := w.awaitBackup(anyServer).id.Backup
		w.wantConfirmed(w.put(1, "kept"))
		giver := w.tenure
		w.end()
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: heir, Epoch: 2})
		w.services[heir].Close()
		w.change(heir, func(s *cluster.Server) { s.Fenced = true })
		next := 2 + 3 - heir
		if returns {
			next = 1
		}
		w.beginAdopting(cluster.Address{IP: serviceIP, Holder: next, Epoch: 3, From: heir})
		w.wantInherited("kept")
		w.wantUnconfirmed(giver.Put(Mark{Connection: 1, Data: []byte("after")}))
	}
}
