package marks

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnUnhurriedMarkGoesWithTheNextOrAfterAWhile(t *testing.T) {
	for name, follow := range map[string]func(*Tenure){
		"another mark": func(tenure *Tenure) { tenure.Put(Mark{Connection: 3}) },
		"Hurry":        (*Tenure).Hurry,
		"nothing":      func(*Tenure) { time.Sleep(gatherTime / 2) },
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &link{ctx: t.Context(), unsent: make(chan struct{}, 1), unconfirmed: make(chan struct{}, 1)}
			tenure := &Tenure{marks: table{}, links: []*link{l}, entered: true}
			for range 2 {
				first := tenure.PutUnhurried(Mark{Connection: 1})
				time.Sleep(gatherTime / 2)
				tenure.PutUnhurried(Mark{Connection: 2})
				if tenure.release(); len(l.unsent) > 0 {
					t.Fatal("it left at once")
				}
				follow(tenure)
				if synctest.Wait(); len(l.unsent) == 0 || len(l.unconfirmed) == 0 {
					t.Fatalf("after %s it has not left", name)
				}
				select {
				case <-first:
					t.Fatal("no backup has confirmed it")
				default:
				}
				_, _ = <-l.unsent, <-l.unconfirmed
				if batches := l.take(); len(batches) != 1 || len(batches[0].Marks) < 2 {
					t.Fatalf("after %s it left as %+v", name, batches)
				}
			}
		})
	}
}
