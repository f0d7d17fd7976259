package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	_ "modernc.org/sqlite" // The driver.

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

const schemaVersion = 1

const schema = `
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

// database is the SQLite file. Readers see the last commit, and do not wait for the writer.
type database struct {
	path           string
	writer, reader *sql.DB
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
	writer, err := open(1, "journal_mode(WAL)", "synchronous(FULL)", "cache_size(-196608)", "wal_autocheckpoint(8192)", "journal_size_limit(67108864)")
	if err != nil {
		return nil, err
	}
	reader, err := open(4, "query_only(true)")
	return &database{path, writer, reader}, err
}

func (d *database) close() error { return errors.Join(d.reader.Close(), d.writer.Close()) }

// prepare creates what is missing, and returns what the file holds.
func (d *database) prepare(ctx context.Context) (held holding, err error) {
	var version int
	if err := d.writer.QueryRowContext(ctx, `PRAGMA user_version`).Scan(&version); err != nil {
		return held, fmt.Errorf("%s: %w (move a damaged file away and restart: the member copies the records from the others)", d.path, err)
	}
	if version > schemaVersion {
		return held, fmt.Errorf("%s has format %d, but this build reads %d", d.path, version, schemaVersion)
	}
	if _, err := d.writer.ExecContext(ctx, schema); err != nil {
		return held, err
	}
	return held, d.writer.QueryRowContext(ctx, `SELECT fork, rev FROM holding`).Scan(&held.Fork, &held.Serial)
}

// add stores rows and the new holding together. A record that is there already is skipped.
func (d *database) add(ctx context.Context, rows []row, held holding) error {
	tx, err := d.writer.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	insert, err := tx.PrepareContext(ctx, `INSERT OR IGNORE INTO records VALUES (?, ?, ?, ?, ?)`)
	if err != nil {
		return err
	}
	defer func() { _ = insert.Close() }()
	decoded, order := make([]records.Record, len(rows)), make([]int, len(rows))
	for i, r := range rows {
		if decoded[i], err = codec.Decode[records.Record](r.Body); err != nil {
			return fmt.Errorf("a record of serial %d: %w", r.Place.Serial, err)
		}
		order[i] = i
	}
	// Ids are random, and their index outgrows the cache. In this order each of its pages is read and written once.
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(decoded[a].ID, decoded[b].ID) })
	for _, i := range order {
		r := rows[i]
		if err := addRow(tx, insert, r, decoded[i]); err != nil {
			return fmt.Errorf("a record of serial %d: %w", r.Place.Serial, err)
		}
	}
	if _, err := tx.ExecContext(ctx, `UPDATE holding SET fork = ?, rev = ?`, held.Fork, held.Serial); err != nil {
		return err
	}
	return tx.Commit()
}

func addRow(tx *sql.Tx, insert *sql.Stmt, r row, record records.Record) error {
	// The transaction has the context. One for each statement would cost the driver a goroutine a row.
	ctx := context.Background()
	for {
		result, err := insert.ExecContext(ctx, record.ID, r.Place.Serial, record.Tenant, record.EndedAt.UnixMicro(), r.Body)
		if err != nil {
			return err
		}
		if added, err := result.RowsAffected(); added == 1 || err != nil {
			return errors.Join(err, addReached(ctx, tx, &record))
		}
		var body []byte
		if err := tx.QueryRowContext(ctx, `SELECT body FROM records WHERE id = ?`, record.ID).Scan(&body); err != nil {
			return err
		}
		earlier, err := codec.Decode[records.Record](body)
		if err != nil {
			return err
		}
		if earlier.StartedAt.Equal(record.StartedAt) {
			_, err := tx.ExecContext(ctx, `UPDATE records SET rev = ? WHERE id = ? AND rev = ?`, r.Place.Serial, record.ID, orphanSerial)
			return err
		}
		// An id comes from the INVITE, so a caller that repeats one much later makes a second call with the
		// same id. That call is billed too, under an id that every member derives alike.
		sum := sha256.Sum256(fmt.Append(nil, record.ID, record.StartedAt.UnixMicro()))
		record.ID = ident.CallID(hex.EncodeToString(sum[:12]))
		r.Body = codec.Encode(record)
	}
}

// after returns rows in the ledger's order, up to the end of a serial.
func (d *database) after(ctx context.Context, from place, upTo ident.Serial, limit int) ([]row, error) {
	return d.query(ctx, `WHERE (rev, id) > (?, ?) AND rev <= ? ORDER BY rev, id LIMIT ?`, from.Serial, from.ID, upTo, limit)
}

func (d *database) query(ctx context.Context, clauses string, args ...any) ([]row, error) {
	found, err := d.reader.QueryContext(ctx, `SELECT rev, id, body FROM records `+clauses, args...)
	if err != nil {
		return nil, err
	}
	defer func() { _ = found.Close() }()
	var rows []row
	for found.Next() {
		var r row
		if err := found.Scan(&r.Place.Serial, &r.Place.ID, &r.Body); err != nil {
			return nil, err
		}
		rows = append(rows, r)
	}
	return rows, found.Err()
}

func bodies(rows []row) [][]byte {
	all := make([][]byte, len(rows))
	for i, r := range rows {
		all[i] = r.Body
	}
	return all
}

// expire deletes some of the records that ended before a time and came before a serial, and says how many.
func (d *database) expire(ctx context.Context, before time.Time, below ident.Serial, limit int) (int64, error) {
	return d.change(ctx, `DELETE FROM records WHERE rowid IN
		(SELECT rowid FROM records INDEXED BY by_end WHERE ended < ? AND rev > ? AND rev < ? LIMIT ?)`, before.UnixMicro(), orphanSerial, below, limit)
}

// orphan makes orphans of some of the records after a serial, and says how many.
func (d *database) orphan(ctx context.Context, after ident.Serial, limit int) (int64, error) {
	return d.change(ctx, `UPDATE records SET rev = ? WHERE rowid IN (SELECT rowid FROM records WHERE rev > ? LIMIT ?)`, orphanSerial, after, limit)
}

func (d *database) change(ctx context.Context, statement string, args ...any) (int64, error) {
	result, err := d.writer.ExecContext(ctx, statement, args...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}
