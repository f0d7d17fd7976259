// Package sink delivers call records to an operator's systems. Each record is keyed by its call's id,
// so one that is delivered again after a crash changes nothing.
package sink

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"stayline/internal/records"
	"stayline/internal/records/archive"
)

const (
	// An insert's time follows the last one's, so that a connection that hangs is soon replaced.
	leastPatience, mostPatience = 5 * time.Second, 40 * time.Second
	// A transaction's rows follow the database's speed, so that triggers, a slow link or a statement_timeout stop nothing.
	firstRows, mostRows = 100, 1000

	// A column that older tables lack is generated, so that one insert fits them all.
	createTable = `
CREATE TABLE IF NOT EXISTS stayline_records (
	id          text PRIMARY KEY,
	sip_call_id text NOT NULL,
	tenant      text NOT NULL,
	from_number text NOT NULL,
	to_number   text NOT NULL,
	started_at  timestamptz NOT NULL,
	answered_at timestamptz,
	ended_at    timestamptz NOT NULL,
	billable_ms bigint NOT NULL,
	direction   text NOT NULL,
	cause       text NOT NULL,
	takeovers   integer NOT NULL,
	record      jsonb NOT NULL,
	doubt_ms    bigint GENERATED ALWAYS AS (coalesce((record->>'doubt_ms')::bigint, 0)) STORED
);
CREATE INDEX IF NOT EXISTS stayline_records_by_tenant ON stayline_records (tenant, ended_at)`

	// With synchronous_commit off, the server would confirm rows that its own crash then loses.
	commitForGood = `SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'`

	insertRecords = `
INSERT INTO stayline_records
	(id, sip_call_id, tenant, from_number, to_number, started_at, answered_at, ended_at, billable_ms, direction, cause, takeovers, record)
SELECT r->>'id', r->>'sip_call_id', r->>'tenant', r->>'from', r->>'to',
	(r->>'started_at')::timestamptz, (r->>'answered_at')::timestamptz, (r->>'ended_at')::timestamptz,
	(r->>'billable_ms')::bigint, r->>'direction', r->>'cause', (r->>'takeovers')::integer, r
FROM jsonb_array_elements($1::jsonb) AS r
ON CONFLICT DO NOTHING`
)

