package dispatch

import (
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/base/loop"
	"stayline/internal/call"
	"stayline/internal/call/queue"
	"stayline/internal/cluster"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/server/part"
)

func TestACallbackThatIsPutOffHoldsNobodyUp(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 1)})
	putOff := func(name string, until int64) {
		value := notes.Rest{Until: until}.Value()
		c.commit(ledger.Call{ID: ident.CallID(name + string(value))}, notes.Txn{Put: []notes.Note{{Key: notes.PutOffKey(name), Value: value}}})
	}
	first := c.join("!first", "600", queue.Ordinary)
	c.join("!second", "600", queue.Ordinary)
	c.join("!third", "600", queue.Ordinary)
	c.join("waiting", "600", queue.Ordinary)
	putOff(string(first), now+1)
	c.expect("!second 0")
	putOff(acme.Line("600"), now+1)
	c.expect("waiting 0")
	putOff(acme.Line("600"), now)
	putOff(string(first), now)
	c.expect("!first 0")
}

// surroundings is a dispatcher's clock and store.
type surroundings struct {
	loop.Loop
	Store
	now    time.Time
	putOff bool
}

func (s *surroundings) Now() time.Time     { return s.now }
func (s *surroundings) Transact(notes.Txn) { s.putOff = true }

func TestACallbackThatTheOldestServerLeavesIsPlacedOrPutOff(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 1)})
	c.join("!first", "600", queue.Ordinary)
	around, tries, sent := &surroundings{now: time.Unix(1, 0)}, 0, sentHint{}
	view := &cluster.View{Level: level.Highest, Servers: map[ident.Incarnation]cluster.Server{1: {Incarnation: 1}, 2: {Incarnation: 2}}}
	d := New(Config{
		Env: &part.Env{Self: 2, View: view, Loop: around, Rand: rand.New(rand.NewPCG(1, 1))}, Store: around,
		Place: func(ident.CallID, call.Event) bool { tries++; return false },
	})
	for sweep := range 4 {
		if sent = d.send(c.matches()[0], sent); tries != sweep || around.putOff != (sweep == 3) {
			t.Fatalf("sweep %d: it has been tried %d times, and put off is %v", sweep, tries, around.putOff)
		}
		around.now = around.now.Add(spareSweep)
	}
}
