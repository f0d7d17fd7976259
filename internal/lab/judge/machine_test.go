package judge_test

import (
	"testing"
	"time"

	"stayline/internal/lab/judge"
	"stayline/internal/lab/scenario"
)

func TestALateLineOrAnUnsteadyBeginningVoidsARunAndExcusesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*judge.Observed){
		"line":      func(o *judge.Observed) { o.Machine.LineLate = 501 * time.Millisecond },
		"beginning": func(o *judge.Observed) { o.Beginning.Unsteady = "s1 is on_probation" },
	} {
		y := newStory(t)
		spoil(&y.observed)
		sound := y.judge().Verdict
		y.gap(drainedEnd, 31, 31.2)
		if broken := y.judge().Verdict; sound != judge.Void || broken != judge.Fail {
			t.Errorf("%s: a sound run is %s, and a broken one %s", name, sound, broken)
		}
	}
}

func TestFirstAudioHasItsOwnFigureAndCountsInADrain(t *testing.T) {
	y := newStory(t)
	y.gap(drainedEnd, 31, 31.3)
	y.events[len(y.events)-1].Gap.First = true
	report := y.judge()
	first, drain := report.Unlimited[scenario.FirstAudio], report.Faults[1]
	if first != 300 || report.Pass[scenario.DrainGapUnder].Measured != 300 || drain.FirstAudio != 300 || drain.Established != 40 {
		t.Errorf("first audio is %v:\n%s", first, report.Summary())
	}
}
