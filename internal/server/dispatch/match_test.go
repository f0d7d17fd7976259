package dispatch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/base/nettest"
	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

const now = 1000

var acme = notes.Tenant{Name: "acme"}

// centre is a tenant's queues in a real ledger. Its agents are outside numbers, which need no registration.
type centre struct {
	testing.TB
	log     *ledgertest.Log
	session *ledger.Session
	roster  *roster
	queues  []string
	clock   int   // When the next caller joins.
	later   int64 // How long after now it is surveyed.
}

func agent(n int) string { return fmt.Sprintf("+1202555%04d", n) }

func agents(from, to int) (all []directory.Destination) {
	for n := from; n < to; n++ {
		all = append(all, directory.Destination(agent(n)))
	}
	return all
}

func newCentre(tb testing.TB, queues ...directory.Queue) *centre {
	c := &centre{TB: tb, log: ledgertest.New()}
	for i := range queues {
		queues[i].Extension = fmt.Sprint(600 + i)
		c.queues = append(c.queues, queues[i].Extension)
	}
	dir, err := directory.Build(directory.File{
		Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.test", Queues: queues}},
		Trunks:  []directory.Trunk{{Name: "out", Host: "192.0.2.1"}}, Routes: []directory.Route{{Prefix: "+1", Trunks: []string{"out"}}},
	})
	nettest.Must(tb, err)
	c.session, c.roster = c.log.Session(tb.Context(), 1), newRoster(dir, "acme")
	return c
}

func (c *centre) commit(call ledger.Call, txn notes.Txn) notes.Result {
	txn.Number = 1
	done, err := ledgertest.Submit(c.session, &ledger.Commit{Save: ledger.Save{Writes: []ledger.Write{{Call: call}}}, Txns: []notes.Txn{txn}})
	nettest.Must(c, err)
	return done.Results[0]
}

func (c *centre) join(caller, line string, rank queue.Rank) queue.Ticket {
	return queue.Ticket(c.commit(ledger.Call{ID: ident.CallID(caller)}, notes.Txn{Hold: []string{acme.Line(line) + string(rank) + notes.Turn + fmt.Sprint("@", c.clock)}}).Held)
}

func (c *centre) rest(n int, r notes.Rest) {
	c.commit(ledger.Call{ID: ident.CallID("rest" + agent(n))}, notes.Txn{Put: []notes.Note{{Key: notes.RestKey(acme.Agent(agent(n))), Value: r.Value()}}})
}

func (c *centre) occupy(n int) {
	c.commit(ledger.Call{ID: ident.CallID("talk" + agent(n)), Uses: []string{acme.Agent(agent(n))}}, notes.Txn{})
}

func (c *centre) matches() []match {
	survey := &ledger.Survey{Tenant: acme, Now: now + c.later, Depth: depth}
	c.roster.list(c.queues, survey)
	return c.roster.match(new(ledger.Inspect(c.log.State, survey)), survey.Now)
}

// expect wants each caller with the last digits of its agents.
func (c *centre) expect(want string) {
	c.Helper()
	var got []string
	for _, m := range c.matches() {
		got = append(got, string(m.note.Value))
		for _, a := range m.Agents {
			got = append(got, a.Name[len(a.Name)-1:])
		}
	}
	if strings.Join(got, " ") != want {
		c.Errorf("got %q, want %q", got, want)
	}
}

func TestEachStrategyChoosesAmongTheFreeAgents(t *testing.T) {
	for strategy, want := range map[directory.Strategy]string{directory.LongestIdle: "zed 4 amy 2", directory.InOrder: "zed 3 amy 2", directory.RingAll: "zed 4 2 3"} {
		c := newCentre(t, directory.Queue{Strategy: strategy, Agents: agents(0, 5)})
		first := c.join("zed", "600", queue.Ordinary)
		c.clock = 25
		c.join("amy", "600", queue.Ordinary)
		c.occupy(0)
		c.rest(1, notes.Rest{Since: 1, Until: now + 1})
		c.rest(2, notes.Rest{Since: 20, Until: now, Missed: first.Turn()})
		c.rest(3, notes.Rest{Since: 30})
		c.rest(4, notes.Rest{Since: 10})
		c.expect(want)
	}
}

func TestSharedAgentsGoByPriorityThenRankThenArrival(t *testing.T) {
	shared := agents(0, 4)
	c := newCentre(t, directory.Queue{Agents: shared}, directory.Queue{Agents: shared}, directory.Queue{Agents: shared, Priority: 1})
	rung := c.join("rung", "600", queue.Ordinary)
	c.commit(ledger.Call{ID: "offer"}, notes.Txn{Hold: []string{notes.Offering(string(rung))}})
	c.join("early", "601", queue.Ordinary)
	c.join("late", "600", queue.Ordinary)
	c.join("last", "601", queue.Ordinary)
	c.join("preferred", "600", queue.Preferred)
	c.join("urgent", "602", queue.Ordinary)
	c.expect("urgent 0 preferred 1 early 2 late 3")
}

