package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"modernc.org/sqlite"
	sqlitelib "modernc.org/sqlite/lib"

	"stayline/internal/base/clock"
)

const (
	checkEvery = 24 * time.Hour
	checkPoll  = 200 * time.Millisecond
	checkPage  = 2000
	// checkRest is how many times as long as it has worked a routine check rests.
	checkRest = 4
	// demandLasts is how long a check that a removal asked for stays good without being asked for again.
	demandLasts = 10 * time.Second
)

var (
	errDamaged   = errors.New(fileName + " is damaged")
	errChecking  = errors.New("the member is reading its whole archive")
	errOvertaken = errors.New("a removal needs a check that begins now")
)

// noteDamage looks at what an operation on the file returns. A file that has shown damage counts as no copy.
func (d *database) noteDamage(result *error) {
	if failure, is := errors.AsType[*sqlite.Error](*result); is && !errors.Is(*result, errDamaged) {
		switch code := failure.Code(); {
		case code&0xff == sqlitelib.SQLITE_CORRUPT, code == sqlitelib.SQLITE_NOTADB, code == sqlitelib.SQLITE_IOERR_READ:
			*result = fmt.Errorf("%w: %w", errDamaged, *result)
		}
	}
	if err := *result; errors.Is(err, errDamaged) {
		d.damage.Store(&err)
	}
}

// noteDamagedSchema is noteDamage for statements that take no input, and so fail only if the schema has lost a name.
func (d *database) noteDamagedSchema(result *error) {
	if failure, is := errors.AsType[*sqlite.Error](*result); is && failure.Code() == sqlitelib.SQLITE_ERROR {
		*result = fmt.Errorf("%w: %w", errDamaged, *result)
	}
	d.noteDamage(result)
}

func (d *database) damaged() error {
	if damage := d.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// verify reads the whole file. It calls between after each part, with the time that the part took. SQLite's own check
// of the indexes would hold one transaction for hours, in which the journal could only grow.
func (d *database) verify(ctx context.Context, between func(time.Duration) error) (err error) {
	defer d.noteDamagedSchema(&err)
	if last, _ := lastAddition(ctx, d.checker); last == mismatched { // What follows finds any other fault.
		return errMismatched
	}
	var verdict string
	if err := d.checker.QueryRowContext(ctx, `PRAGMA quick_check(1)`).Scan(&verdict); err != nil {
		return err
	} else if verdict != "ok" {
		return fmt.Errorf("%w: %q", errDamaged, verdict)
	}
	for _, x := range tallied {
		if err := x.checkTally(ctx, d.checker, nil, nil); err != nil {
			return err
		}
	}
	for from := int64(math.MinInt64); ; {
		began := time.Now()
		last, err := d.verifyAfter(ctx, from)
		if err != nil || last == from {
			return err
		}
		if err := between(time.Since(began)); err != nil {
			return err
		}
		from = last
	}
}

// verifyAfter checks some rows, and that each index leads to them. It returns the number of the last.
func (d *database) verifyAfter(ctx context.Context, from int64) (int64, error) {
	found, err := d.checker.QueryContext(ctx, `SELECT rowid, id, body,
		    rowid IS (SELECT rowid FROM records INDEXED BY sqlite_autoindex_records_1 WHERE id = r.id)
		AND rowid IS (SELECT rowid FROM records INDEXED BY by_rev WHERE rev = r.rev AND id = r.id)
		AND rowid IS (SELECT rowid FROM records INDEXED BY by_end WHERE ended = r.ended AND id = r.id)
		AND rowid IS (SELECT rowid FROM records INDEXED BY by_tenant WHERE tenant = r.tenant AND ended = r.ended AND id = r.id),
		(SELECT coalesce(group_concat(hex(tenant), '' ORDER BY tenant), '') FROM reached x WHERE ended = r.ended AND id = r.id AND EXISTS
			(SELECT 1 FROM reached INDEXED BY reached_by_tenant WHERE tenant = x.tenant AND ended = x.ended AND id = x.id))
		FROM records r WHERE rowid > ? ORDER BY rowid LIMIT ?`, from, checkPage)
	if err != nil {
		return from, err
	}
	defer func() { _ = found.Close() }()
	for bytes := 0; bytes < mostRead && found.Next(); {
		var r row
		var indexed bool
		var reached string
		if err := found.Scan(&from, &r.Place.ID, &r.Body, &indexed, &reached); err != nil {
			return from, scanFailure(ctx, err)
		}
		record, err := r.decode()
		var tenants []string
		for _, other := range record.Reached {
			tenants = append(tenants, other.Tenant)
		}
		slices.Sort(tenants)
		if err == nil && (!indexed || reached != fmt.Sprintf("%X", strings.Join(slices.Compact(tenants), ""))) {
			err = r.damaged(errors.New("an index lacks it"))
		}
		if bytes += len(r.Body); err != nil {
			return from, err
		}
	}
	return from, found.Err()
}

// checks decides when the file is read whole: once it is opened, daily, and before a member is removed.
type checks struct {
	mu     sync.Mutex
	demand *demand

	// Only run uses these.
	checked   *database
	checkedAt time.Time
}

// demand is a removal's wish for a check.
type demand struct {
	removal string
	db      *database
	asked   time.Time
	passed  bool
}

// passedFor reports whether the file has passed a check that began after a removal first asked.
func (c *checks) passedFor(removal string, db *database) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.demand; d == nil || d.removal != removal || d.db != db || time.Since(d.asked) > demandLasts {
		c.demand = &demand{removal: removal, db: db}
	}
	c.demand.asked = time.Now()
	return c.demand.passed
}

func (c *checks) waiting(db *database) *demand {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d := c.demand; d != nil && d.db == db && !d.passed {
		return d
	}
	return nil
}

// run makes a check if one is due. A damaged file is checked again and again, since a disk may fail only for a while.
func (c *checks) run(ctx context.Context, db *database) error {
	wanted, damage := c.waiting(db), db.damage.Load()
	if damage == nil && (db.held.Load() == nil || wanted == nil && db == c.checked && time.Since(c.checkedAt) < checkEvery) {
		return nil
	}
	err := db.verify(ctx, func(worked time.Duration) error {
		if now := c.waiting(db); now != nil && now != wanted {
			return errOvertaken
		}
		if wanted == nil {
			clock.Pause(ctx, checkRest*worked)
		}
		return ctx.Err()
	})
	if errors.Is(err, errOvertaken) {
		return nil
	} else if err != nil {
		return err
	}
	db.damage.CompareAndSwap(damage, nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.checked, c.checkedAt = db, time.Now(); wanted != nil {
		wanted.passed = true
	}
	return nil
}
