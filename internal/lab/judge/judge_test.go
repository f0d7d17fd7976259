package judge_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

func missed(results map[scenario.Figure]judge.Result) []scenario.Figure {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(results)), func(figure scenario.Figure) bool { return results[figure].OK })
}

func TestSoundRunPasses(t *testing.T) {
	report := newStory(t).judge()
	if report.Verdict != judge.Pass || len(missed(report.Goal)) > 0 {
		t.Fatal(report.Summary())
	}
	cut := report.Faults[0]
	got := []float64{
		float64(cut.CallsHit), float64(cut.CallsOwned), float64(cut.Reinvites), float64(cut.EndsLeftAlone), float64(cut.PhonesRang),
		cut.Silence["udp_nat"].Worst, cut.Silence["all"].Worst, cut.Phases["claimed"], report.Pass[scenario.DrainGapUnder].Measured,
	}
	if want := []float64{1, 1, 1, 1, 1, 230, 240, 200, 40}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

type doctored struct {
	name   string
	figure scenario.Figure
	doctor func(*story)
}

// broken has, for every figure under `pass`, at least one run that must fail it and no other.
var broken = []doctored{
	{"too few calls", scenario.MinCallsHit, func(y *story) { y.scenario.Pass[scenario.MinCallsHit] = 2 }},
	{"long silence", scenario.SilenceMax, func(y *story) { y.gap(movedEnd, 11, 16.1) }},
	{"long silence without a fault", scenario.SilenceMax, func(y *story) { y.gap(bystanderEnd, 41, 46.1) }},
	{"silence that outlasts a safety_only fault", scenario.SilenceMax, func(y *story) {
		y.scenario.Faults[0].Expect = scenario.SafetyOnly
		y.gap(movedEnd, 11, 35.1)
	}},
	{"gap of exactly the drain's limit", scenario.DrainGapUnder, func(y *story) { y.gap(drainedEnd, 31, 31.2) }},
	{"drain in a scenario that gives it no limit", scenario.DrainGapUnder, func(y *story) {
		delete(y.scenario.Pass, scenario.DrainGapUnder)
		y.gap(drainedEnd, 31, 31.2)
	}},
	{"drain that is only expected to be survived", scenario.DrainGapUnder, func(y *story) {
		y.scenario.Faults[1].Expect = scenario.Survive
		y.gap(drainedEnd, 31, 31.2)
	}},
	{"phone registered on the side of a cut that worked on", scenario.BystanderReregisters, func(y *story) {
		y.observed.Faults[0].Across = append(y.observed.Faults[0].Across, "s4")
		y.log(11, trace.Event{Registration: &trace.Registration{Server: sip(4), Reason: trace.Reconnect, Started: at(11)}})
	}},
	{"lost call", scenario.LostSavedCalls, func(y *story) { y.calls[1].Lost = "patience" }},
	{"two owners in one epoch", scenario.DoubleOwners, func(y *story) {
		y.change(40, judge.Change{Call: &judge.Ownership{ID: "c3", Owner: 2, Epoch: 1}})
	}},
	{"address taken from a live server", scenario.DoubleOwners, func(y *story) {
		y.change(40, judge.Change{Address: &judge.Holding{IP: ip(4), Holder: 2, Epoch: 2}})
	}},
	{"stale BYE obeyed", scenario.StaleActionsAccepted, func(y *story) {
		y.log(10.22, trace.Event{Request: &trace.Request{End: movedEnd, Method: "BYE", CSeq: 1<<16 + 5, Status: 200, Stale: true}})
	}},
	{"old owner's BYE to an end left alone", scenario.StaleActionsAccepted, func(y *story) {
		y.log(12, trace.Event{Request: &trace.Request{End: localEnd, Method: "BYE", CSeq: 1<<16 + 5, Status: 200}})
	}},
	{"old owner's request by UDP just after the takeover", scenario.StaleActionsAccepted, func(y *story) { y.leftOver("udp", 1, 10.6) }},
	{"old owner's request on a connection that has just moved", scenario.StaleActionsAccepted, func(y *story) { y.leftOver("tls", 1, 10.6) }},
	{"old owner's request on a connection that did not move", scenario.StaleActionsAccepted, func(y *story) { y.leftOver("tls", 2, 10.6) }},
	{"old owner's request long after its connection moved", scenario.StaleActionsAccepted, func(y *story) { y.leftOver("tls", 1, 11.3) }},
	{"old owner's request behind the new owner's", scenario.StaleActionsAccepted, func(y *story) { y.leftOver("tls", 1, 10.6).Stale = true }},
	{"old owner's request through a holder that outlived the claim", scenario.StaleActionsAccepted, func(y *story) {
		y.change(12, judge.Change{Server: &judge.Server{Incarnation: 9, Name: "s1", Fenced: true}})
		y.change(-11, judge.Change{Address: &judge.Holding{IP: ip(9), Holder: 9, Epoch: 1}})
		y.change(12.1, judge.Change{Address: &judge.Holding{IP: ip(9), Holder: 2, Epoch: 2}})
		y.leftOver("tls", 9, 12.2)
	}},
	{"old owner's response", scenario.StaleActionsAccepted, func(y *story) {
		y.log(10, trace.Event{Reply: &trace.Reply{End: localEnd, Method: "INVITE", Status: 200, Epoch: 1}})
		y.log(12, trace.Event{Reply: &trace.Reply{End: localEnd, Method: "INVITE", Status: 200, Epoch: 1}})
	}},
	{"old owner's ACK", scenario.StaleActionsAccepted, func(y *story) {
		y.log(12, trace.Event{Reply: &trace.Reply{End: movedEnd, Method: "ACK", Epoch: 1}})
		y.log(12, trace.Event{Reply: &trace.Reply{End: movedEnd, Method: "ACK", Epoch: 2}})
	}},
	{"stale audio", scenario.StaleActionsAccepted, func(y *story) {
		y.log(12, trace.Event{OddAudio: &trace.OddAudio{End: movedEnd, Kind: trace.StaleAudio}})
	}},
	{"stale trunk REGISTER", scenario.StaleActionsAccepted, func(y *story) {
		y.log(11, trace.Event{TrunkBinding: &trace.TrunkBinding{CSeq: 2<<16 + 1, Status: 200}})
		y.log(12, trace.Event{TrunkBinding: &trace.TrunkBinding{CSeq: 1<<16 + 9, Status: 200}})
	}},
	{"packet a millisecond past the lease", scenario.ActionsAfterLease, func(y *story) { y.observed.Emissions[0].To = at(10.161) }},
	{"packet past any lease that may be asked for", scenario.ActionsAfterLease, func(y *story) {
		y.observed.Isolations[0].Lengthened = time.Minute
		y.observed.Emissions[0] = judge.Emission{Node: "s1", Source: ip(9), From: at(10.65), To: at(10.65), Packets: 1}
	}},
	{"packet from a lost address after the repair", scenario.ActionsAfterLease, func(y *story) {
		y.observed.Emissions[0].From, y.observed.Emissions[0].To = at(20.01), at(20.02)
	}},
	{"announcement by the incarnation that lost the address", scenario.ActionsAfterLease, func(y *story) { y.emitAfterRejoin(trace.Announcement, 20.01) }},
	{"answer to ARP for an address that has not been handed back", scenario.ActionsAfterLease, func(y *story) { y.emitAfterRejoin("arp", 22) }},
	{"packet from a lost address on a minority's loan", scenario.ActionsAfterLease, func(y *story) { y.emitOnLoan("s1", y.scenario.StoreMembers/2, 22.3) }},
	{"packet long after a hand-over that followed a loan", scenario.ActionsAfterLease, func(y *story) { y.handOnAfterLoan(26.1) }},
	{"packet a millisecond past a loan", scenario.ActionsAfterLease, func(y *story) { y.emitOnLoan("s4", y.scenario.StoreMembers, 22.401) }},
	{"second contact at a carrier", scenario.DoubleRegistrations, func(y *story) {
		y.log(11, trace.Event{TrunkBinding: &trace.TrunkBinding{Status: 200, Displaced: "sip:old"}})
	}},
	{"second contact refused by a carrier", scenario.DoubleRegistrations, func(y *story) {
		y.log(11, trace.Event{TrunkBinding: &trace.TrunkBinding{Status: 403}})
	}},
	{"phone bound twice", scenario.DoubleRegistrations, func(y *story) { y.bind("a", "a") }},
	{"phone taken for two devices", scenario.DoubleRegistrations, func(y *story) { y.bind("a", "b") }},
	{"phone taken for two devices while another lost power", scenario.DoubleRegistrations, func(y *story) { y.reboot(8); y.bind("a", "b") }},
	{"phone bound twice after it lost power", scenario.DoubleRegistrations, func(y *story) { y.reboot(7); y.bind("a", "b", "b") }},
	{"phone taken for three devices after it lost power once", scenario.DoubleRegistrations, func(y *story) { y.reboot(7); y.bind("a", "b", "c") }},
	{"reused CSeq", scenario.DialogErrors, func(y *story) { y.log(11, trace.Event{DialogError: &trace.DialogError{Kind: "cseq"}}) }},
	{"crossed audio", scenario.DialogErrors, func(y *story) { y.log(11, trace.Event{OddAudio: &trace.OddAudio{Kind: trace.WrongCallAudio}}) }},
	{"overheard voice", scenario.OverheardAudio, func(y *story) { y.log(11, trace.Event{OddAudio: &trace.OddAudio{Kind: trace.OverheardAudio}}) }},
	{"end still up", scenario.StuckCalls, func(y *story) { y.ends[localEnd].Cause = trace.Stuck }},
	{"call still stored", scenario.StuckCalls, func(y *story) { y.observed.LiveCalls = []ident.CallID{"c1"} }},
	{"phone did not ring", scenario.UnreachableRegistrations, func(y *story) { y.calls[4].Rang = 0 }},
	{"other server's phone registered", scenario.BystanderReregisters, func(y *story) {
		y.log(11, trace.Event{Registration: &trace.Registration{Server: sip(4), Reason: trace.Reconnect, Started: at(11)}})
	}},
	{"victim's phone registered early long after it was back", scenario.BystanderReregisters, func(y *story) {
		y.log(26, trace.Event{Registration: &trace.Registration{Server: sip(1), Reason: trace.Reconnect, Started: at(26), Status: 200}})
		y.log(45, trace.Event{Registration: &trace.Registration{Server: sip(1), Reason: trace.Reconnect, Started: at(45)}})
	}},
	{"other server's phone registered under safety_only", scenario.BystanderReregisters, func(y *story) {
		y.scenario.Faults[0].Expect = scenario.SafetyOnly
		y.log(11, trace.Event{Registration: &trace.Registration{Server: sip(4), Reason: trace.Reconnect, Started: at(11)}})
	}},
	{"server fenced without a fault", scenario.FalseTakeovers, func(y *story) {
		y.change(62, judge.Change{Server: &judge.Server{Incarnation: 4, Name: "s4", Fenced: true}})
	}},
	{"other server's ringing call dropped", scenario.WrongRefusals, func(y *story) { y.dropRinging(10.1, 4) }},
	{"ringing call dropped by a drain", scenario.WrongRefusals, func(y *story) { y.dropRinging(30, 3) }},
	{"lost call in a starved run", scenario.LostSavedCalls, func(y *story) {
		y.calls[1].Lost = "patience"
		y.log(40, trace.Event{Progress: &trace.Progress{SignalLate: time.Second}})
	}},
	{"ringing call lost with its server", scenario.LostRingingCalls, func(y *story) { y.wantRinging(); y.dropRinging(10.1, 1) }},
	{"phone rung twice", scenario.LostRingingCalls, func(y *story) { y.wantRinging(); y.ring(3, 0.6, 0.7); y.ring(3, 0.8, 1) }},
	{"menu's phone stops ringing", scenario.LostRingingCalls, func(y *story) { y.wantRinging(); y.calls[1].Kind = trace.Menu; y.ring(1, 9, 10.3) }},
	{"lost digit", scenario.WrongDigits, func(y *story) { y.enter(1, 10.5, "8") }},
	{"doubled digit", scenario.WrongDigits, func(y *story) { y.enter(1, 10.5, "788") }},
	{"entry without an answer", scenario.WrongDigits, func(y *story) { y.enter(1, 10.5, "") }},
	{"asked again in another call's fault", scenario.WrongDigits, func(y *story) { y.enter(3, 10.5, "77") }},
	{"asked again long after a fault", scenario.WrongDigits, func(y *story) { y.enter(1, 29, "77") }},
	{"no message", scenario.LostMessages, func(y *story) { y.leave(1, 2500) }},
	{"no short message that was confirmed", scenario.LostMessages, func(y *story) { y.leave(1, 40).Confirmed = true }},
	{"no beep", scenario.LostMessages, func(y *story) { y.calls[3].Kind = trace.Voicemail }},
	{"two messages", scenario.LostMessages, func(y *story) { y.leave(1, 2500, 2500, 2500) }},
	{"message that lacks more than its gap and a second", scenario.LostMessages, func(y *story) { y.leave(1, 2500, 2420) }},
	{"message that lacks half a second without a fault", scenario.LostMessages, func(y *story) { y.leave(3, 2500, 2475) }},
	{"another call's audio in a message", scenario.LostMessages, func(y *story) { y.leave(3, 2500, 2500); y.observed.Messages[0].Packets[2] = 1 }},
	{"message of a call to a phone", scenario.LostMessages, func(y *story) { y.observed.Messages = []judge.Message{{Call: "c2"}} }},
	{"no record", scenario.MissingRecords, func(y *story) { y.observed.Records = slices.Delete(y.observed.Records, 2, 3) }},
	{"answered call recorded as unanswered", scenario.MissingRecords, func(y *story) { y.observed.Records[2].AnsweredAt = nil }},
	{"two records", scenario.DuplicateRecords, func(y *story) { y.observed.Records = append(y.observed.Records, y.observed.Records[0]) }},
	{"overbilled", scenario.WrongBills, func(y *story) { y.hangUp(60, 61.1) }},
	{"billed while the other end waited for a transfer that was given up", scenario.WrongBills, func(y *story) {
		y.log(50, trace.Event{Request: &trace.Request{End: localEnd, Method: "NOTIFY", CSeq: 2<<16 + 9, Status: 200, Prompted: true}})
		y.log(55, trace.Event{Action: &trace.Action{End: localEnd, Call: 1, Kind: "blind_transfer", Started: at(40)}})
		y.ends[localEnd].Ended, y.ends[movedEnd].Ended = at(60), at(65)
		y.hangUp(60, 65)
	}},
	{"short in a fault, without a doubt", scenario.WrongBills, func(y *story) { y.hangUp(18, 10) }},
	{"short by more than its doubt", scenario.WrongBills, func(y *story) { y.hangUp(18, 10); y.observed.Records[0].DoubtMS = 7000 }},
	{"a doubt without a fault", scenario.WrongBills, func(y *story) { y.hangUp(60, 60); y.observed.Records[0].DoubtMS = 2000 }},
	{"underbilled", scenario.WrongBills, func(y *story) { y.hangUp(60, 58.9) }},
	{"billed for a fault after hanging up in it", scenario.WrongBills, func(y *story) { y.hangUp(12, 13.1) }},
	{"not billed for the time before a fault", scenario.WrongBills, func(y *story) { y.hangUp(12, 4.5) }},
	{"record of no call", scenario.DuplicateRecords, func(y *story) {
		y.observed.Records = append(y.observed.Records, records.Record{ID: "c9", SIPCallID: "sip9"})
	}},
	{"inherited address taken for local", scenario.MissingReinvites, func(y *story) { y.reinvite.Method = "OPTIONS" }},
	{"local phone disturbed", scenario.NeedlessReinvites, func(y *story) {
		y.log(10.21, trace.Event{Request: &trace.Request{End: localEnd, Method: "INVITE", CSeq: 2<<16 + 1, Status: 200}})
	}},
	{"500 during a takeover", scenario.WrongRefusals, func(y *story) { y.refuse(10.1, 500) }},
	{"503 long after", scenario.WrongRefusals, func(y *story) { y.refuse(25.5, 503) }},
	{"503 to a caller that had given up", scenario.WrongRefusals, func(y *story) { y.refuse(25.5, 503); y.calls[5].Refused = false }},
	{"no record of a call cancelled before it rang", scenario.MissingRecords, func(y *story) { y.refuse(25.5, 487); y.calls[5].Refused = false }},
	{"503 while one server has room", scenario.WrongRefusals, func(y *story) { y.scenario.MaxCalls = 1; y.refuse(45, 503) }},
	{"503 one call short of max_calls", scenario.WrongRefusals, func(y *story) { y.scenario.MaxCalls = 2; y.refuse(25.5, 503) }},
	{"500 from full servers", scenario.WrongRefusals, func(y *story) { y.scenario.MaxCalls = 1; y.refuse(25.5, 500) }},
	{"no answer from full servers", scenario.WrongRefusals, func(y *story) { y.scenario.MaxCalls = 1; y.refuse(25.5, 0) }},
}

func TestEveryFigureCanFail(t *testing.T) {
	for _, figure := range scenario.PassFigures {
		if !slices.ContainsFunc(broken, func(d doctored) bool { return d.figure == figure }) {
			t.Errorf("no doctored run fails %s", figure)
		}
	}
	for _, tc := range broken {
		y := newStory(t)
		tc.doctor(y)
		report, want := y.judge(), judge.Fail
		if tc.figure == scenario.MinCallsHit {
			want = judge.Void
		}
		if report.Verdict != want || !slices.Equal(missed(report.Pass), []scenario.Figure{tc.figure}) {
			t.Errorf("%s must fail only %s:\n%s", tc.name, tc.figure, report.Summary())
		}
	}
}

func TestAFailureComesWithItsTimeline(t *testing.T) {
	y := newStory(t)
	y.gap(movedEnd, 11, 16.1)
	lines := y.judge().Timelines[scenario.SilenceMax][0].Lines
	for _, want := range []string{
		"10.000 fault cut: partition cluster of [s1] until 20.000s",
		"10.170 s1 (incarnation 1) is fenced",
		"10.190 192.0.2.1 is with s2 (incarnation 2) at epoch 2",
		"10.200 the call is with s2 (incarnation 2) at epoch 2",
		"11.000 end 10 hears nothing until 16.100s",
	} {
		if !slices.Contains(lines, want) {
			t.Errorf("%q is not among %q", want, lines)
		}
	}
}

func TestEachLostOrMisbilledCallIsNamed(t *testing.T) {
	y := newStory(t)
	const first, calls = 10, 40
	for id := trace.CallID(first); id < first+calls; id++ {
		y.talk(id, 4, 4)
		y.calls[id].Lost = "patience"
		y.observed.Records[len(y.observed.Records)-1].BillableMS = 1
	}
	report := y.judge()
	for _, figure := range []scenario.Figure{scenario.LostSavedCalls, scenario.WrongBills} {
		if named := len(report.Pass[figure].Examples); named != calls {
			t.Errorf("%s names %d of %d calls", figure, named, calls)
		}
	}
}

func TestABootLastsFromPowerOnToTheFirst200(t *testing.T) {
	y := newStory(t)
	y.log(9, trace.Event{PowerOn: &trace.Power{Phone: 7}})
	y.log(10, trace.Event{Registration: &trace.Registration{Phone: 7, Reason: trace.Boot, Started: at(9.1), Status: 503}})
	y.log(21, trace.Event{Registration: &trace.Registration{Phone: 7, Server: sip(1), Reason: trace.Reconnect, Started: at(20.9), Status: 200}})
	y.log(40, trace.Event{PowerOn: &trace.Power{Phone: 8}})
	if got, want := y.judge().Traffic.Boot, (judge.Spread{Count: 2, P50: 12_000, P99: 30_000, Worst: 30_000}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFaultTouchesEveryCallThatTransfersHaveJoined(t *testing.T) {
	y := newStory(t)
	y.calls[1].Parent, y.calls[1].Joined = 2, true
	y.calls[3].Parent, y.calls[3].Joined = 2, true
	y.gap(bystanderEnd, 10, 10.1)
	if report := y.judge(); !report.Goal[scenario.BystanderGap].OK {
		t.Error(report.Summary())
	}
}

func TestOnlyAFaultThatTouchesItsMixExplainsAGap(t *testing.T) {
	for mix, explained := range map[trace.CallID]bool{1: true, 3: false} {
		y := newStory(t)
		y.calls[1].Mix, y.calls[3].Mix = 1, mix
		y.gap(bystanderEnd, 10, 10.1)
		if report := y.judge(); report.Goal[scenario.BystanderGap].OK != explained {
			t.Errorf("in mix %d: %s", mix, report.Summary())
		}
	}
}

func TestMissedGoalsAreOnlyReported(t *testing.T) {
	for _, tc := range []doctored{
		{"slow takeover", scenario.SilenceWorst, func(y *story) { y.gap(movedEnd, 11, 12) }},
		{"slow takeover", scenario.SilenceP99, func(y *story) { y.gap(movedEnd, 11, 12) }},
		{"bystander's gap", scenario.BystanderGap, func(y *story) { y.gap(bystanderEnd, 10, 10.1) }},
		{"slow set-up", scenario.SetupP99, func(y *story) { y.calls[1].Setup = time.Second }},
		{"503 during a takeover", scenario.RefusedShare, func(y *story) { y.refuse(10.1, 503) }},
		{"time in doubt is not billed", scenario.RecordError, func(y *story) { y.hangUp(18, 10); y.observed.Records[0].DoubtMS = 8500 }},
	} {
		y := newStory(t)
		tc.doctor(y)
		if report := y.judge(); report.Verdict != judge.Pass || report.Goal[tc.figure].OK {
			t.Errorf("%s must pass and miss %s:\n%s", tc.name, tc.figure, report.Summary())
		}
	}
}

func TestVerdicts(t *testing.T) {
	progress := func(p trace.Progress) func(*story) {
		return func(y *story) { y.log(40, trace.Event{Progress: &p}) }
	}
	lateBeside := func(drainGapSeconds float64, late scenario.Millis) func(*story) {
		return func(y *story) {
			y.gap(drainedEnd, 31, 31+drainGapSeconds)
			progress(trace.Progress{AudioLate: late.Duration()})(y)
		}
	}
	for _, tc := range []struct {
		name   string
		want   judge.Verdict
		doctor func(*story)
	}{
		{"audio later than a limit", judge.Void, lateBeside(0.04, 201)},
		{"audio later than half a limit that was nearly reached", judge.Void, lateBeside(0.1995, 101)},
		{"audio later than a gap leaves room for", judge.Void, lateBeside(0.15, 151)},
		{"audio as late as a gap leaves room for", judge.Pass, lateBeside(0.15, 149)},
		{"late signalling", judge.Void, progress(trace.Progress{SignalLate: time.Second})},
		{"own drops", judge.Void, func(y *story) { y.events[len(y.events)-1].Progress.Drops = 11 }},
		{"missing log", judge.Void, func(y *story) { y.observed.Shares = 2 }},
		{"load not reached", judge.Void, func(y *story) { y.scenario.ConcurrentCalls = 4 }},
		{"no phone called", judge.Void, func(y *story) { y.calls[4].Tag = "" }},
		{"fault that never fired", judge.NotRun, func(y *story) { y.observed.Faults = y.observed.Faults[:1] }},
		{"feature not run", judge.NotRun, func(y *story) { y.observed.NotRun = []string{"no FUSE"} }},
		{"node crashed", judge.Fail, func(y *story) { y.observed.Problems = []string{"s2 ended by itself"} }},
		{"silence and a lost call under safety_only", judge.Pass, func(y *story) {
			y.scenario.Faults[0].Expect = scenario.SafetyOnly
			y.gap(movedEnd, 11, 29)
			y.calls[1].Lost = "patience"
			y.hangUp(29, 29)
		}},
		{"second fault starts the limit again", judge.Pass, func(y *story) {
			y.scenario.Faults[1].Kind, y.scenario.Faults[1].Expect = scenario.MachineLoss, scenario.SurviveCalls
			y.observed.Faults[1] = judge.Fault{ID: "drain", Nodes: []ident.NodeName{"s2"}, At: at(14), End: at(14)}
			y.gap(movedEnd, 10.3, 18)
		}},
		{"audio relayed after a hand-over that followed a loan", judge.Pass, func(y *story) { y.handOnAfterLoan(25.1) }},
		{"packet from a lost address on a majority's loan", judge.Pass, func(y *story) { y.emitOnLoan("s1", y.scenario.StoreMembers/2+1, 22.3) }},
		{"packet within a lengthened lease", judge.Pass, func(y *story) {
			y.observed.Isolations[0].Lengthened, y.observed.Emissions[0].To = 200*time.Millisecond, at(10.18)
		}},
		{"announcement ahead of a slow move home", judge.Pass, func(y *story) { y.emitAfterRejoin(trace.Announcement, 22) }},
		{"victim's ringing call dropped", judge.Pass, func(y *story) { y.dropRinging(10, 1) }},
		{"503 when every server is full", judge.Pass, func(y *story) { y.scenario.MaxCalls = 1; y.refuse(25.5, 503) }},
		{"old binding of a phone that lost power", judge.Pass, func(y *story) { y.reboot(7); y.bind("a", "b") }},
		{"victim's phone reconnects", judge.Pass, func(y *story) {
			y.log(25, trace.Event{Registration: &trace.Registration{Server: sip(1), Reason: trace.Reconnect, Started: at(25)}})
		}},
	} {
		y := newStory(t)
		tc.doctor(y)
		if report := y.judge(); report.Verdict != tc.want {
			t.Errorf("%s must be %s:\n%s", tc.name, tc.want, report.Summary())
		}
	}
}

// leftOver has an end of the call that is taken over obey a request of the old epoch, from a server's address.
func (y *story) leftOver(transport string, server byte, seconds float64) *trace.Request {
	y.ends[localEnd].Party.Transport = transport
	request := &trace.Request{End: localEnd, Method: "INFO", CSeq: 1<<16 + 5, From: sip(server), Status: 200}
	y.log(seconds, trace.Event{Request: request})
	return request
}

// handOnAfterLoan has a member that is behind lend the heir an address that it holds already, and gives up at 25 s.
func (y *story) handOnAfterLoan(sentAt float64) {
	y.change(25, judge.Change{Address: &judge.Holding{IP: ip(1), Holder: 4, Epoch: 3, Planned: true}})
	y.emitOnLoan("s2", 1, sentAt)
}

// emitOnLoan has so many members lend the lost server's address to a standby from 22 to 22.4 s, and the standby send from it.
func (y *story) emitOnLoan(standby ident.NodeName, members int, seconds float64) {
	for member := range members {
		loan := judge.Loan{Member: ident.NodeName(rune('a' + member)), Standby: standby, IP: ip(1), From: at(22), To: at(22.4)}
		y.observed.Loans = append(y.observed.Loans, loan, loan)
	}
	y.observed.Emissions[0] = judge.Emission{Node: standby, Source: ip(1), Protocol: "udp", From: at(seconds), To: at(seconds), Packets: 1}
}
