package judge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/recording"
)

const (
	// shortestRecorded is a conversation that must have a file.
	shortestRecorded = time.Second
	// A file must list a hole of leastListed or more.
	leastListed = 250 * time.Millisecond
)

// Recording is one that the cluster lists, with the packets in each channel of its file.
type Recording struct {
	recording.CallRecording
	Runs [2][]trace.Run `json:"runs"`
	// Marked has the packets with marks in place of stamps, which the ends of a supervised call send.
	Marked [2][]trace.Run `json:"marked"`
}

// Pause is one that the lab ordered. A time is zero if the call ended first.
type Pause struct {
	Call          ident.CallID `json:"call"`
	Ordered       trace.Time   `json:"ordered"`
	Confirmed     trace.Time   `json:"confirmed"`
	ResumeOrdered trace.Time   `json:"resume_ordered"`
	Resumed       trace.Time   `json:"resumed"`
}

// Recorded sums up the recordings of a run.
type Recorded struct {
	Files  int `json:"files"`
	Hit    int `json:"hit"` // Those of calls that a fault touched.
	Pauses int `json:"pauses"`
	// Confirming is the time from a pause's order to its answer.
	Confirming Spread `json:"confirming_ms,omitzero"`
}

type period struct{ from, to trace.Time }

// outside returns how much of a period lies in none of some others.
func (p period) outside(others []period) (length time.Duration) {
	for _, other := range slices.SortedFunc(slices.Values(others), func(a, b period) int { return cmp.Compare(a.from, b.from) }) {
		length += max(0, min(other.from, p.to).Sub(p.from))
		p.from = max(p.from, other.to)
	}
	return length + max(0, p.to.Sub(p.from))
}

func (p period) inside(others []period) time.Duration { return p.outside(nil) - p.outside(others) }

func (r *Recording) at(ms int64) trace.Time {
	return trace.At(r.At).Add(time.Duration(ms) * time.Millisecond)
}

func (r *Recording) gaps(reasons ...string) (all []period) {
	for _, gap := range r.Gaps {
		if slices.Contains(reasons, gap.Reason) {
			all = append(all, period{r.at(gap.OffsetMS), r.at(gap.OffsetMS + gap.LengthMS)})
		}
	}
	return all
}

// judgeRecordings matches the files to what the ends sent, and to the pauses.
func (j *judge) judgeRecordings() {
	files, pauses, rearranged := map[ident.CallID][]*Recording{}, map[ident.CallID][]Pause{}, map[trace.CallID]bool{}
	for _, r := range j.observed.Recordings {
		files[r.Call] = append(files[r.Call], r)
	}
	var confirming []time.Duration
	for _, p := range j.observed.Pauses {
		if pauses[p.Call] = append(pauses[p.Call], p); p.Confirmed != 0 {
			confirming = append(confirming, p.Confirmed.Sub(p.Ordered))
		}
	}
	for _, event := range j.events {
		if action := event.Action; action != nil && action.Kind != "dtmf" && action.Kind != "refresh" {
			rearranged[action.Call] = true
		}
	}
	joined, retrievals := map[trace.CallID][]*end{}, map[trace.CallID]bool{}
	for _, c := range j.calls {
		if retrievals[c.ID] = c.Kind == trace.Retrieval; c.Parent != 0 {
			joined[c.Parent], rearranged[c.ID], rearranged[c.Parent] = append(joined[c.Parent], c.ends...), true, true
		}
	}
	j.traffic.Recorded = Recorded{Files: len(j.observed.Recordings), Pauses: len(confirming), Confirming: summarize(confirming)}
	for _, c := range j.calls {
		if len(c.records) > 0 {
			id := c.records[0].ID
			recordedCall{j, c, slices.Concat(c.ends, joined[c.ID]), pauses[id], retrievals, rearranged[c.ID]}.judge(files[id])
		}
	}
}

// recordedCall is a call with all that bears on its recording.
type recordedCall struct {
	j *judge
	*call
	speakers   []*end // With those of its consultations.
	pauses     []Pause
	retrievals map[trace.CallID]bool // All of the run's.
	rearranged bool                  // It was held, parked or transferred.
}

func (c recordedCall) judge(files []*Recording) {
	wanted, due := false, period{math.MaxInt64, c.Ended}
	for _, e := range c.speakers {
		recorded := c.j.scenario.Recorded(e.Party.Phone)
		if wanted = wanted || recorded; recorded && e.Answered != 0 && e.Audio.Accepted > 0 && c.covers(e) && c.Answered != 0 {
			due.from = min(due.from, max(e.Answered, c.Answered))
		}
	}
	switch {
	case len(files) > 1 || len(files) == 1 && !wanted:
		c.j.count(scenario.WrongRecordings, "%v has %d recordings, where it is recorded is %v", c.call, len(files), wanted)
	case len(files) == 1:
		c.judgeFile(files[0], due.from)
	case due.outside(c.excused()) > shortestRecorded && !c.j.unlimited(due.from, due.to):
		c.j.count(scenario.WrongRecordings, "%v was to be recorded from %v, and has no file", c.call, due.from)
	}
}

// covers reports whether an end's talk belongs in this call's file. Whoever retrieves a parked call talks in that one.
func (c recordedCall) covers(e *end) bool {
	if c.Kind == trace.Retrieval {
		return false
	}
	return e.Call == c.ID || c.retrievals[e.Call]
}

