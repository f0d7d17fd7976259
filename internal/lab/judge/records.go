package judge

import (
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// judgeRecords matches the records to the endpoints' own list of calls.
func (j *judge) judgeRecords() {
	made := map[string]bool{}
	for _, c := range j.calls {
		made[c.SIPCallID] = true
		// A call that was refused before anyone rang may never have been admitted.
		admitted := c.Rang != 0 || c.Answered != 0 || c.Status != 0 && !c.Refused
		switch {
		case len(c.records) > 1:
			j.count(scenario.DuplicateRecords, "%v has %d records", c, len(c.records))
		case len(c.records) == 0 && admitted:
			j.count(scenario.MissingRecords, "%v (%s), with status %d", c, c.SIPCallID, c.Status)
		case len(c.records) == 0, c.Kind == trace.Retrieval && c.records[0].Cause == "picked_up": // The parked call's record has its leg.
		case c.Answered != 0 && c.records[0].AnsweredAt == nil:
			j.count(scenario.MissingRecords, "%v was answered at %v, and its record says that it never was", c, c.Answered)
		default:
			j.judgeBill(c)
		}
	}
	for _, record := range j.observed.Records {
		if !made[record.SIPCallID] && !j.logMissing {
			j.count(scenario.DuplicateRecords, "record %s (%s) is of no call that was made", record.ID, record.SIPCallID)
		}
	}
	j.traffic.Records = len(j.observed.Records)
}
