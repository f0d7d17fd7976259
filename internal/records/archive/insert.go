package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"stayline/internal/base/codec"
	"stayline/internal/base/ident"
	"stayline/internal/records"
)

// add stores rows and the new holding together.
func (d *database) add(ctx context.Context, rows []row, held holding) (err error) {
	defer d.noteDamage(&err)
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
	if _, err := tx.ExecContext(ctx, `UPDATE holding SET fork = ?, rev = ?; `+countAddition, held.Fork, held.Serial); err != nil {
		return err
	}
	if err := tx.Commit(); err != nil {
		return err
	}
	d.held.Store(&held)
	return nil
}

const selectByID = `SELECT rev, body FROM records WHERE id = ?`

func addRow(tx *sql.Tx, insert *sql.Stmt, r row, record records.Record) (err error) {
	// The transaction has the context. One for each statement would cost the driver a goroutine a row.
	ctx := context.Background()
	for {
		if r.Body, err = sealed(r.Body); err != nil {
			return err
		}
		result, err := insert.ExecContext(ctx, record.ID, r.Place.Serial, record.Tenant, record.EndedAt.UnixMicro(), r.Body)
		if err != nil {
			return err
		}
		if added, err := result.RowsAffected(); added == 1 || err != nil {
			return errors.Join(err, addReached(ctx, tx, &record))
		}
		stored := row{Place: place{ID: record.ID}}
		if err := tx.QueryRowContext(ctx, selectByID, record.ID).Scan(&stored.Place.Serial, &stored.Body); err != nil {
			return err
		}
		earlier, err := stored.decode()
		switch {
		case err != nil:
			return err
		case !earlier.StartedAt.Equal(record.StartedAt):
			record.ID = secondID(&record)
			r.Body = codec.Encode(record)
		// Where neither supersedes the other, the first in the ledger's order stays. So every archive keeps the same one.
		case record.Supersedes(&earlier) || stored.Place.Serial == orphanSerial && !earlier.Supersedes(&record):
			if _, err := tx.ExecContext(ctx, `DELETE FROM records WHERE id = ?`, record.ID); err != nil {
				return err
			}
		default:
			return nil
		}
	}
}

// secondID is for a call whose id is taken. An id comes from the INVITE, so a caller that repeats one much later makes
// a second call with the same id. That call is billed too, under an id that every member derives alike.
func secondID(record *records.Record) ident.CallID {
	sum := sha256.Sum256(fmt.Append(nil, record.ID, record.StartedAt.UnixMicro()))
	return ident.CallID(hex.EncodeToString(sum[:12]))
}
