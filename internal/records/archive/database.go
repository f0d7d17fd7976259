package archive

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	_ "modernc.org/sqlite" // The driver.

	"stayline/internal/base/codec"
	"stayline/internal/base/durable"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

const (
	fileName      = "records.db"
	schemaVersion = 1
	// mostRead bounds the bytes of a page of records, for whatever purpose it is read. It is twice the largest record.
	mostRead = 8 << 20
)

const schema = additionsSchema + `
CREATE TABLE IF NOT EXISTS records (
	id     TEXT NOT NULL UNIQUE,
	rev    INTEGER NOT NULL, -- The serial.
	tenant TEXT NOT NULL,
	ended  INTEGER NOT NULL, -- Microseconds since 1970.
	body   BLOB NOT NULL
) STRICT;
CREATE INDEX IF NOT EXISTS by_rev ON records (rev, id);
CREATE INDEX IF NOT EXISTS by_end ON records (ended, id);
CREATE INDEX IF NOT EXISTS by_tenant ON records (tenant, ended, id);
-- The tenants other than its own that a call reached.
CREATE TABLE IF NOT EXISTS reached (ended INTEGER, id TEXT, tenant TEXT, PRIMARY KEY (ended, id, tenant)) STRICT, WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS reached_by_tenant ON reached (tenant, ended, id);
CREATE TRIGGER IF NOT EXISTS unreach AFTER DELETE ON records BEGIN DELETE FROM reached WHERE ended = old.ended AND id = old.id; END;
CREATE TABLE IF NOT EXISTS holding (only INTEGER PRIMARY KEY, fork TEXT NOT NULL, rev INTEGER NOT NULL) STRICT;
INSERT OR IGNORE INTO holding VALUES (1, '', 0);
CREATE TABLE IF NOT EXISTS cluster (only INTEGER PRIMARY KEY, id TEXT NOT NULL) STRICT;
PRAGMA user_version = 1`

// place is a position in the order in which the ledger took records.
type place struct {
	Serial ident.Serial `cbor:"1,keyasint"`
	ID     ident.CallID `cbor:"2,keyasint"`
}

// endOf returns the place after every record of a serial.
func endOf(serial ident.Serial) place { return place{Serial: serial + 1} }

// row is one record, as the ledger held it. One that is being added takes its id from the body.
type row struct {
	Place place  `cbor:"1,keyasint"`
	Body  []byte `cbor:"2,keyasint"`
}

func (r row) damaged(err error) error {
	return fmt.Errorf("%w: the record %q: %w", errDamaged, r.Place.ID, err)
}

// decode is for a row that was read from a file.
func (r row) decode() (record records.Record, err error) {
	if _, err = checkSeal(r.Body); err == nil {
		record, err = codec.Decode[records.Record](r.Body)
	}
	if err == nil && r.Place.ID != "" && r.Place.ID != record.ID {
		err = errors.New("an index leads to another")
	}
	if err != nil {
		return record, r.damaged(err)
	}
	return record, nil
}

// database is the SQLite file. Readers see the last commit, and do not wait for the writer.
type database struct {
	path           string
	writer, reader *sql.DB
	// checker keeps no connection, and so no page in a cache.
	checker *sql.DB
	// filed is what additionsWithoutJournal found.
	filed *int64

	// held is nil until the file is known to be this cluster's. It may be ahead of the stored one by serials that wrote no record.
	held   atomic.Pointer[holding]
	damage atomic.Pointer[error]

	waiting waiting
}

func openDatabase(path string) (*database, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// SQLite would make the file readable by all, and gives its journal the same mode.
	if file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
	open := func(connections int, pragmas ...string) (*sql.DB, error) {
		// unix-excl keeps the journal's index on the heap, and other processes out. In a mapped file, a write to the index
		// would wait for a frozen disk where Go cannot interrupt it, and the next collection would stop every goroutine.
		options := url.Values{"vfs": {"unix-excl"}, "_pragma": append(pragmas, "busy_timeout(10000)")}
		source := url.URL{Scheme: "file", Path: path, RawQuery: options.Encode()}
		db, err := sql.Open("sqlite", source.String())
		if err == nil {
			db.SetMaxOpenConns(connections)
		}
		return db, err
	}
	// The cache is filled only by large additions, which would otherwise write their pages more than once.
	// The tallies' triggers make each insert keep an undo log, which would otherwise go to a temporary file.
	writer, err := open(1, "journal_mode(WAL)", "synchronous(FULL)", "cache_size(-196608)", "temp_store(MEMORY)", "wal_autocheckpoint(8192)", "journal_size_limit(67108864)")
	if err != nil {
		return nil, err
	}
	reader, err := open(4, "query_only(true)")
	if err != nil {
		return nil, err
	}
	checker, err := open(1, "query_only(true)")
	if err == nil {
		checker.SetMaxIdleConns(0)
	}
	return &database{path: path, writer: writer, reader: reader, checker: checker, filed: additionsWithoutJournal(path)}, err
}

// close returns once nothing has the file open.
func (d *database) close() (err error) {
	d.held.Store(nil)
	for _, pool := range []*sql.DB{d.checker, d.reader, d.writer} {
		for err = errors.Join(err, pool.Close()); pool.Stats().OpenConnections > 0; {
			time.Sleep(time.Millisecond)
		}
	}
	return err
}

// holding returns what the file may be counted on for.
func (d *database) holding() (holding, error) {
	if held := d.held.Load(); held != nil {
		return *held, d.damaged()
	}
	return holding{}, errors.New("the archive is not open")
}

