package archive

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"modernc.org/sqlite"
	sqlitelib "modernc.org/sqlite/lib"

	"stayline/internal/records"
)

// IsFile reports whether a file begins as an archive does.
func IsFile(path string) bool {
	const magic = "SQLite format 3\x00"
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start := make([]byte, len(magic))
	_, err = io.ReadFull(file, start)
	return err == nil && string(start) == magic
}

// Salvage passes each record that can be read from an archive that no member uses to each. It goes on past damage,
// and reports whether it met any.
func Salvage(ctx context.Context, path string, each func(records.Record) error) (damaged bool, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return false, err
	}
	db, err := openStopped(ctx, path, "")
	if failure, is := errors.AsType[*sqlite.Error](err); is && slices.Contains([]int{sqlitelib.SQLITE_CANTOPEN, sqlitelib.SQLITE_READONLY}, failure.Code()&0xff) {
		db, err = openStopped(ctx, path, withoutWriting(path))
	}
	if err != nil {
		return false, fmt.Errorf("%s cannot be read as the archive of a stopped member: %w", path, err)
	}
	defer func() { _ = db.Close() }()
	after, err := db.PrepareContext(ctx, `SELECT rowid, body FROM records WHERE rowid > ? ORDER BY rowid`)
	if err != nil {
		return false, err
	}
	defer func() { _ = after.Close() }()
	s := salvager{each: each}
	// The steps over what is unreadable grow, since that may reach to the end.
	for skipped := int64(0); skipped < math.MaxInt64/4; skipped += 1 + skipped/64 {
		before := s.last
		if err := s.read(ctx, after, s.last+skipped); !errors.Is(err, errDamaged) || ctx.Err() != nil {
			return s.damaged, errors.Join(err, ctx.Err())
		}
		if s.damaged = true; s.last != before {
			skipped = 0
		}
	}
	return true, nil
}

func openStopped(ctx context.Context, path, options string) (*sql.DB, error) {
	// Without writable_schema, SQLite refuses all of a file that is cut short.
	db, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: "mode=ro&_pragma=writable_schema(true)" + options}).String())
	if err != nil {
		return nil, err
	}
	if _, err := db.ExecContext(ctx, `SELECT body FROM records LIMIT 0`); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// withoutWriting returns the options with which SQLite makes neither a journal nor an index of one beside a file.
func withoutWriting(path string) string {
	if _, err := os.Stat(path + "-wal"); errors.Is(err, fs.ErrNotExist) {
		return "&immutable=1" // That would ignore a journal.
	}
	return "&vfs=unix-none&_pragma=locking_mode(exclusive)"
}

type salvager struct {
	each    func(records.Record) error
	last    int64 // The highest number of a row that was read.
	damaged bool
}

func (s *salvager) read(ctx context.Context, after *sql.Stmt, from int64) error {
	found, err := after.QueryContext(ctx, from)
	if err != nil {
		return errDamaged
	}
	defer func() { _ = found.Close() }()
	for found.Next() {
		var r row
		var number int64
		err := found.Scan(&number, &r.Body)
		s.last = max(s.last, number)
		record, unreadable := r.decode()
		if err != nil || unreadable != nil || record.Check() != nil {
			s.damaged = true
		} else if err := s.each(record); err != nil {
			return err
		}
	}
	if found.Err() != nil {
		return errDamaged
	}
	return nil
}
