// Package queues reads queues and changes agents from outside a call, as the API does. It needs level 2.
package queues

import (
	"context"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/store/replica"
)

// Centre is one tenant's queues at one time.
type Centre struct {
	Log       replica.Log
	Directory directory.Directory
	Tenant    string
	Now       time.Time
}

func (c Centre) tenant() notes.Tenant { return notes.TenantOf(c.Directory, c.Tenant) }

// Counts are those of all the callers that a queue has ever had. Joined is the sum of the next five.
type Counts struct {
	Joined     int64 `json:"joined"`
	Answered   int64 `json:"answered"`
	Abandoned  int64 `json:"abandoned"`
	CalledBack int64 `json:"called_back"`
	Overflowed int64 `json:"overflowed"`
	Waiting    int64 `json:"waiting" doc:"With those for whom an agent rings, and those who wait to be called back."`

	AnsweredWaitMS int64 `json:"answered_wait_ms" doc:"The waits of all who were answered, added up."`
	LongestWaitMS  int64 `json:"longest_wait_ms" doc:"Of those who wait now."`
}

// Report is a queue's state.
type Report struct {
	Tenant    string `json:"tenant"`
	Extension string `json:"extension"`
	Name      string `json:"name"`
	Counts
	Agents     int `json:"agents"`
	AgentsIn   int `json:"agents_in" doc:"Those that are logged in, not paused, and can be rung."`
	AgentsFree int `json:"agents_free"`

	baseline outcomes // What Counts leave out.
}

var (
	counted = []records.Outcome{queue.Joined, records.Answered, records.CalledBack, records.Overflowed, queue.Waited}
	ranks   = []queue.Rank{queue.Preferred, queue.Ordinary}
)

// Tally asks for the Counts of some queues, all of one moment.
func Tally(t notes.Tenant, queues []directory.Queue) *ledger.Tally {
	var q ledger.Tally
	for _, one := range queues {
		for _, of := range counted {
			q.Keys = append(q.Keys, queue.CountKey(t, one.Extension, of))
		}
		for _, rank := range ranks {
			q.Spans = append(q.Spans, notes.Under(notes.HoldKey(t.Line(one.Extension)+string(rank))))
		}
	}
	return &q
}

// CountsIn reads those of a Tally's nth queue.
func CountsIn(found ledger.Tallied, n int, now time.Time) (c Counts) {
	for i, field := range []*int64{&c.Joined, &c.Answered, &c.CalledBack, &c.Overflowed, &c.AnsweredWaitMS} {
		*field = notes.Count(found.Values[n*len(counted)+i])
	}
	for i := n * len(ranks); i < (n+1)*len(ranks); i++ {
		if c.Waiting += int64(found.Counts[i]); found.Counts[i] > 0 {
			c.LongestWaitMS = max(c.LongestWaitMS, now.Sub(queue.Ticket(found.Firsts[i]).Joined()).Milliseconds())
		}
	}
	c.Abandoned = c.Joined - c.Answered - c.CalledBack - c.Overflowed - c.Waiting
	return c
}

// Reports describes some of the tenant's queues.
func (c Centre) Reports(ctx context.Context, queues []directory.Queue) ([]Report, error) {
	found, baselines, err := c.tally(ctx, queues)
	if err != nil {
		return nil, err
	}
	agents := c.roster(queues)
	if err := c.Describe(ctx, agents); err != nil {
		return nil, err
	}
	in, free := map[string]int{}, map[string]int{}
	for _, agent := range agents {
		for _, extension := range agent.Queues {
			if agent.Status == queue.In && agent.State != Unavailable {
				in[extension]++
			}
			if agent.Status == queue.In && agent.State == Idle {
				free[extension]++
			}
		}
	}
	reports := make([]Report, len(queues))
	for i, q := range queues {
		baseline, _ := codec.Decode[outcomes](baselines[i]) // The first queue at an extension has none.
		reports[i] = Report{c.Tenant, q.Extension, q.Name, CountsIn(found, i, c.Now).less(baseline), len(q.Agents), in[q.Extension], free[q.Extension], baseline}
	}
	return reports, nil
}

// Waiter is a caller in a line.
type Waiter struct {
	Position int          `json:"position"`
	Call     ident.CallID `json:"call,omitempty"`
	Callback string       `json:"callback,omitempty" doc:"The number of a caller who has hung up to be called back."`
	JoinedAt time.Time    `json:"joined_at"`
}

// Waiters lists a queue's callers in order from a key, and returns the key of the next page or "".
func (c Centre) Waiters(ctx context.Context, extension, from string, limit int) (waiters []Waiter, next string, _ error) {
	line := notes.HoldKey(c.tenant().Line(extension))
	page, err := ledger.Notebook{Log: c.Log}.Find(ctx, notes.Query{Prefix: line, From: from, Limit: limit})
	if err != nil || len(page.Notes) == 0 {
		return []Waiter{}, "", err
	}
	ahead, err := ledger.Get(ctx, c.Log, &ledger.Tally{Spans: []notes.Span{{From: line, To: page.Notes[0].Key}}})
	if err != nil {
		return nil, "", err
	}
	for i, note := range page.Notes {
		ticket, call := note.Holder()
		w := Waiter{Position: ahead.Counts[0] + i + 1, Call: call, JoinedAt: queue.Ticket(ticket).Joined()}
		if request, is := queue.ReadRequest(note); is {
			w.Call, w.Callback = "", request.Number
		}
		waiters = append(waiters, w)
	}
	return waiters, page.Next, nil
}
