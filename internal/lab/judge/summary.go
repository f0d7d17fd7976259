package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stayline/internal/lab/scenario"
)

// maxFaultLines keeps the summary of a long series of faults to the worst of them.
const maxFaultLines = 12

// Summary returns the report's main points as text.
func (r *Report) Summary() string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }
	faults := slices.Clone(r.Faults)
	if len(faults) > maxFaultLines {
		slices.SortStableFunc(faults, func(a, b *FaultReport) int { return cmp.Compare(b.Silence["all"].Worst, a.Silence["all"].Worst) })
		faults = faults[:maxFaultLines]
		line("the %d worst of %d faults:", len(faults), len(r.Faults))
	}
	for _, f := range faults {
		silence := f.Silence["all"]
		line("%s %s %v at %.1f s: %d calls hit (%d owned), %d re-INVITEs, %d ends left alone, %d of %d phones rang; silence p50 %.0f, p99 %.0f, worst %.0f ms",
			f.ID, f.Kind, f.Nodes, f.At, f.CallsHit, f.CallsOwned, f.Reinvites, f.EndsLeftAlone, f.PhonesRang, f.PhonesCalled, silence.P50, silence.P99, silence.Worst)
		if f.FirstAudio > f.Established {
			line("    that was a call's first audio; the worst in an established call was %.0f ms", f.Established)
		}
		if f.NewCallsAfter > 0 || f.Reconnections > 0 {
			line("    new calls were refused or slow until %.0f ms; %d reconnections", f.NewCallsAfter, f.Reconnections)
		}
		if len(f.Phases) > 0 {
			line("    reported %.0f, lent %.0f, fenced %.0f, quiet %.0f, addresses %.0f, listed %.0f, claimed %.0f ms",
				f.Phases["reported"], f.Phases["lent"], f.Phases["fenced"], f.Phases["quiet"], f.Phases["addresses"], f.Phases["listed"], f.Phases["claimed"])
		}
	}
	figures := func(results map[scenario.Figure]Result, missed string) {
		for _, figure := range slices.Sorted(maps.Keys(results)) {
			result, mark := results[figure], "ok"
			if !result.OK {
				mark = missed
			}
			line("%-6s %-26s %10.5g  (limit %g)", mark, figure, result.Measured, result.Limit)
			for _, example := range result.Examples[:min(len(result.Examples), 3)] {
				line("         %s", example)
			}
		}
	}
	figures(r.Pass, "FAILED")
	figures(r.Goal, "missed")
	if t := r.Traffic; t.MenuEntries+t.Messages+t.Parked > 0 {
		line("%d entries in menus, %d asked for again; %d messages, of which the %d that a fault hit lack %.0f ms at most; %d calls parked",
			t.MenuEntries, t.AskedAgain, t.Messages, t.MessagesHit, t.MessageLack.Worst, t.Parked)
	}
	if t := r.Traffic.Recorded; t.Files > 0 {
		line("%d recordings, of which a fault hit %d; %d pauses, confirmed in p50 %.0f, p99 %.0f ms", t.Files, t.Hit, t.Pauses, t.Confirming.P50, t.Confirming.P99)
	}
	if q := r.Traffic.Queued; q.Joined > 0 {
		line("%d callers joined queues, %d were answered, %d waited through a fault, %d in the longest line; a free agent rang in p50 %.0f, p99 %.0f ms, and around faults %.0f ms at most",
			q.Joined, q.Answered, q.Hit, q.LongestLine, q.Offer.P50, q.Offer.P99, q.OfferInFault.Worst)
	}
	if m := r.Traffic.Mixed; m != (Mixed{}) {
		line("%d parties in rooms, of whom %d muted themselves; %d supervisors, who whispered %d times", m.Parties, m.Mutes, m.Supervisors, m.Whispers)
	}
	if r.Lab.Shares > 0 {
		line("%d calls, %d records; the lab ran %.0f ms late at most and dropped %d of %d packets",
			r.Traffic.Calls, r.Traffic.Records, max(r.Lab.AudioLate, r.Lab.SignalLate), r.Lab.Drops, r.Lab.Sent)
	}
	if lab := r.Lab; lab.NodesBusy > 0 {
		line("the nodes' cores were %.0f%% busy and the lab's %.0f%%; the lines between sites ran %.0f ms late; the host withheld %.1f s, and %.0f ms at once",
			100*lab.NodesBusy, 100*lab.LabBusy, lab.LineLate, lab.Withheld/1e3, lab.HostLate)
		line("the directory took %.1f s to apply; the longest lease before the warm-up was %.0f ms; first audio took %.0f ms at worst",
			lab.Provisioning/1e3, lab.Lease, max(r.Unlimited[scenario.FirstAudio], r.Goal[scenario.FirstAudio].Measured))
	}
	for _, list := range []struct {
		label   string
		reasons []string
	}{{"problem", r.Problems}, {"not run", r.NotRun}, {"void", r.Void}} {
		for _, reason := range list.reasons {
			line("%s: %s", list.label, reason)
		}
	}
	line("%s: %s", r.Name, r.Verdict)
	return text.String()
}
