package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stayline/internal/sip/txn"
)

// outcome is one call as its phones saw it.
type outcome struct {
	id, tenant, from, to string
	trunk                string // Empty for an internal call.
	due, began           time.Time
	// setup runs from the first INVITE, through the challenge, to the caller's 200 OK. The callee answers at
	// once and the network has no delay, so all of it counts as added.
	setup  time.Duration
	talked time.Duration // From that 200 OK to the BYE.
	lasted time.Duration // From the first INVITE to the BYE's 200 OK.
	err    error
}

// step is the result of one offered rate.
type step struct {
	calls, failed int
	example       error
	p50, p99      time.Duration
	// worstP99 is that of the worst tenth of the period, and late is how far behind the phones were at its end.
	worstP99, late time.Duration
}

func summarize(outcomes []outcome) step {
	s := step{calls: len(outcomes)}
	for _, o := range outcomes {
		if o.err != nil {
			s.failed, s.example = s.failed+1, cmp.Or(s.example, o.err)
		}
	}
	s.p50, s.p99 = percentiles(outcomes)
	for tenth := range slices.Chunk(outcomes, len(outcomes)/10+1) {
		_, p99 := percentiles(tenth)
		s.worstP99 = max(s.worstP99, p99)
	}
	s.late = outcomes[len(outcomes)-1].began.Sub(outcomes[len(outcomes)-1].due)
	return s
}

func percentiles(outcomes []outcome) (p50, p99 time.Duration) {
	var setups []time.Duration
	for _, o := range outcomes {
		if o.err == nil {
			setups = append(setups, o.setup)
		}
	}
	if slices.Sort(setups); len(setups) == 0 {
		return 0, 0
	}
	return setups[len(setups)/2], setups[len(setups)*99/100]
}

// sustained means that the phones kept up the rate, that no call failed, and that nearly all were set up in time.
func (s step) sustained() bool { return s.late <= txn.T1 && s.failed == 0 && s.p99 < *setupLimit }

func (s step) String() string {
	text := fmt.Sprintf("%6d calls, set-up p50 %5.1f p99 %6.1f (worst tenth %.0f) ms", s.calls, s.p50.Seconds()*1000, s.p99.Seconds()*1000, s.worstP99.Seconds()*1000)
	if s.late > txn.T1 {
		text += fmt.Sprintf(", the phones were %v late", s.late.Round(time.Millisecond))
	}
	if s.failed > 0 {
		text += fmt.Sprintf(", %d failed (%v)", s.failed, s.example)
	}
	return text
}
