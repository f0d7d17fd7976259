package billing

import (
	"encoding/csv"
	"encoding/json"
	"io"
	"iter"
	"strconv"
	"strings"

	"stayline/internal/base/sheet"
	"stayline/internal/records"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

var heading = []string{
	"id", "sip_call_id", "tenant", "from", "to", "started_at", "answered_at", "ended_at",
	"billable_ms", "direction", "cause", "takeovers", "legs", "from_name",
}

// WriteCSV writes a row for each call, with its legs as JSON in one cell. Its semicolons are escaped, so
// that a spreadsheet which splits on them finds no formula inside.
func WriteCSV(out io.Writer, calls iter.Seq2[records.Record, error]) error {
	rows := csv.NewWriter(out)
	if err := rows.Write(heading); err != nil {
		return err
	}
	for r, err := range calls {
		if err != nil {
			return err
		}
		legs, err := json.Marshal(r.Legs)
		if err != nil {
			return err
		}
		answered := ""
		if r.AnsweredAt != nil {
			answered = r.AnsweredAt.Format(timeLayout)
		}
		if err := rows.Write([]string{
			string(r.ID), sheet.Text(r.SIPCallID), sheet.Text(r.Tenant), sheet.Text(r.From), sheet.Text(r.To),
			r.StartedAt.Format(timeLayout), answered, r.EndedAt.Format(timeLayout), strconv.FormatInt(r.BillableMS, 10),
			r.Direction, sheet.Text(r.Cause), strconv.Itoa(r.Takeovers), strings.ReplaceAll(string(legs), ";", `\u003b`), sheet.Text(r.FromName),
		}); err != nil {
			return err
		}
	}
	rows.Flush()
	return rows.Error()
}
