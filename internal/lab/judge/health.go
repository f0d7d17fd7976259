package judge

import (
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// signalLateLimit is T1 (RFC 3261 §17.1.1.1), past which the cluster repeats what the lab has yet to answer.
	signalLateLimit = 500 * time.Millisecond
	dropShareLimit  = 0.001
	leastLoad       = 0.8
	leastRegistered = 0.99
)

// audioLateLimit is the lateness that could decide whether a limit on silence is kept.
func (j *judge) audioLateLimit() time.Duration {
	limit := signalLateLimit
	if ms, ok := j.scenario.Pass[scenario.SilenceMax]; ok {
		limit = min(limit, scenario.Millis(ms/2).Duration())
	}
	for _, f := range j.faults {
		if ms, ok := j.scenario.Pass[scenario.DrainGapUnder]; ok && f.plan.Expect == scenario.ExpectDrain {
			limit = min(limit, scenario.Millis(ms/2).Duration())
		}
	}
	return limit
}

// judgeLab voids a run in which the lab was starved, lost a log, or did not reach the scenario's load.
func (j *judge) judgeLab() {
	type share struct {
		last                trace.Progress
		registered, talking int
	}
	shares := make([]share, j.observed.Shares)
	var audioLate time.Duration
	for _, event := range j.events {
		p := event.Progress
		if p == nil || event.Share >= len(shares) {
			continue
		}
		s := &shares[event.Share]
		s.last = *p
		if event.At <= j.runStart.Add(time.Second) {
			s.registered, s.talking = max(s.registered, p.Registered), max(s.talking, p.Talking)
		}
		if event.At > j.runStart {
			audioLate, j.signalLate = max(audioLate, p.AudioLate), max(j.signalLate, p.SignalLate)
		}
	}
	lab := &j.lab
	lab.Shares, lab.AudioLate, lab.SignalLate = len(shares), millis(audioLate), millis(j.signalLate)
	for i, s := range shares {
		if !s.last.Final {
			j.logMissing = true
			j.void("the log of share %d is missing or cut short", i)
		}
		lab.Sent, lab.Received, lab.Drops = lab.Sent+s.last.Sent, lab.Received+s.last.Received, lab.Drops+s.last.Drops
		lab.Registered, lab.Talking, lab.Skipped = lab.Registered+s.registered, lab.Talking+s.talking, lab.Skipped+s.last.Skipped
	}
	if limit := j.audioLateLimit(); audioLate > limit {
		j.void("the lab's audio ran %.0f ms late, and may run %v", lab.AudioLate, limit)
	}
	if j.signalLate > signalLateLimit {
		j.void("the lab's signalling ran %.0f ms late, and may run %v", lab.SignalLate, signalLateLimit)
	}
	if float64(lab.Drops) > dropShareLimit*float64(lab.Sent) {
		j.void("the lab dropped %d packets itself, and sent %d", lab.Drops, lab.Sent)
	}
	if float64(lab.Registered) < leastRegistered*float64(j.scenario.Phones) {
		j.void("the warm-up registered %d of %d phones", lab.Registered, j.scenario.Phones)
	}
	if float64(lab.Talking) < leastLoad*float64(j.scenario.ConcurrentCalls) {
		j.void("the warm-up reached %d of %d calls", lab.Talking, j.scenario.ConcurrentCalls)
	}
}
