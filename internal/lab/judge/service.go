package judge

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const statusUnavailable = 503

// judgeDialogs counts what the endpoints found wrong, and what was left after settling.
func (j *judge) judgeDialogs() {
	for _, event := range j.events {
		switch {
		case event.DialogError != nil:
			e := event.DialogError
			j.count(scenario.DialogErrors, "call %d, end %d at %v: %s: %s", e.Call, e.End, event.At, e.Kind, e.Detail)
		case event.OddAudio != nil && event.OddAudio.Kind == trace.WrongCallAudio:
			odd := event.OddAudio
			j.count(scenario.DialogErrors, "call %d, end %d at %v: another call's audio from %v", odd.Call, odd.End, event.At, odd.From)
		case event.End != nil && event.End.Cause == trace.Stuck:
			j.count(scenario.StuckCalls, "call %d, %v", event.End.Call, &end{End: event.End})
		}
	}
	for _, id := range j.observed.LiveCalls {
		j.count(scenario.StuckCalls, "the cluster still has call %s", id)
	}
}

// judgeNewCalls checks how calls were set up or refused.
func (j *judge) judgeNewCalls() {
	var setups []time.Duration
	var offered, refused float64
	for _, c := range j.calls {
		if c.Kind == trace.Probe {
			continue
		}
		j.traffic.Calls++
		if c.Answered != 0 {
			j.traffic.Answered++
		}
		decided := cmp.Or(c.StatusAt, forever)
		if c.Status == 0 {
			decided = c.Started.Add(32 * time.Second) // Timer B (RFC 3261 §17.1.1.2).
		}
		if j.unlimited(c.Started, decided) {
			continue
		}
		during := slices.ContainsFunc(j.faults, func(f *fault) bool { return f.felt(c.Started, decided) })
		dropped := c.Refused && c.Rang != 0 && j.mayDrop(c, decided)
		if c.Refused && !dropped && (c.Status != statusUnavailable || !during && !j.full(c.Started, decided)) && !j.deadAddress(c) {
			j.count(scenario.WrongRefusals, "%v to %s through %v, started at %v: status %d at %v", c, c.Dialled, c.Server, c.Started, c.Status, decided)
		}
		if c.Refused && !dropped || c.Setup > time.Second {
			j.noteHindered(c)
		}
		if dropped {
			j.traffic.RingingDropped++
		}
		if c.Started < j.runStart {
			continue
		}
		offered++
		if c.Refused && !dropped {
			refused++
		}
		if c.Rang != 0 {
			setups = append(setups, c.Setup)
		}
	}
	j.traffic.Setup = summarize(setups)
	j.measured[scenario.SetupP50] = j.traffic.Setup.P50
	j.measured[scenario.SetupP99], j.measured[scenario.RefusedShare] = j.traffic.Setup.P99, refused/max(offered, 1)
}

// noteHindered gives a call that was refused or slow to the latest fault in which it began.
func (j *judge) noteHindered(c *call) {
	for _, f := range slices.Backward(j.faults) {
		if f.felt(c.Started, c.Started) {
			f.report.NewCallsAfter = max(f.report.NewCallsAfter, millis(c.Started.Sub(f.At)))
			return
		}
	}
}

// mayDrop reports whether a fault explains the loss of a call that rang: one of its victims owned the call or carried
// its signalling. A drain does so only if the addresses cannot move.
func (j *judge) mayDrop(c *call, decided trace.Time) bool {
	return slices.ContainsFunc(j.faults, func(f *fault) bool {
		if !f.felt(c.Started, decided) || f.plan.Expect == scenario.ExpectDrain && j.scenario.Addresses != scenario.Fixed {
			return false
		}
		at := max(f.At, c.Started)
		return slices.Contains(c.faults, f) || f.hadAddress(j, c.Server.Addr(), at) ||
			slices.ContainsFunc(c.ends, func(e *end) bool { return f.hadAddress(j, e.Through.Addr(), max(at, e.Invited)) })
	})
}

// full reports whether every server that was not fenced owned max_calls at some time in the stretch.
func (j *judge) full(from, to trace.Time) bool {
	from, to = from.Add(-historyLag), to.Add(historyLag)
	owned := map[ident.Incarnation]int{}
	for _, ts := range j.history.calls {
		for _, t := range ts.during(from, to) {
			owned[t.owner]++
		}
	}
	var full bool
	for server, joined := range j.history.joined {
		if fenced := j.history.fenced[server]; joined < from && (fenced == 0 || fenced > to) {
			if full = owned[server] >= j.scenario.MaxCalls; !full {
				break
			}
		}
	}
	return full
}

// deadAddress reports whether the call got no answer because it went to the fixed address of a server that was away.
func (j *judge) deadAddress(c *call) bool {
	return j.scenario.Addresses == scenario.Fixed && c.Status == 0 && slices.ContainsFunc(j.faults, func(f *fault) bool {
		return f.hadAddress(j, c.Server.Addr(), f.At) && c.Started <= cmp.Or(f.Repaired, forever).Add(recovery)
	})
}
