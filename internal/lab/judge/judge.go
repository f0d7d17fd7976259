package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	maxExamples  = 12
	maxTimelines = 6
)

// fates are the figures that name every case, so that each such call of a large run can be traced.
var fates = []scenario.Figure{
	scenario.LostSavedCalls, scenario.LostRingingCalls, scenario.DoubleOwners, scenario.StuckCalls,
	scenario.MissingRecords, scenario.DuplicateRecords, scenario.WrongBills,
}

type judge struct {
	scenario   *scenario.Scenario
	population *scenario.Population
	observed   *Observed
	events     []trace.Event
	runStart   trace.Time

	history    history
	faults     []*fault
	unfired    []string
	calls      []*call
	signalLate time.Duration
	logMissing bool // Some calls that were made are unknown.
	trunkEnds  map[trunkSecond]int

	measured  map[scenario.Figure]float64
	examples  map[scenario.Figure][]example
	timelines map[scenario.Figure][]Timeline
	voids     []string
	traffic   Traffic
	lab       Lab
}

// example is one case of a figure. A worse one has a greater size.
type example struct {
	size    time.Duration
	text    string
	subject subject
}

// Judge weighs a run. events holds the logs of all shares, and is reordered.
func Judge(s *scenario.Scenario, observed *Observed, events []trace.Event) *Report {
	// Gaps, which are most of a busy run's events, carry their own times and need no order.
	gaps := 0
	for i := len(events) - 1; i >= 0; i-- {
		if events[i].Gap != nil {
			gaps++
		} else {
			events[i], events[i+gaps] = events[i+gaps], events[i]
		}
	}
	slices.SortStableFunc(events[gaps:], func(a, b trace.Event) int { return cmp.Compare(a.At, b.At) })
	j := &judge{
		scenario: s, population: scenario.Populate(s), observed: observed, events: events, runStart: observed.Start.Add(s.Warmup.Duration()),
		measured: map[scenario.Figure]float64{}, examples: map[scenario.Figure][]example{}, trunkEnds: map[trunkSecond]int{},
		timelines: map[scenario.Figure][]Timeline{},
	}
	j.readHistory()
	j.readFaults()
	j.awaitMoves()
	j.readCalls()

	j.judgeLab()
	j.judgeFaults()
	j.judgeSilence()
	j.judgeStaleActions()
	j.judgeEmissions()
	j.judgeReinvites()
	j.judgeDialogs()
	j.judgeNewCalls()
	j.judgeRinging()
	j.judgeQueues()
	j.judgeEntries()
	j.judgeMessages()
	j.judgeMixes()
	j.judgeRecordings()
	j.judgeProbes()
	j.judgeRegistrations()
	j.judgeRecords()
	j.judgeLateAudio()
	return j.report()
}

// count adds one case to a figure.
func (j *judge) count(figure scenario.Figure, format string, args ...any) {
	j.measured[figure]++
	if len(j.examples[figure]) < maxExamples || slices.Contains(fates, figure) {
		j.examples[figure] = append(j.examples[figure], example{text: j.describe(format, args...), subject: subjectOf(args)})
	}
}

// worst raises a figure to a time.
func (j *judge) worst(figure scenario.Figure, size time.Duration, format string, args ...any) {
	j.measured[figure] = max(j.measured[figure], millis(size))
	examples := j.examples[figure]
	if rank, _ := slices.BinarySearchFunc(examples, size, func(e example, size time.Duration) int { return cmp.Compare(size, e.size) }); rank < maxExamples {
		examples = slices.Insert(examples, rank, example{size, fmt.Sprintf("%.0f ms: %s", millis(size), j.describe(format, args...)), subjectOf(args)})
		j.examples[figure] = examples[:min(len(examples), maxExamples)]
	}
}

func (j *judge) amongWorst(figure scenario.Figure, size time.Duration) bool {
	examples := j.examples[figure]
	return len(examples) < maxExamples || size > examples[maxExamples-1].size
}

func (j *judge) void(format string, args ...any) {
	j.voids = append(j.voids, fmt.Sprintf(format, args...))
}

// second counts a time as a scenario's at_s does.
func (j *judge) second(at trace.Time) float64 {
	return math.Round(at.Sub(j.runStart).Seconds()*1e3) / 1e3
}

// describe is fmt.Sprintf, with each trace.Time counted like at_s.
func (j *judge) describe(format string, args ...any) string {
	args = slices.Clone(args)
	for i, arg := range args {
		if at, ok := arg.(trace.Time); ok {
			args[i] = fmt.Sprintf("%.3fs", j.second(at))
		}
	}
	return fmt.Sprintf(format, args...)
}

func (j *judge) result(figure scenario.Figure, limit float64) Result {
	result := Result{Limit: limit, Measured: j.measured[figure]}
	switch figure {
	case scenario.MinCallsHit:
		result.OK = result.Measured >= limit
	case scenario.DrainGapUnder:
		result.OK = result.Measured < limit
	default:
		result.OK = result.Measured <= limit
	}
	if !result.OK {
		for _, example := range j.examples[figure] {
			result.Examples = append(result.Examples, example.text)
		}
		for _, example := range j.examples[figure][:min(len(j.examples[figure]), maxTimelines)] {
			if lines := j.timelineOf(example.subject); len(lines) > 0 {
				j.timelines[figure] = append(j.timelines[figure], Timeline{example.text, lines})
			}
		}
	}
	return result
}

func (j *judge) report() *Report {
	r := Blank(j.scenario, j.observed.NotRun...)
	for _, id := range j.unfired {
		if !slices.ContainsFunc(r.NotRun, func(reason string) bool { return strings.HasPrefix(reason, "fault "+id+":") }) {
			r.NotRun = append(r.NotRun, "fault "+id+": it never fired")
		}
	}
	for _, f := range j.faults {
		r.Faults = append(r.Faults, f.report)
	}
	failed := len(j.observed.Problems) > 0
	for _, figure := range scenario.PassFigures {
		limit, limited := j.scenario.Limit(figure)
		if !limited {
			r.Unlimited[figure] = j.measured[figure]
			continue
		}
		r.Pass[figure] = j.result(figure, limit)
		switch {
		case r.Pass[figure].OK:
		case figure != scenario.MinCallsHit:
			failed = true
		case len(j.faults) > 0 || len(j.unfired) == 0:
			j.void("the first fault hit %.0f saved calls, and must hit %.0f", j.measured[figure], limit)
		}
	}
	for _, figure := range scenario.GoalFigures {
		if limit, limited := j.scenario.Goal[figure]; limited {
			r.Goal[figure] = j.result(figure, limit)
		} else {
			r.Unlimited[figure] = j.measured[figure]
		}
	}
	r.Void, r.Problems, r.Notes, r.Traffic, r.Lab = j.voids, j.observed.Problems, j.observed.Notes, j.traffic, j.lab
	r.Usage, r.Timelines = j.observed.Usage, j.timelines
	switch {
	case failed:
		r.Verdict = Fail
	case len(r.Void) > 0:
		r.Verdict = Void
	case len(r.NotRun) == 0:
		r.Verdict = Pass
	}
	return r
}
