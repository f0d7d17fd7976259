package judge_test

import (
	"testing"

	"stayline/internal/lab/scenario"
	"stayline/internal/records"
)

func TestOnlyACallerWhomTheHeirAnsweredNeedsNoReinviteThoughTheFenceIsSeenLate(t *testing.T) {
	for _, c := range []struct {
		kind                    scenario.FaultKind
		heard, recorded, missed float64
	}{
		{scenario.ProcessKill, 10.12, 10.11, 0},
		{scenario.ProcessKill, 10.12, 9.99, 1},
		{scenario.ProcessKill, 9.99, 10.11, 1},
		{scenario.Partition, 10.12, 10.11, 1},
	} {
		y := newStory(t)
		y.scenario.Faults[0].Kind, y.reinvite.Method = c.kind, "OPTIONS"
		y.ends[movedEnd].Caller, y.calls[1].Answered = true, at(c.heard)
		y.observed.Records[0].AnsweredAt, y.observed.Records[0].Owners = new(wall(c.recorded)), []records.Owner{{Epoch: 2, Since: wall(10.1)}}
		if got := y.judge().Pass[scenario.MissingReinvites].Measured; got != c.missed {
			t.Errorf("%+v: %v are missed", c, got)
		}
	}
}
