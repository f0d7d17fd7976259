package judge_test

import (
	"testing"
	"time"

	"stayline/internal/lab/trace"
)

func TestAFaultsReportSaysWhatItsPhonesAndNewCallsMet(t *testing.T) {
	y := newStory(t)
	y.refuse(10.4, 503)
	y.log(26, trace.Event{Registration: &trace.Registration{Server: sip(1), Reason: trace.Reconnect, Started: at(26), Status: 200}})
	if cut := y.judge().Faults[0]; cut.NewCallsAfter != 400 || cut.Reconnections != 1 {
		t.Errorf("new calls after %v ms, and %d reconnections", cut.NewCallsAfter, cut.Reconnections)
	}
	y.addCall(&trace.Call{ID: 6, Kind: trace.Internal, Started: at(11), Rang: at(13), Setup: 2 * time.Second, Status: 487, StatusAt: at(14)})
	if faults := y.judge().Faults; faults[0].NewCallsAfter != 1000 || faults[1].NewCallsAfter != 0 {
		t.Errorf("with a slow call, new calls after %v and %v ms", faults[0].NewCallsAfter, faults[1].NewCallsAfter)
	}
}