// excused lists the pauses, and the times in which an end heard nothing.
func (c recordedCall) excused() (all []period) {
	for _, p := range c.pauses {
		all = append(all, period{p.Ordered, cmp.Or(p.Resumed, math.MaxInt64)})
	}
	for _, e := range c.speakers {
		all = append(all, e.connecting())
		for _, gap := range e.gaps {
			all = append(all, period{gap.From, gap.To})
		}
	}
	return all
}

func (c recordedCall) judgeFile(r *Recording, due trace.Time) {
	if len(c.faultsIn(r.at(0), r.at(r.LengthMS))) > 0 {
		c.j.traffic.Recorded.Hit++
	}
	if !c.rearranged {
		c.lacks(r, nil, period{due, r.at(0)}, math.MaxInt32)
		c.lacks(r, nil, period{r.at(r.LengthMS), c.Ended}, math.MaxInt32)
	}
	runs := [2][]trace.Run{c.runsOn(r, 0), c.runsOn(r, 1)}
	unknown := len(runs[0]) + len(runs[1])
	for _, e := range c.speakers {
		foreign := func(run trace.Run) bool { return run.Speaker != e.recorded() }
		left, right := slices.DeleteFunc(slices.Clone(runs[0]), foreign), slices.DeleteFunc(slices.Clone(runs[1]), foreign)
		if unknown -= len(left) + len(right); len(left) > 0 && len(right) > 0 {
			c.j.count(scenario.WrongRecordings, "the recording of %v has %v on both channels", c.call, e)
		} else {
			c.judgeSpeaker(r, e, append(left, right...))
		}
	}
	if unknown > 0 {
		c.j.count(scenario.WrongRecordings, "the recording of %v has other calls' packets", c.call)
	}
}

func (e *end) recorded() trace.EndID { return trace.EndID(trace.CallID(e.ID).Recorded()) }

// connecting is the time in which a browser could neither speak nor hear yet.
func (e *end) connecting() period {
	return period{e.Answered, e.Answered.Add(time.Duration(e.Audio.Unconnected) * undisturbed)}
}

// sentBy returns the fewest packets that an end can have sent by a time.
func (e *end) sentBy(at trace.Time) uint32 {
	return uint32(e.Audio.Sent - min(e.Audio.Sent, uint64(max(0, e.Ended.Sub(at))/undisturbed)))
}

// runsOn returns a channel's. Marks are those of its last speaker, who has sent them without a pause until its end.
func (c recordedCall) runsOn(r *Recording, channel int) []trace.Run {
	runs := slices.Clone(r.Runs[channel])
	speaker := slices.IndexFunc(c.speakers, func(e *end) bool {
		if len(runs) == 0 {
			return e.Answered != 0 && e.Caller == (channel == 0)
		}
		return e.recorded() == runs[len(runs)-1].Speaker
	})
	if speaker < 0 || c.Mix == 0 || c.Kind == trace.Conference {
		return runs
	}
	e := c.speakers[speaker]
	for _, run := range r.Marked[channel] {
		runs = append(runs, trace.Run{Speaker: e.recorded(), From: run.From, To: run.To, First: e.sentBy(run.From) + 1, Last: e.sentBy(run.To)})
	}
	return runs
}

func (c recordedCall) judgeSpeaker(r *Recording, e *end, runs []trace.Run) {
	for _, p := range c.pauses {
		if p.Confirmed != 0 && slices.ContainsFunc(runs, func(run trace.Run) bool { return run.From < p.ResumeOrdered && run.To.Add(-undisturbed) > p.Confirmed }) {
			c.j.count(scenario.WrongRecordings, "the recording of %v has %v in the pause from %v to %v", c.call, e, p.Confirmed, p.ResumeOrdered)
		}
	}
	if !c.rearranged && e.Audio.Accepted > 0 { // It spoke from the file's start to its end.
		start, end := r.at(0), min(r.at(r.LengthMS), c.Ended)
		before := uint32(max(0, int64(e.Early)+int64(start.Sub(e.Answered)/undisturbed)))
		runs = slices.Concat([]trace.Run{{To: start, Last: before}}, runs, []trace.Run{{From: end, First: e.sentBy(end) + 1}})
	}
	for i := 1; i < len(runs); i++ {
		c.lacks(r, e, period{runs[i-1].To, runs[i].From}, int(runs[i].First)-int(runs[i-1].Last)-1)
	}
}

// lacks weighs a hole in which an end sent so many packets. Without an end, the hole lies before or after the file.
func (c recordedCall) lacks(r *Recording, e *end, hole period, packets int) {
	sent, excused := time.Duration(packets)*undisturbed, c.excused()
	if c.rearranged {
		excused = append(excused, r.gaps("hold")...)
	}
	if lack := min(sent, hole.outside(nil)) - hole.inside(excused); lack > 0 && !c.j.unlimited(hole.from, hole.to) {
		c.j.worst(scenario.RecordingGap, lack, "the recording of %v lacks what was said from %v to %v", c.call, hole.from, hole.to)
	}
	listed := r.gaps("lost", "hold", "pause")
	if e != nil && min(sent, hole.outside(nil))-hole.inside(append(listed, e.connecting())) >= leastListed {
		c.j.count(scenario.WrongRecordings, "the recording of %v lacks %v from %v to %v, and does not say so", c.call, e, hole.from, hole.to)
	}
}