// withoutNUL mends the one character that JSON can hold and PostgreSQL cannot. One caller's name would otherwise
// stop every later record. An escaped backslash is matched first, so that it does not start a false escape.
var withoutNUL = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\ufffd`)

var givesMode = regexp.MustCompile(`(^|[?&\s])sslmode\s*=`)

// Postgres inserts records into the table stayline_records, which it creates if need be.
type Postgres struct {
	config   *pgx.ConnConfig
	conn     *pgx.Conn // nil until the first delivery, and after a failure.
	rows     int       // Of the next transaction.
	patience time.Duration
	grewAt   time.Duration // What the last smaller transaction took.
}

// NewPostgres takes a connection URL. It does not connect yet.
func NewPostgres(url string) (*Postgres, error) {
	config, err := pgx.ParseConfig(verifiedByDefault(url))
	if unread, is := errors.AsType[*fs.PathError](err); is {
		return nil, fmt.Errorf("a file that the URL names: %w", unread)
	}
	if err != nil || url == "" {
		// The parser's own message may quote the password.
		return nil, errors.New("not a PostgreSQL connection URL, such as postgres://USER:PASSWORD@HOST/DATABASE")
	}
	config.DefaultQueryExecMode = pgx.QueryExecModeExec // No prepared statements, which a pooler may lose.
	config.DialFunc = dialer.DialContext
	return &Postgres{config: config, rows: firstRows, patience: leastPatience}, nil
}

// verifiedByDefault gives a URL without sslmode the safe one. The library's default would send the password and the
// records in clear text to whoever declines TLS.
func verifiedByDefault(url string) string {
	const mode = "sslmode=verify-full"
	switch {
	case givesMode.MatchString(url):
		return url
	case !strings.Contains(url, "://"):
		return mode + " " + url
	case strings.Contains(url, "?"):
		return url + "&" + mode
	}
	return url + "?" + mode
}

// Name implements archive.Sink. It names the database, so that a new one is sent every record.
func (p *Postgres) Name() string {
	return "postgres://" + net.JoinHostPort(p.config.Host, strconv.Itoa(int(p.config.Port))) + "/" + p.config.Database
}

// Deliver implements archive.Sink.
func (p *Postgres) Deliver(ctx context.Context, batch []records.Record) error {
	for done := 0; ; {
		part, began := batch[done:min(done+p.rows, len(batch))], time.Now()
		err := p.insert(ctx, part)
		if p.adapt(len(part), time.Since(began), err); err != nil {
			p.Close()
			return &archive.Interrupted{Delivered: done, Cause: err}
		}
		if done += len(part); done == len(batch) {
			return nil
		}
	}
}

// adapt makes a transaction smaller only if it failed, and larger while it is quick or its cost does not depend on its size.
func (p *Postgres) adapt(rows int, took time.Duration, err error) {
	switch {
	case err == nil:
		if p.patience = min(max(3*took, leastPatience), mostPatience); rows == p.rows && (took < mostPatience/2 || took < p.grewAt+p.grewAt/10) {
			p.rows, p.grewAt = min(rows+rows/2+1, mostRows), took
		}
	case took >= p.patience && p.patience < mostPatience:
		p.patience = min(2*p.patience, mostPatience)
	}
	if err != nil && p.conn != nil {
		p.rows, p.grewAt = max(p.rows/4, 1), mostPatience
	}
}

func (p *Postgres) insert(ctx context.Context, batch []records.Record) error {
	ctx, cancel := context.WithTimeout(ctx, p.patience)
	defer cancel()
	rows := make([]records.Record, len(batch))
	for i, record := range batch {
		rows[i] = record.Exported()
	}
	text, err := json.Marshal(rows)
	if err != nil {
		return err
	}
	if p.conn == nil {
		if err := p.connect(ctx); err != nil {
			return err
		}
	}
	// A batch is one transaction, which commits without another word from us. So a sender that dies leaves no row locked.
	var statements pgx.Batch
	statements.Queue(commitForGood)
	var repeated bool
	statements.Queue(insertRecords, withoutNUL.Replace(string(text))).Exec(func(done pgconn.CommandTag) error {
		repeated = done.RowsAffected() == 0 && len(batch) > 0
		return nil
	})
	if err := p.conn.SendBatch(ctx, &statements).Close(); err != nil || !repeated {
		return err
	}
	// The rows may be those of a commit that was never confirmed, and a transaction that writes nothing waits for no standby.
	var barrier pgx.Batch
	barrier.Queue(commitForGood)
	barrier.Queue(`SELECT pg_logical_emit_message(true, 'stayline', '') WHERE current_setting('synchronous_standby_names') <> ''`)
	return p.conn.SendBatch(ctx, &barrier).Close()
}

func (p *Postgres) connect(ctx context.Context) (err error) {
	if p.conn, err = pgx.ConnectConfig(ctx, p.config); err != nil {
		if p.config.TLSConfig != nil && strings.Contains(err.Error(), "tls error") {
			return fmt.Errorf("%w; name its authority with sslrootcert in the URL, or choose another sslmode there", err)
		}
		return err
	}
	// Asking first lets an operator make the table, and give this user no right but to insert.
	var exists bool
	if err := p.conn.QueryRow(ctx, `SELECT to_regclass('stayline_records') IS NOT NULL`).Scan(&exists); err != nil || exists {
		return err
	}
	if _, err := p.conn.Exec(ctx, createTable); err != nil {
		return fmt.Errorf("creating the table stayline_records: %w", err)
	}
	return nil
}

// Close implements archive.Sink.
func (p *Postgres) Close() {
	if p.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = p.conn.Close(ctx) // The socket closes either way.
		p.conn = nil
	}
}
