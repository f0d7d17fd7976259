package billing

import (
	"cmp"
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
	"billable_ms", "direction", "cause", "takeovers", "legs", "from_name", "status", "codec", "hung_up_by", "silent_ms", "doubt_ms",
	"queue", "queue_outcome", "wait_ms", "agent", "talk_ms", "queues",
}

var legHeading = []string{
	"id", "leg", "tenant", "from", "to", "started_at", "ended_at", "direction", "cause",
	"party", "trunk", "sip_call_id", "billable_ms", "packets", "lost_packets", "jitter_ms", "status", "codec", "leg_tenant",
	"reported_lost_packets", "round_trip_ms", "doubt_ms", "queue", "wait_ms", "agent",
}

// WriteCSV writes a row for each call, or for each leg.
func WriteCSV(out io.Writer, calls iter.Seq2[records.Record, error], byLeg bool) error {
	file, first, write := csv.NewWriter(out), heading, writeCall
	if byLeg {
		first, write = legHeading, writeLegs
	}
	if err := file.Write(first); err != nil {
		return err
	}
	for r, err := range calls {
		if err == nil {
			err = write(file, &r)
		}
		if err != nil {
			return err
		}
	}
	file.Flush()
	return file.Error()
}

// jsonCell escapes semicolons, so that a spreadsheet which splits on them finds no formula inside.
func jsonCell(list any) (string, error) {
	text, err := json.Marshal(list)
	return strings.ReplaceAll(string(text), ";", `\u003b`), err
}

// queueCells describes the first stay that an agent answered, or else the last, with all the waiting until then.
func queueCells(stays []records.Visit) ([6]string, error) {
	var waited int64
	for i, stay := range stays {
		if waited += stay.WaitMS; stay.Agent != "" || i == len(stays)-1 {
			all, err := jsonCell(stays)
			return [...]string{sheet.Text(stay.Queue), string(stay.Outcome), strconv.FormatInt(waited, 10), sheet.Text(stay.Agent), strconv.FormatInt(stay.TalkMS, 10), all}, err
		}
	}
	return [6]string{}, nil
}

// agentCells describes the stay that a leg answered.
func agentCells(stays []records.Visit, leg records.Leg) (queue, wait, agent string) {
	for _, stay := range stays {
		if stay.Agent != "" && stay.SIPCallID == leg.SIPCallID {
			return sheet.Text(stay.Queue), strconv.FormatInt(stay.WaitMS, 10), sheet.Text(stay.Agent)
		}
	}
	return "", "", ""
}

func writeCall(file *csv.Writer, r *records.Record) error {
	legs, err := jsonCell(r.Legs)
	if err != nil {
		return err
	}
	queued, err := queueCells(r.Queues)
	if err != nil {
		return err
	}
	answered := ""
	if r.AnsweredAt != nil {
		answered = r.AnsweredAt.Format(timeLayout)
	}
	return file.Write(append([]string{
		string(r.ID), sheet.Text(r.SIPCallID), sheet.Text(r.Tenant), sheet.Text(r.From), sheet.Text(r.To),
		r.StartedAt.Format(timeLayout), answered, r.EndedAt.Format(timeLayout), strconv.FormatInt(r.BillableMS, 10),
		r.Direction, sheet.Text(r.Cause), strconv.Itoa(r.Takeovers), legs, sheet.Text(r.FromName),
		status(r.Status), sheet.Text(r.Codec), sheet.Text(r.HungUpBy), strconv.FormatInt(r.SilentMS, 10), strconv.FormatInt(r.DoubtMS, 10),
	}, queued[:]...))
}

func status(code int) string {
	if code == 0 {
		return ""
	}
	return strconv.Itoa(code)
}

func writeLegs(file *csv.Writer, r *records.Record) error {
	for i, leg := range r.Legs {
		reportedLost, roundTrip := leg.Reported.Cells()
		queue, wait, agent := agentCells(r.Queues, leg)
		if err := file.Write([]string{
			string(r.ID), strconv.Itoa(i + 1), sheet.Text(r.Tenant), sheet.Text(r.From), sheet.Text(r.To),
			r.StartedAt.Format(timeLayout), r.EndedAt.Format(timeLayout), r.Direction, sheet.Text(r.Cause),
			sheet.Text(leg.Party), sheet.Text(leg.Trunk), sheet.Text(leg.SIPCallID), strconv.FormatInt(leg.BillableMS, 10),
			strconv.FormatUint(leg.Packets, 10), strconv.FormatUint(leg.LostPackets, 10), strconv.FormatFloat(leg.JitterMS, 'f', 1, 64),
			status(leg.Status), sheet.Text(leg.Codec), sheet.Text(cmp.Or(leg.Tenant, r.Tenant)),
			reportedLost, roundTrip, strconv.FormatInt(leg.DoubtMS, 10), queue, wait, agent,
		}); err != nil {
			return err
		}
	}
	return nil
}
