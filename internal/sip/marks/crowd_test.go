package marks

import (
	"testing"
	"testing/synctest"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/cluster"
)

func TestBackupsAreTriedOneAtATimeOnceManyHaveFailed(t *testing.T) {
	w := newWorld(t, 4, patience)
	for failed, want := range map[int]int{manyRests: backups, manyRests + 1: 1} {
		a := newAppointer(w.tenure)
		a.entered = true
		for inc := range ident.Incarnation(failed) {
			a.rests[100+inc] = rest{until: time.Now().Add(time.Hour)}
		}
		if a.review(w.tenure.service.shelf.ctx, &w.view); len(a.next) != want {
			t.Errorf("%d are tried after %d failures, want %d", len(a.next), failed, want)
		}
		for _, l := range a.next {
			l.fail(errDismissed)
		}
	}
}

func TestWorkingBackupsAreKeptWhileALargeClusterStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := &cluster.View{Servers: map[ident.Incarnation]cluster.Server{}}
		a := &appointer{}
		for inc := range ident.Incarnation(2 * manyServers) {
			if view.Servers[inc] = (cluster.Server{Standing: cluster.Steady}); inc < backups {
				a.named = append(a.named, &link{id: replicaID{Backup: inc}})
			}
			a.noteArrivals(view)
			if time.Sleep(time.Second); a.awaitsArrivals(view) != (inc >= manyServers) {
				t.Errorf("with %d servers it waits: %t", inc+1, inc < manyServers)
			}
		}
		if view.Servers[0] = (cluster.Server{Draining: true}); a.awaitsArrivals(view) {
			t.Error("a draining backup is kept")
		}
		view.Servers[0] = view.Servers[1]
		if time.Sleep(arrivalTime); a.awaitsArrivals(view) {
			t.Error("it still waits")
		}
	})
}