// prepare creates what is missing, and returns what the file holds.
func (d *database) prepare(ctx context.Context) (file label, err error) {
	defer d.noteDamagedSchema(&err)
	// SQLite would open such a file for reading, and never try again.
	for _, name := range []string{d.path, d.path + "-wal"} {
		if err := unix.Access(name, unix.W_OK); err != nil && !errors.Is(err, os.ErrNotExist) {
			return file, fmt.Errorf("%s cannot be written: %w", name, err)
		}
	}
	var version int
	if err := d.writer.QueryRowContext(ctx, `PRAGMA user_version`).Scan(&version); err != nil {
		return file, fmt.Errorf("%s: %w", d.path, err)
	}
	if version > schemaVersion {
		return file, fmt.Errorf("%s has format %d, but this build reads %d", d.path, version, schemaVersion)
	}
	if err := d.checkJournal(ctx); err != nil {
		return file, err
	}
	if _, err := d.writer.ExecContext(ctx, schema+";"+tallySchema()); err != nil {
		return file, err
	}
	found := d.writer.QueryRowContext(ctx, `SELECT fork, rev, (SELECT id FROM cluster) FROM holding`)
	if err := found.Err(); err != nil {
		return file, err
	}
	if err := found.Scan(&file.held.Fork, &file.held.Serial, &file.cluster); err != nil {
		return file, scanFailure(ctx, err)
	}
	return file, durable.Sync(filepath.Dir(d.path))
}

// claim writes a cluster's name into the file.
func (d *database) claim(ctx context.Context, cluster string) error {
	_, err := d.change(ctx, `INSERT INTO cluster VALUES (1, ?) ON CONFLICT DO UPDATE SET id = excluded.id WHERE id != excluded.id`, cluster)
	return err
}

// checkpoint moves what it can from the journal into the file.
func (d *database) checkpoint(ctx context.Context) error {
	_, err := d.change(ctx, `PRAGMA wal_checkpoint(PASSIVE)`)
	return err
}

// after returns a page of rows in the ledger's order, up to the end of a serial, and whether there are more.
func (d *database) after(ctx context.Context, from place, upTo ident.Serial, limit int) ([]row, bool, error) {
	rows, err := d.query(ctx, `SELECT rev, id, body FROM records WHERE (rev, id) > (?, ?) AND rev <= ? ORDER BY rev, id LIMIT ?`, from.Serial, from.ID, upTo, limit+1)
	n, to := pageOf(rows, limit), endOf(min(upTo, math.MaxInt64-1))
	if n < len(rows) {
		to = rows[n].Place
	}
	if err == nil {
		err = d.checkRange(ctx, bySerial, key{from.Serial, from.ID}, key{to.Serial, to.ID})
	}
	return rows[:n], n < len(rows), err
}

// pageOf says how many of the first rows make a page.
func pageOf(rows []row, limit int) (n int) {
	for bytes := 0; n < min(limit, len(rows)) && bytes < mostRead; n++ {
		bytes += len(rows[n].Body)
	}
	return n
}

// query stops one row after the bytes of a page.
func (d *database) query(ctx context.Context, statement string, args ...any) (rows []row, err error) {
	defer d.noteDamage(&err)
	found, err := d.reader.QueryContext(ctx, statement, args...)
	if err != nil {
		return nil, err
	}
	defer func() { _ = found.Close() }()
	for bytes := 0; found.Next(); {
		var r row
		if err := found.Scan(&r.Place.Serial, &r.Place.ID, &r.Body); err != nil {
			return nil, scanFailure(ctx, err)
		}
		if _, err := checkSeal(r.Body); err != nil {
			return nil, r.damaged(err)
		}
		if rows = append(rows, r); bytes >= mostRead {
			break
		}
		bytes += len(r.Body)
	}
	return rows, found.Err()
}

// scanFailure tells a value of the wrong type, which only damage can make, from a reader that has given up.
func scanFailure(ctx context.Context, err error) error {
	return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", errDamaged, err))
}

func bodies(rows []row) [][]byte {
	all := make([][]byte, len(rows))
	for i, r := range rows {
		all[i] = r.Body
	}
	return all
}

// expire deletes some of the records that ended before a time, came before a serial and are not to be kept, and says how many.
func (d *database) expire(ctx context.Context, before time.Time, below ident.Serial, keep []ident.CallID, limit int) (int64, error) {
	kept, err := json.Marshal(keep)
	if err != nil {
		return 0, err
	}
	return d.change(ctx, `DELETE FROM records WHERE rowid IN (SELECT rowid FROM records INDEXED BY by_end
		WHERE ended < ? AND rev > ? AND rev < ? AND id NOT IN (SELECT value FROM json_each(?) WHERE value NOT NULL) LIMIT ?)
		AND +ended < ?1`, // The row itself is asked, in case the index is damaged.
		before.UnixMicro(), orphanSerial, below, string(kept), limit)
}

// orphan makes orphans of some of the records after a serial, and says how many.
func (d *database) orphan(ctx context.Context, after ident.Serial, limit int) (int64, error) {
	return d.change(ctx, `UPDATE records SET rev = ? WHERE rowid IN (SELECT rowid FROM records WHERE rev > ? LIMIT ?)`, orphanSerial, after, limit)
}

func (d *database) hasOrphans(ctx context.Context) (found bool, err error) {
	defer d.noteDamage(&err)
	err = d.reader.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM records WHERE rev = ?)`, orphanSerial).Scan(&found)
	return found, err
}

func (d *database) change(ctx context.Context, statement string, args ...any) (_ int64, err error) {
	defer d.noteDamage(&err)
	result, err := d.writer.ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}
