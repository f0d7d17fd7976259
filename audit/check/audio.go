package check

import (
	"maps"
	"slices"

	"stayline/audit/history"
)

const (
	// staleAfter is the age at which a packet is a leftover of a pause: the longest lease is four times the default.
	staleAfter history.Time = 1
	// calmSilence is too long for a call that meets no fault; it shows a loss in a talk too short for crashSilence.
	calmSilence history.Time = 2
	// usualGap is the longest gap of an undisturbed call.
	usualGap history.Time = 0.04
	// handOver is how long a drained address may pass on audio that was on its way.
	handOver history.Time = 0.3
	// parting is how long audio may go on after a hold or a transfer: its response and its order to the relay travel apart.
	parting history.Time = 0.1
)

// gaps returns the spans of a talk in which the listener did not hear the speaker.
func (c *checker) gaps(talk history.Span, listener, speaker history.LegID) []history.Span {
	var heard []history.Span
	for _, run := range c.heard[listener] {
		if run.Speaker == speaker {
			heard = append(heard, run.Span)
		}
	}
	return holes(talk, heard)
}

// holes returns what some runs, which are in order, leave of a talk.
func holes(talk history.Span, runs []history.Span) (gaps []history.Span) {
	since := talk.From
	for _, run := range runs {
		if run.Overlap(talk) >= 0 {
			gaps = append(gaps, history.Span{From: since, To: max(since, run.From)})
			since = max(since, run.To)
		}
	}
	return append(gaps, history.Span{From: since, To: max(since, talk.To)})
}

// heardSilence returns the most of a span that one of a call's listeners missed, since a lease can lapse while the recorder runs on.
// For a call in which nobody talks, the other calls' listeners stand in.
func (c *checker) heardSilence(own history.Call, span history.Span) (most history.Time) {
	witnesses := c.Calls
	if len(own.Talks) > 0 {
		witnesses = []history.Call{own}
	}
	for _, call := range witnesses {
		for _, talk := range call.Talks {
			if talk.Overlap(span) <= 0 || c.givenUp(talk) {
				continue
			}
			for i, listener := range talk.Legs {
				var missed history.Time
				for _, gap := range c.gaps(talk.Span, listener, talk.Legs[1-i]) {
					if gap.To-gap.From > usualGap {
						missed += max(0, gap.Overlap(span))
					}
				}
				most = max(most, missed)
			}
		}
	}
	return most
}

