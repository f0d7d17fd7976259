package billing

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"stayline/internal/records"
)

func TestPeriods(t *testing.T) {
	for selection, want := range map[Selection]string{
		{Month: "2027-03", Zone: "America/New_York"}:                               "2027-03-01T05:00:00Z 2027-04-01T04:00:00Z",
		{Month: "2026-12", Zone: "Asia/Kathmandu"}:                                 "2026-11-30T18:15:00Z 2026-12-31T18:15:00Z",
		{Month: "2023-09", Zone: "America/Asuncion"}:                               "2023-09-01T04:00:00Z 2023-10-01T04:00:00Z", // October began at 01:00.
		{Month: "2020-10", Zone: "America/Havana"}:                                 "2020-10-01T04:00:00Z 2020-11-01T04:00:00Z", // November had two midnights.
		{Since: "2027-01-02", Until: "2027-01-02 18:30", Zone: "Europe/Berlin"}:    "2027-01-01T23:00:00Z 2027-01-02T17:30:00Z",
		{Since: "2027-01-02T00:00:00Z", Until: "2027-01-03", Zone: "Europe/Paris"}: "2027-01-02T00:00:00Z 2027-01-02T23:00:00Z",
		{Month: "01/2027"}:                         "must be written as",
		{Since: "01/02/2027"}:                      "must be written as",
		{Since: "2027-02-01", Until: "2027-01-01"}: "since must be before",
		{Month: "2027-01", Since: "2027-01-01"}:    "either",
		{Zone: "Local"}:                            "unknown time zone",
	} {
		period, err := selection.Period()
		got := period.Since.UTC().Format(time.RFC3339) + " " + period.Until.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%+v: got %s, want %s", selection, got, want)
		}
	}
}

func TestACallersTextStaysTextInCSV(t *testing.T) {
	for name, want := range map[string]string{
		"=1+1": "'=1+1", " @SUM(A1)": "' @SUM(A1)", "\t-2+3": "'\t-2+3", "+1+cmd|x": "'+1+cmd|x",
		"+12025550100": "+12025550100", "O'Neil, \"Al\"\nx": "O'Neil, \"Al\"\nx", "x;=1+1": "x;'=1+1",
	} {
		var out strings.Builder
		err := WriteCSV(&out, func(yield func(records.Record, error) bool) { yield(records.Record{From: name, FromName: name}, nil) }, false)
		rows, _ := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || len(rows) != 2 || rows[1][3] != want || rows[1][13] != want {
			t.Errorf("%q became %q, %v", name, rows, err)
		}
	}
}

func TestCSVHasTheStaysInQueuesAfterTheReleasedColumns(t *testing.T) {
	call := records.Record{Legs: []records.Leg{{}, {SIPCallID: "a"}, {SIPCallID: "b"}}, Queues: []records.Visit{
		{Queue: "600", WaitMS: 30_000, Outcome: records.Overflowed},
		{Queue: "601", WaitMS: 4000, Outcome: records.Answered, Agent: "101", SIPCallID: "a", TalkMS: 9000},
		{Queue: "602", WaitMS: 500, Outcome: records.Answered, Agent: "102", SIPCallID: "b", TalkMS: 70_000},
	}}
	abandoned := records.Record{Queues: []records.Visit{call.Queues[0], {Queue: "601", WaitMS: 2000, Outcome: records.Abandoned}}}
	added := func(r records.Record, byLeg bool) (added [][]string) {
		var out strings.Builder
		if err := WriteCSV(&out, func(yield func(records.Record, error) bool) { yield(r, nil) }, byLeg); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			added = append(added, row[map[bool]int{false: 19, true: 22}[byLeg]:])
		}
		return added
	}
	for want, got := range map[string][][]string{
		`[[queue queue_outcome wait_ms agent talk_ms queues] [601 answered 34000 101 9000 [{"tenant":"","queue":"600"`: added(call, false),
		"[601 abandoned 32000  0 [{": added(abandoned, false),
		"queues] [     ]]":           added(records.Record{}, false),
		"[[queue wait_ms agent] [  ] [601 4000 101] [602 500 102]]": added(call, true),
	} {
		if !strings.Contains(fmt.Sprint(got), want) {
			t.Errorf("want %s in %v", want, got)
		}
	}
}
