package archive

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strconv"
)

// SQLite applies any journal that lies beside a file. One from another time, as in a copy of a running member's folder,
// leaves a file that claims records which it lacks. So additions are numbered, and the journal's must go on from the file's.
// A number is stored after a random tag, by which the first is found in the journal.
const (
	additionsSchema = `
CREATE TABLE IF NOT EXISTS additions (only INTEGER PRIMARY KEY, last TEXT NOT NULL) STRICT;
INSERT OR IGNORE INTO additions VALUES (1, hex(randomblob(8)) || printf('%016d', 0));`
	countAddition = `UPDATE additions SET last = substr(last, 1, 16) || printf('%016d', substr(last, 17) + 1)`
	tagSize       = 16
	// mismatched replaces both, since the journal does not outlast the next close.
	mismatched = "mismatched"
)

var errMismatched = fmt.Errorf("%w: its journal is from another time", errDamaged)

// lastAddition is empty for a file that has counted none.
func lastAddition(ctx context.Context, db *sql.DB) (last string, _ error) {
	err := db.QueryRowContext(ctx, `SELECT '' FROM sqlite_schema WHERE name = 'additions'`).Scan(&last)
	if err == nil {
		err = db.QueryRowContext(ctx, `SELECT last FROM additions`).Scan(&last)
	}
	if errors.Is(err, sql.ErrNoRows) {
		return "", nil
	}
	return last, err
}

func numberOf(addition string) int64 {
	number, _ := strconv.ParseInt(addition[min(len(addition), tagSize):], 10, 64) // None counts as 0.
	return number
}

// additionsWithoutJournal must come before the file is opened otherwise, since it ends the process's locks.
// It returns nil if the file cannot be read alone, as after a crash in a checkpoint.
func additionsWithoutJournal(path string) *int64 {
	db, err := sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: "immutable=1&mode=ro"}).String())
	if err != nil {
		return nil
	}
	defer func() { _ = db.Close() }()
	last, err := lastAddition(context.Background(), db)
	if err != nil {
		return nil
	}
	return new(numberOf(last))
}

// checkJournal must come before the first write.
func (d *database) checkJournal(ctx context.Context) error {
	last, err := lastAddition(ctx, d.writer)
	if last == mismatched {
		return errMismatched
	} else if err != nil || d.filed == nil {
		return err
	}
	var first int64
	journal, _ := os.ReadFile(d.path + "-wal") // There may be none.
	if at := bytes.Index(journal, []byte(last[:min(len(last), tagSize)])); last != "" && at >= 0 {
		first = numberOf(string(journal[at:min(at+len(last), len(journal))]))
	}
	if first-1 <= *d.filed && *d.filed <= numberOf(last) {
		return nil
	}
	_, err = d.writer.ExecContext(ctx, `UPDATE additions SET last = ?`, mismatched)
	return errors.Join(errMismatched, err)
}