// silence checks P1 and P2 in each direction of each talk.
func (c *checker) silence() {
	worst, where := map[string]history.Time{}, map[string]history.Span{}
	calls := map[string]int{}
	for _, call := range c.Calls {
		for _, talk := range call.Talks {
			if c.givenUp(talk) {
				continue
			}
			for i, listener := range talk.Legs {
				for _, gap := range c.gaps(talk.Span, listener, talk.Legs[1-i]) {
					if gap.To-gap.From > usualGap {
						if kind, length := c.judgeGap(gap, listener, talk.Legs[1-i]); length > worst[kind] {
							worst[kind], where[kind], calls[kind] = length, gap, call.ID
						}
					}
				}
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(worst)) {
		c.note("  worst silence, %s: %.0f ms (call %d at %v)", kind, float64(worst[kind]*1000), calls[kind], where[kind].From)
	}
}

func (c *checker) judgeGap(gap history.Span, listener, speaker history.LegID) (kind string, length history.Time) {
	faults := c.faultsIn(gap)
	rule, limit, kind := "P1: audio flows without a fault", calmSilence, "no fault"
	for _, f := range faults {
		rule, limit, kind = "P1: audio is back within 5 s", crashSilence, f.Kind
		if f.Outage || len(f.Nodes) > 1 && troubleOf[f.Kind] == nil && (c.legs[listener].TwoFlows || c.legs[speaker].TwoFlows) { // both flows can be lost
			gap.From = max(gap.From, min(f.To, gap.To))
		}
	}
	drains := !slices.ContainsFunc(faults, func(f history.Fault) bool { return f.Kind != history.Drain })
	switch {
	case gap.From < max(c.legs[listener].Keyed, c.legs[speaker].Keyed): // the handshake takes two saves, and audio that has not begun has no gap
		rule, limit, kind = "P1: a browser's audio begins within 5 s", crashSilence, "a browser's handshake"
		if drains {
			rule, limit = "P1, P2: without a crash, a browser's audio begins within 2 s", calmSilence
		}
	case drains && slices.ContainsFunc(faults, func(f history.Fault) bool { return gap.From < f.To+handOver }):
		rule, limit = "P2: a drain leaves a gap under 200 ms", drainSilence
	case len(faults) == 0 && slices.ContainsFunc(c.Surges, func(surge history.Span) bool { return surge.Overlap(gap) > 0 }):
		rule, limit, kind = "overload: calls that are up notice nothing", drainSilence, "surge"
	}
	if length = gap.To - gap.From - c.stalled(gap); length >= limit {
		c.broken(rule, gap.From, "%s heard nothing for %.3f s", c.describe(listener), float64(length))
	}
	return kind, length
}

// privacy checks that nothing which is said after a hold or a transfer has been confirmed reaches the party that it parted from.
func (c *checker) privacy() {
	var worst history.Time
	var worstCall int
	for _, call := range c.Calls {
		for _, apart := range call.Apart {
			for i, listener := range apart.Legs {
				for _, run := range c.heard[listener] {
					said := history.Span{From: apart.From, To: min(run.To-run.Delay, apart.To)}
					if run.Speaker != apart.Legs[1-i] || run.From > apart.To {
						continue
					}
					late := said.To - said.From - c.stalled(said)
					if late > worst {
						worst, worstCall = late, call.ID
					}
					if late > parting {
						c.broken("isolation: nobody is heard after a hold or a transfer", said.To, "%s heard leg %d from %v, and %.3f s after it", c.describe(listener), run.Speaker, run.From, float64(late))
					}
				}
			}
		}
	}
	c.note("  latest audio after a hold or a transfer: %.0f ms (call %d)", float64(worst*1000), worstCall)
}

// streams checks what each leg did hear.
func (c *checker) streams() {
	partners := map[[2]history.LegID]bool{}
	for _, call := range c.Calls {
		for _, talk := range call.Talks {
			partners[talk.Legs], partners[[2]history.LegID{talk.Legs[1], talk.Legs[0]}] = true, true
		}
	}
	for id, runs := range c.heard {
		for i, run := range runs {
			if run.Speaker == 0 {
				continue
			}
			if !partners[[2]history.LegID{id, run.Speaker}] && !c.related(id, run.Speaker) {
				c.broken("isolation: a leg hears only its own call", run.From, "%s heard %s", c.describe(id), c.describe(run.Speaker))
			}
			age := history.Span{From: run.From - run.Delay, To: run.To}
			if run.Delay-c.stalled(age) > staleAfter {
				c.broken("P8: no stale audio", run.From, "%s got audio %.3f s old from %s", c.describe(id), float64(run.Delay), run.Source)
			}
			c.order(run, runs[:i])
		}
	}
}

// related reports whether two legs are in one call, or in a call and its consultation, which share a party.
func (c *checker) related(a, b history.LegID) bool {
	joins := func(call, consultation int) bool {
		return slices.ContainsFunc(c.legsOf[call], func(leg history.Leg) bool {
			return !leg.Caller && leg.Party == c.callers[consultation].Party && leg.Overlap(c.callers[consultation].Span) > 0
		}) && slices.ContainsFunc(c.Calls, func(x history.Call) bool { return x.ID == call && x.Script == "attended" })
	}
	x, y := c.legs[a].Call, c.legs[b].Call
	return x == y || joins(x, y) || joins(y, x)
}

// atBothPorts reports whether a carrier got the same packets at two ports while it still sent from the one that it was leaving.
// It sends from the new one once its re-INVITE has been accepted.
func (c *checker) atBothPorts(a, b history.Audio) bool {
	same := a.Source == b.Source && a.SSRC == b.SSRC && a.Seq-uint16(a.Count) == b.Seq-uint16(b.Count)
	return c.legs[a.Leg].Carrier && a.Port != b.Port && same && slices.ContainsFunc(c.packets, func(p packet) bool {
		_, method := p.CSeq()
		return !p.Sent && p.Status == 200 && method == "INVITE" && c.dialogOf[p.dialog()].ID == a.Leg && min(a.To, b.To) < p.At+handOver
	})
}

// order holds a run against the leg's earlier ones. The network may swap packets, but nothing may double or renumber them.
func (c *checker) order(run history.Audio, earlier []history.Audio) {
	copied := false
	for _, old := range earlier {
		if old.Speaker == run.Speaker && run.Count < old.Count+old.Packets && old.Count < run.Count+run.Packets {
			if c.atBothPorts(old, run) {
				copied = true
				continue
			}
			c.broken("P3: no packet is relayed twice", run.From, "%s got packet %d from %s and from %s", c.describe(run.Leg), max(run.Count, old.Count), old.Source, run.Source)
			return
		}
	}
	if len(earlier) == 0 || copied {
		return
	}
	last := earlier[len(earlier)-1]
	step := int16(run.Seq - (last.Seq + uint16(last.Packets-1)))
	swapped := last.Speaker == run.Speaker && run.Count < last.Count
	if last.SSRC == run.SSRC && step <= 0 && !swapped {
		c.broken("P7: RTP sequence numbers rise", run.From, "%s saw a step of %d", c.describe(run.Leg), step)
	}
}
