package main

import (
	"compress/gzip"
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"modernc.org/sqlite"

	"stayline/internal/base/codec"
	"stayline/internal/operation/localcluster"
	"stayline/internal/records"
)

var monthStart = time.Now().Add(-31 * 24 * time.Hour)

// record returns the nth of a month's records. The archived ones come first, and then the restored ones.
func record(n int) records.Record {
	tenant, extension := phone(n % (phones * *scale))
	at := monthStart.Add(30 * 24 * time.Hour / time.Duration(*archived+*restored) * time.Duration(n))
	id := callID(calls**scale + n)
	leg := records.Leg{SIPCallID: fmt.Sprint(id, "@phone.example"), BillableMS: 90_000, Party: extension, Packets: 4500}
	return records.Record{
		ID: id, SIPCallID: leg.SIPCallID, Tenant: tenant, From: extension, To: "+12025550100", StartedAt: at, AnsweredAt: &at,
		EndedAt: at.Add(90 * time.Second), BillableMS: 90_000, Direction: "outbound", Cause: "completed", Legs: []records.Leg{leg, leg},
		Owners: []records.Owner{{Node: "s1", Epoch: 1, Since: at}},
	}
}

func writeBackup(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	lines := json.NewEncoder(packed)
	err = lines.Encode(map[string]int{"stayline_backup": 1})
	for n := *archived; err == nil && n < *archived+*restored; n++ {
		err = lines.Encode(record(n))
	}
	return errors.Join(err, packed.Close(), file.Close())
}

// fillArchives writes the archived records straight into the files of a cluster that is down, only to get there sooner.
func fillArchives(ctx context.Context, c *localcluster.Cluster) error {
	var last struct {
		n      int64
		values []driver.Value
	}
	sqlite.MustRegisterScalarFunction("cell", 2, func(_ *sqlite.FunctionContext, args []driver.Value) (driver.Value, error) {
		if n := args[0].(int64); last.values == nil || n != last.n {
			body := codec.Encode(record(int(n)))
			// As in a member, the columns come from the body, whose times are rounded. A cursor relies on that.
			r, err := codec.Decode[records.Record](body)
			if err != nil {
				return nil, err
			}
			last.n, last.values = n, []driver.Value{string(r.ID), r.Tenant, r.EndedAt.UnixMicro(), body}
		}
		return last.values[args[1].(int64)], nil
	})
	for _, member := range c.Nodes[0].Members {
		db, err := sql.Open("sqlite", filepath.Join(c.DataDir(member.Name), "records.db"))
		if err != nil {
			return err
		}
		_, err = db.ExecContext(ctx, `PRAGMA journal_mode = OFF; PRAGMA cache_size = -6000000;
			WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i + 1 < ?)
			INSERT INTO records SELECT cell(i, 0), 1, cell(i, 1), cell(i, 2), cell(i, 3) FROM n`, *archived)
		if err := errors.Join(err, db.Close()); err != nil {
			return err
		}
	}
	return nil
}
