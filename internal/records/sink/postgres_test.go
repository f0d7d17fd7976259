package sink

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

func TestTransactionsSettleAtAUsefulSizeWhateverTheirCost(t *testing.T) {
	for _, c := range []struct {
		each, row time.Duration
		leastRate float64
	}{
		{2200 * time.Millisecond, 0, 300}, {8 * time.Second, 0, 80}, {30 * time.Second, 0, 3}, {0, 40 * time.Millisecond, 20}, {0, time.Second, 0.7},
	} {
		p, rows, spent := &Postgres{rows: firstRows, patience: leastPatience, conn: new(pgx.Conn)}, 0, time.Duration(0)
		for spent < time.Hour/4 {
			took, err := c.each+time.Duration(p.rows)*c.row, error(nil)
			if took >= p.patience {
				took, err = p.patience, context.DeadlineExceeded
			} else {
				rows += p.rows
			}
			spent += took
			p.adapt(p.rows, took, err)
		}
		if got := float64(rows) / spent.Seconds(); got < c.leastRate {
			t.Errorf("with %v a transaction and %v a row, %.1f rows go in a second", c.each, c.row, got)
		}
	}
}

func TestRowsSoonGoAgainToADatabaseThatHasSlowed(t *testing.T) {
	p, spent := &Postgres{rows: mostRows, patience: leastPatience, conn: new(pgx.Conn)}, time.Duration(0)
	for time.Duration(p.rows)*time.Second >= p.patience {
		spent += p.patience
		p.adapt(p.rows, p.patience, context.DeadlineExceeded)
	}
	if spent > mostPatience {
		t.Errorf("the time-outs add up to %v", spent)
	}
}
