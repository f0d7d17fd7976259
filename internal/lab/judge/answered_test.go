package judge_test

import (
	"testing"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

func (y *story) wantRinging() { y.scenario.Pass[scenario.LostRingingCalls] = 0 }

// ring has a call ring phone 9 in vain.
func (y *story) ring(call trace.CallID, from, to float64) {
	y.ends[trace.EndID(call)*10].Caller, y.ends[trace.EndID(call)*10+1].Caller = true, true
	y.log(to, trace.Event{End: &trace.End{
		ID: trace.EndID(1000 * to), Call: call, Party: trace.Party{Phone: 9, Trunk: -1}, Invited: at(from), Ended: at(to), Cause: trace.Unanswered,
	}})
}

// enter has a caller in menu 77 type 78.
func (y *story) enter(call trace.CallID, seconds float64, reached string) {
	y.log(seconds, trace.Event{Entry: &trace.Entry{Call: call, Menu: "77", Started: at(seconds - 2), Typed: "78", Reached: reached}})
}

// leave has a caller speak from 5 s, and the mailbox have a file for each number of stored packets.
func (y *story) leave(call trace.CallID, spoken int, stored ...int) *trace.Message {
	c := y.calls[call]
	c.Kind, c.Message = trace.Voicemail, &trace.Message{From: at(5), To: at(25), Packets: spoken}
	for _, packets := range stored {
		y.observed.Messages = append(y.observed.Messages, judge.Message{Call: y.observed.Records[call-1].ID, Packets: map[trace.CallID]int{call: packets}})
	}
	return c.Message
}

func TestAFaultMayCostAnEntryAndASecondOfAMessage(t *testing.T) {
	y := newStory(t)
	y.wantRinging()
	y.ring(3, 0.6, 1)
	y.enter(1, 10.5, "77")
	y.enter(1, 14, "78")
	y.leave(1, 2500, 2440)
	y.leave(3, 20)
	report := y.judge()
	if got := report.Traffic; report.Verdict != judge.Pass || got.MenuEntries != 2 || got.AskedAgain != 1 || got.MessagesHit != 1 || got.MessageLack.Worst != 1200 {
		t.Errorf("%+v\n%s", got, report.Summary())
	}
}
