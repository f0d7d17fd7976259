package marks

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/cluster"
)

// farTrip is well over the patience of these tests' servers, so that a busy machine is not mistaken for it.
const farTrip, shortPatience = 400 * time.Millisecond, 80 * time.Millisecond

// moveAway puts a server behind a line with a round trip of farTrip. It counts the round trips that follow each other.
func (w *world) moveAway(inc ident.Incarnation) (trips *atomic.Int32) {
	near := w.view.Servers[inc].Endpoint
	far := ident.Endpoint{AddrPort: netip.AddrPortFrom(near.Addr(), near.Port()+100)}
	listener, err := net.Listen("tcp4", far.For(ident.Marks).String())
	nettest.Must(w.t, err)
	w.t.Cleanup(func() { _ = listener.Close() })
	trips = &atomic.Int32{}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp4", near.For(ident.Marks).String()); err == nil {
				go delay(client, server, trips)
				go delay(server, client, &atomic.Int32{})
			}
		}
	}()
	w.change(inc, func(s *cluster.Server) { s.Endpoint = far })
	return trips
}

func delay(from, to net.Conn, bursts *atomic.Int32) {
	line := make(chan func(), 1<<12)
	defer close(line)
	go func() {
		for deliver := range line {
			deliver()
		}
		_ = to.Close()
	}()
	for began := (time.Time{}); ; {
		data := make([]byte, 1<<16)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		now := time.Now()
		if now.Sub(began) >= farTrip {
			began = now
			bursts.Add(1)
		}
		line <- func() {
			time.Sleep(time.Until(now.Add(farTrip / 2)))
			_, _ = to.Write(data[:n])
		}
	}
}

func (w *world) named() roster {
	named, _ := read[roster](w.t.Context(), w.store, storeKey(serviceIP))
	return named
}

func (r roster) serialAt(inc ident.Incarnation) uint64 {
	for _, k := range r.Keepers {
		if k.Incarnation == inc {
			return k.Serial
		}
	}
	return 0
}

func (w *world) awaitNamed(inc ident.Incarnation) (serial uint64) {
	w.t.Helper()
	for deadline := time.Now().Add(patience); serial == 0; time.Sleep(time.Millisecond) {
		if named := w.named(); named.Epoch == w.address.Epoch {
			serial = named.serialAt(inc)
		}
		if time.Now().After(deadline) {
			w.t.Fatalf("server %d never became a backup", inc)
		}
	}
	return serial
}

func TestAFarBackupIsKeptByItsHolderAndByTheHeir(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, shortPatience)
	w.end()
	w.moveAway(3)
	w.pass(2, 2) // So that the heir has measured the way too.
	w.awaitNamed(3)
	w.end()
	w.pass(1, 3)
	serial := w.awaitNamed(3)
	w.wantConfirmed(w.put(1, "stale"))
	w.wantConfirmed(w.put(1, "kept"))
	w.crash(1)
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 2, Epoch: 4, From: 1})
	if w.wantInherited("kept"); w.named().serialAt(3) != serial {
		t.Errorf("the far backup was given up: the store names %v", w.named())
	}
}

func TestAFarBackupIsFilledInFewRoundTrips(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, shortPatience)
	w.change(3, func(s *cluster.Server) { s.Standing = cluster.Limping })
	w.end()
	w.pass(1, 2)
	w.awaitNamed(2)
	const batches = 60
	for connection := range uint64(batches * batchSize) {
		w.put(connection+1, fmt.Sprint(connection))
	}
	trips := w.moveAway(3)
	w.change(3, func(s *cluster.Server) { s.Standing = cluster.OnProbation })
	serial := w.awaitNamed(3)
	marks, _ := w.services[3].shelf.find(w.named().at(keeper{Incarnation: 3, Serial: serial})).seal()
	if len(marks) != batches*batchSize || trips.Load() > batches/4 {
		t.Errorf("it got %d marks in %d round trips", len(marks), trips.Load())
	}
}

// On slow disks a read takes as long as a write, and phones that get no answer to a keep-alive reconnect.
func TestPhonesWaitForOneRequestToTheStoreWhenABackupIsLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, patience)
	lost := w.awaitBackups(2)[0]
	before := w.store.asked.Load()
	w.crash(lost.id.Backup)
	if w.wantConfirmed(w.put(1, "fresh")); w.store.asked.Load() != before+1 {
		t.Errorf("the store got %d requests", w.store.asked.Load()-before)
	}
}

// The link is up before the last holder's marks come, so that it has nothing to be filled with.
func TestTheStoreNamesNoBackupToWhichAdoptedMarksAreStillOnTheirWay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, patience)
	w.awaitNamed(2)
	w.end()
	w.moveAway(2)
	w.beginAdopting(cluster.Address{IP: serviceIP, Holder: 1, Epoch: 2, From: 1})
	for deadline, joined := time.Now().Add(patience), false; !joined && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		w.tenure.mu.Lock()
		joined = len(w.tenure.links) > 0 && w.tenure.links[0].confirmed.Load() > 0
		w.tenure.mu.Unlock()
	}
	w.put(1, "adopted")
	w.tenure.Adopted()
	if marks, _ := w.awaitBackup(func(inc ident.Incarnation) bool { return inc == 2 }).seal(); len(marks) != 1 {
		t.Errorf("an heir would get %d marks", len(marks))
	}
}