func TestCallersBeyondASurveyAreNotOvertaken(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, depth+5)}, directory.Queue{Agents: agents(0, depth+5)})
	for n := range depth + 5 {
		c.join(fmt.Sprint(n), "600", queue.Ordinary)
	}
	c.join("late", "601", queue.Ordinary)
	if got := len(c.matches()); got != depth {
		t.Errorf("%d callers are matched, where the survey has the first %d", got, depth)
	}
}

func TestAnAgentThatIsHeldOrBusyCannotBeTaken(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 3)})
	c.occupy(0)
	take := func(call ident.CallID, all ...int) bool {
		var txn notes.Txn
		for _, n := range all {
			txn.If = append(txn.If, notes.Condition{Key: acme.Agent(agent(n)), Test: notes.Takes})
		}
		return c.commit(ledger.Call{ID: call}, txn).Done
	}
	if got := fmt.Sprint(take("a", 1, 0), take("b", 1), take("c", 2, 1), take("d", 2)); got != "false true false true" {
		t.Error(got)
	}
}

// BenchmarkOffer finds the caller for the one free agent of 3,000, in 200 queues that all have callers.
func BenchmarkOffer(b *testing.B) {
	for _, line := range []int{25, 2500, 25_000} {
		b.Run(fmt.Sprint("line=", line), func(b *testing.B) {
			queues := []directory.Queue{{Agents: agents(0, 1010)}}
			for from := 1010; from < 3000; from += 10 {
				queues = append(queues, directory.Queue{Agents: agents(from-5, from+10)})
			}
			c := newCentre(b, queues...)
			for n := range 2999 {
				c.occupy(n + 1)
			}
			for n := range line {
				c.join(fmt.Sprint(n), "600", queue.Ordinary)
			}
			for _, other := range c.queues {
				c.join("for"+other, other, queue.Ordinary)
			}
			for b.Loop() {
				if len(c.matches()) != 1 {
					b.Fatal("the free agent has no caller")
				}
			}
		})
	}
}

func TestAnAgentInOrderGoesLastAfterMissingAnEarlierCaller(t *testing.T) {
	c := newCentre(t, directory.Queue{Strategy: directory.InOrder, Agents: agents(0, 2)})
	c.join("later", "600", queue.Ordinary)
	c.rest(0, notes.Rest{Since: 20, Missed: "0"})
	c.expect("later 1")
}

func TestCallersWhomAnAgentCannotTakeDoNotHoldItsLineUp(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 2)})
	var rest notes.Rest
	for n := range 5 {
		rest, _ = rest.Refusing(c.join(fmt.Sprint("hidden", n), "600", queue.Ordinary).Turn(), time.UnixMilli(now))
	}
	c.join("amy", "600", queue.Ordinary)
	c.rest(0, rest)
	c.expect("hidden0 1 amy 0")
	c.occupy(1)
	c.expect("amy 0")
	c.later = notes.MissRest.Milliseconds()
	c.expect("hidden0 0")
}

func TestNoAgentIsOfferedItsOwnCallback(t *testing.T) {
	c := newCentre(t, directory.Queue{Agents: agents(0, 2)})
	request := notes.RequestMark + string(codec.Encode(queue.Request{Number: agent(0)}))
	for n := range 3 {
		ticket := fmt.Sprintf("%s%s%016d@0", acme.Line("600"), queue.Preferred, n)
		c.commit(ledger.Call{ID: ident.CallID(fmt.Sprint(n))}, notes.Txn{Put: []notes.Note{{Key: notes.HoldKey(ticket), Value: []byte(request)}}})
	}
	c.join("amy", "600", queue.Ordinary)
	c.expect(request + " 1 amy 0")
	c.occupy(1)
	c.expect("amy 0")
}

func TestACallerWhomAnAgentHasDeclinedTwiceLetsOthersGoFirst(t *testing.T) {
	for _, strategy := range []directory.Strategy{directory.LongestIdle, directory.InOrder, directory.RingAll} {
		c := newCentre(t, directory.Queue{Strategy: strategy, Agents: agents(0, 1)})
		var rest notes.Rest
		declines := func(callers ...string) {
			t.Helper()
			for _, caller := range callers {
				c.expect(caller + " 0")
				rest = rest.Declining(c.matches()[0].Ticket.Turn(), time.UnixMilli(now+c.later))
				c.commit(ledger.Call{ID: ident.CallID(fmt.Sprint(c.later))}, notes.Txn{Put: []notes.Note{{Key: notes.RestKey(acme.Agent(agent(0))), Value: rest.Value()}}})
				c.expect("")
				c.later += notes.MissRest.Milliseconds()
			}
		}
		c.join("barred", "600", queue.Ordinary)
		declines("barred", "barred", "barred")
		c.join("amy", "600", queue.Ordinary)
		c.join("zed", "600", queue.Ordinary)
		declines("amy", "amy", "zed", "zed", "barred", "amy")
	}
}
