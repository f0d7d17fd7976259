package judge

import (
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// undisturbed is what an end without a logged gap reads: the time between two packets.
const undisturbed = 20 * time.Millisecond

// judgeSilence gives each gap to the fault that caused it, or to the bystanders.
func (j *judge) judgeSilence() {
	var touched []time.Duration
	for _, c := range j.calls {
		if c.Answered == 0 {
			continue
		}
		if c.Lost != "" && !j.unlimited(c.Ended, c.Ended) {
			j.count(scenario.LostSavedCalls, "%v was lost at %v: %s", c, c.Ended, c.Lost)
		}
		if !c.Audio {
			continue
		}
		var worst time.Duration
		for _, e := range c.ends {
			for _, f := range c.faults {
				if e.talking(f.At) {
					f.silences[e] = undisturbed
				}
			}
			for _, gap := range e.gaps {
				worst = max(worst, j.judgeGap(c, e, gap))
			}
		}
		if slices.ContainsFunc(c.faults, func(f *fault) bool { return c.up(f.At) && f.unlimitedUntil() == 0 }) || worst > 0 {
			touched = append(touched, max(worst, undisturbed))
		}
	}
	all := summarize(touched)
	j.measured[scenario.SilenceP99], j.measured[scenario.SilenceWorst] = all.P99, all.Worst
	for _, f := range j.faults {
		classes := map[string][]time.Duration{}
		for e, silence := range f.silences {
			classes["all"], classes[e.class()] = append(classes["all"], silence), append(classes[e.class()], silence)
		}
		f.report.Silence = map[string]Spread{}
		for class, silences := range classes {
			f.report.Silence[class] = summarize(silences)
		}
	}
}

// judgeGap cuts a gap wherever a further fault touched the call, and returns the longest piece that a fault
// caused and that has a limit.
func (j *judge) judgeGap(c *call, e *end, gap *trace.Gap) (worst time.Duration) {
	var cause *fault
	from := gap.From
	piece := func(to trace.Time) {
		heard := min(gap.Silence, to.Sub(from))
		limited := min(heard, j.longestLimited(from, to))
		raise := func(figure scenario.Figure) {
			if j.amongWorst(figure, limited) { // A busy run has millions of gaps.
				j.worst(figure, limited, "%v, %v: from %v, %d packets lost, open %t, first audio %t", c, e, from, gap.Lost, gap.Open, gap.First)
			}
		}
		raise(scenario.SilenceMax)
		if gap.First && from >= j.runStart {
			raise(scenario.FirstAudio)
		}
		if cause == nil {
			if from >= j.runStart {
				raise(scenario.BystanderGap)
			}
			return
		}
		cause.silences[e] = max(cause.silences[e], heard)
		if gap.First {
			cause.report.FirstAudio = max(cause.report.FirstAudio, millis(heard))
		} else {
			cause.report.Established = max(cause.report.Established, millis(heard))
		}
		if cause.planned() {
			raise(scenario.DrainGapUnder)
		}
		worst = max(worst, limited)
	}
	for _, f := range c.silencers {
		if !f.felt(gap.From, gap.To) {
			continue
		}
		// A gap begins with the last packet before the fault, so the first fault does not cut it.
		if cause != nil && f.At > from {
			piece(f.At)
			from = f.At
		}
		cause = f
	}
	piece(gap.To)
	return worst
}

// longestLimited returns the longest part of the stretch in which the limits on service held.
func (j *judge) longestLimited(from, to trace.Time) (longest time.Duration) {
	for _, f := range j.faults {
		if until := f.unlimitedUntil(); until >= from && f.At <= to {
			longest, from = max(longest, f.At.Sub(from)), until
		}
	}
	return max(longest, to.Sub(from))
}
