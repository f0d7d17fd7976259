package judge

import (
	"math"
	"slices"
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

// audioLateLimit bounds what the lab's lateness can hide. A gap is measured less the time in which the lab did not send,
// so the worst gap and the lateness together may exceed a limit by half at most, and the lateness alone not at all.
func (j *judge) audioLateLimit() time.Duration {
	figures := []scenario.Figure{scenario.SilenceMax}
	if slices.ContainsFunc(j.faults, (*fault).planned) {
		figures = append(figures, scenario.DrainGapUnder)
	}
	limit := signalLateLimit
	for _, figure := range figures {
		if ms, ok := j.scenario.Limit(figure); ok {
			unused := max(0, ms-j.measured[figure])
			limit = min(limit, scenario.Millis(min(ms, ms/2+unused)).Duration())
		}
	}
	return limit
}

// judgeLateAudio needs every gap to have been judged.
func (j *judge) judgeLateAudio() {
	if limit := millis(j.audioLateLimit()); j.lab.AudioLate > limit {
		j.void("the lab's audio ran %.0f ms late, and may run %.0f", j.lab.AudioLate, limit)
	}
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
	j.judgeMachine()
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

// judgeMachine excuses nothing: a late line or host only adds to what the cluster must bear.
func (j *judge) judgeMachine() {
	lab, machine, beginning := &j.lab, j.observed.Machine, j.observed.Beginning
	lab.LineLate, lab.HostLate, lab.Withheld = millis(machine.LineLate), millis(machine.HostLate), millis(machine.Withheld)
	lab.NodesBusy, lab.LabBusy = math.Round(machine.NodesBusy*100)/100, math.Round(machine.LabBusy*100)/100
	lab.Provisioning, lab.Lease = millis(beginning.Provisioning), millis(beginning.Lease)
	if machine.LineLate > signalLateLimit {
		j.void("the lines between sites ran %.0f ms late, and may run %v", lab.LineLate, signalLateLimit)
	}
	if beginning.Unsteady != "" {
		j.void("the run began before all servers were steady: %s", beginning.Unsteady)
	}
}
