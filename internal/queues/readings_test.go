package queues

import (
	"math/rand/v2"
	"testing"
	"time"

	"stayline/internal/base/nettest"
	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/ledgertest"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
)

// Callers come and go for days, with quiet spells and outages of up to two days, and two meters take turns.
func TestTheCountsOfADayBeginAtItsMidnight(t *testing.T) {
	lines := []directory.Queue{{Extension: "600", Agents: []directory.Destination{"100"}}, {Extension: "601", Agents: []directory.Destination{"100"}}}
	built, err := directory.Build(directory.File{Tenants: []directory.Tenant{{Name: "acme", Domain: "acme.example", Phones: []directory.Phone{{Extension: "100", Password: "x"}}, Queues: lines}}})
	nettest.Must(t, err)
	for seed, offset := range []time.Duration{0, -6 * time.Hour, 5*time.Hour + 45*time.Minute} {
		random, log := rand.New(rand.NewPCG(uint64(seed), 1)), ledgertest.New()
		book, meters := ledger.Notebook{Log: log}, []Meter{{Log: log}, {Log: log}}
		c := Centre{log, built, "acme", time.Unix(1.8e9, 0)}
		var midnight time.Time
		var today [2]Counts
		quiet := 0
		for range 6000 {
			if c.Now = c.Now.Add(time.Duration(random.IntN(900)) * time.Second); random.IntN(200) == 0 {
				c.Now = c.Now.Add(time.Duration(random.IntN(48)) * time.Hour)
			}
			if last := c.Now.Add(offset).Truncate(24 * time.Hour).Add(-offset); !last.Equal(midnight) {
				midnight, today = last, [2]Counts{}
			}
			check := func() {
				reports, err := c.ReportsSince(t.Context(), lines, midnight)
				if nettest.Must(t, err); [2]Counts{reports[0].Counts, reports[1].Counts} != today {
					t.Fatalf("at %v the counts since %v are %+v, not %+v", c.Now, midnight, reports, today)
				}
			}
			check()
			nettest.Must(t, meters[random.IntN(2)].Read(t.Context(), built.(*directory.Snapshot), c.Now))
			if quiet--; quiet < 0 {
				which := random.IntN(2)
				_, err := book.Commit(t.Context(), visit(random, c.tenant(), lines[which].Extension, &today[which]))
				if nettest.Must(t, err); random.IntN(300) == 0 {
					quiet = random.IntN(400)
				}
			}
			check()
		}
		kept, err := book.Find(t.Context(), notes.Query{Prefix: c.readingsPrefix(), Limit: 1000})
		if nettest.Must(t, err); len(kept.Notes) > int(quartersKept)+2 {
			t.Errorf("%d readings are kept", len(kept.Notes))
		}
	}
}

// visit counts one caller with some outcome, both in a model and by the transaction that it returns.
func visit(random *rand.Rand, tenant notes.Tenant, extension string, model *Counts) (txn notes.Txn) {
	add := func(field *int64, of records.Outcome, n int64) {
		*field += n
		txn.Add = append(txn.Add, notes.Addend{Key: queue.CountKey(tenant, extension, of), N: n})
	}
	switch add(&model.Joined, queue.Joined, 1); random.IntN(4) {
	case 0:
		add(&model.Answered, records.Answered, 1)
		add(&model.AnsweredWaitMS, queue.Waited, random.Int64N(9000))
	case 1:
		add(&model.CalledBack, records.CalledBack, 1)
	case 2:
		add(&model.Overflowed, records.Overflowed, 1)
	default:
		model.Abandoned++
	}
	return txn
}
