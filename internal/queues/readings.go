package queues

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"stayline/internal/base/codec"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
	"stayline/internal/store/replica"
)

// A queue's counts only grow. As with a meter, those of a day are the present ones less a reading from its midnight.
// Every time zone's midnight begins a quarter of an hour, so a tenant whose counts have changed gets a reading at each.

// quarter counts quarters of an hour since 1970.
type quarter int64

const (
	quartersKept quarter = 4 * 26 // The longest day.
	lastQuarter  quarter = 99_999_999

	// readKey is that of the last quarter for which every tenant has been read.
	readKey = "queue-readings"
)

func quarterOf(t time.Time) quarter { return quarter(t.Unix() / (15 * 60)) }

// outcomes are a queue's counts of the callers who have left it.
type outcomes struct {
	Answered       int64 `cbor:"1,keyasint,omitzero" level:"2"`
	Abandoned      int64 `cbor:"2,keyasint,omitzero" level:"2"`
	CalledBack     int64 `cbor:"3,keyasint,omitzero" level:"2"`
	Overflowed     int64 `cbor:"4,keyasint,omitzero" level:"2"`
	AnsweredWaitMS int64 `cbor:"5,keyasint,omitzero" level:"2"`
}

// reading has a tenant's outcomes by queue.
type reading map[string]outcomes

func (c Counts) outcomes() outcomes {
	return outcomes{c.Answered, c.Abandoned, c.CalledBack, c.Overflowed, c.AnsweredWaitMS}
}

func (c Counts) less(o outcomes) Counts {
	c.Joined -= o.Answered + o.Abandoned + o.CalledBack + o.Overflowed
	c.Answered -= o.Answered
	c.Abandoned -= o.Abandoned
	c.CalledBack -= o.CalledBack
	c.Overflowed -= o.Overflowed
	c.AnsweredWaitMS -= o.AnsweredWaitMS
	return c
}

func (c Centre) readingsPrefix() string { return c.tenant().Key("queue-reading/") }

// readingKey sorts the newest first.
func (c Centre) readingKey(at quarter) string {
	return fmt.Sprintf("%s%08d", c.readingsPrefix(), lastQuarter-at)
}

// readingAt returns the last reading up to a quarter, and when that was taken. Without one, all was 0.
func (c Centre) readingAt(ctx context.Context, at quarter) (reading, quarter, error) {
	page, err := ledger.Notebook{Log: c.Log}.Find(ctx, notes.Query{Prefix: c.readingsPrefix(), From: c.readingKey(at), Limit: 1})
	if err != nil || len(page.Notes) == 0 {
		return reading{}, 0, err
	}
	found, badValue := codec.Decode[reading](page.Notes[0].Value)
	before, badKey := strconv.Atoi(strings.TrimPrefix(page.Notes[0].Key, c.readingsPrefix()))
	return found, lastQuarter - quarter(before), cmp.Or(badValue, badKey)
}

func lastRead(ctx context.Context, log replica.Log) (quarter, []byte, error) {
	page, err := ledger.Notebook{Log: log}.Find(ctx, notes.Named(readKey))
	return quarter(notes.Count(page.Value(readKey))), page.Value(readKey), err
}

// ReportsSince is Reports without the callers who had left by the last midnight of some time zone.
func (c Centre) ReportsSince(ctx context.Context, queues []directory.Queue, midnight time.Time) ([]Report, error) {
	read, _, err := lastRead(ctx, c.Log)
	if err != nil {
		return nil, err
	}
	before, _, err := c.readingAt(ctx, quarterOf(midnight))
	if err != nil {
		return nil, err
	}
	reports, err := c.Reports(ctx, queues)
	for i, report := range reports {
		earlier := before[report.Extension].beyond(report.baseline)
		if read < quarterOf(midnight) { // The reading is about to be taken.
			earlier = report.outcomes()
		}
		reports[i].Counts = report.less(earlier)
	}
	return reports, err
}

// Meter takes the readings. Any number of them may, and die at any point.
type Meter struct {
	Log  replica.Log
	read quarter
}

// Read does nothing but at its first call in each quarter of an hour.
func (m *Meter) Read(ctx context.Context, dir *directory.Snapshot, now time.Time) error {
	if m.read >= quarterOf(now) {
		return nil
	}
	read, was, err := lastRead(ctx, m.Log)
	if m.read = read; err != nil || read >= quarterOf(now) {
		return err
	}
	var centres []Centre
	for ref := range dir.Refs(directory.KindTenant, "", "") {
		if dir.HasQueues(ref.Name) {
			centres = append(centres, Centre{m.Log, dir, ref.Name, now})
		}
	}
	if _, err := Gather(ctx, centres, func(ctx context.Context, c Centre) ([]notes.Result, error) { return c.read(ctx, read) }); err != nil {
		return err
	}
	done := notes.Txn{If: []notes.Condition{{Key: readKey, Value: was}}, Add: []notes.Addend{{Key: readKey, N: int64(quarterOf(now) - read)}}}
	_, err = ledger.Notebook{Log: m.Log}.Commit(ctx, done)
	return err
}

// read dates a reading just after the last round. If that was long ago, the cluster has been down since.
func (c Centre) read(ctx context.Context, lastRound quarter) ([]notes.Result, error) {
	last, taken, err := c.readingAt(ctx, lastQuarter)
	at := max(lastRound, taken) + 1
	if err != nil || at > quarterOf(c.Now) {
		return nil, err
	}
	queues := c.Directory.Queues(c.Tenant)
	found, err := ledger.Get(ctx, c.Log, Tally(c.tenant(), queues))
	if err != nil {
		return nil, err
	}
	next := maps.Clone(last) // A deleted queue's counts stay, as the next one's baseline.
	for i, q := range queues {
		if now := CountsIn(found, i, c.Now).outcomes(); now != last[q.Extension] {
			next[q.Extension] = now
		}
	}
	if maps.Equal(last, next) {
		return nil, nil
	}
	book, key := ledger.Notebook{Log: c.Log}, c.readingKey(at)
	old, err := book.Find(ctx, notes.Query{Prefix: c.readingsPrefix(), From: c.readingKey(quarterOf(c.Now) - quartersKept), Limit: int(quartersKept)})
	if err != nil {
		return nil, err
	}
	txn := notes.Txn{If: []notes.Condition{notes.Absent(key)}, Put: []notes.Note{{Key: key, Value: codec.Encode(next)}}}
	for _, note := range old.Notes[min(1, len(old.Notes)):] { // The newest of them still holds for later quarters.
		txn.Put = append(txn.Put, notes.Note{Key: note.Key})
	}
	return book.Commit(ctx, txn)
}
