package judge

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

// judgeReinvites checks every end of every call that was taken from a fenced owner. A handover is not checked.
func (j *judge) judgeReinvites() {
	for _, c := range j.calls {
		if c.Answered == 0 || c.Joined {
			continue
		}
		for _, heir := range c.owners {
			if heir.takenFrom == 0 {
				continue
			}
			// Without a fault to date it, the owner was last known to work a lease before it was fenced.
			fenced := j.history.fenced[heir.takenFrom]
			before, report := fenced.Add(-j.scenario.Lease.Duration()), &FaultReport{}
			stopped := fenced
			if f := j.blame(j.history.names[heir.takenFrom], fenced); f != nil {
				before, report = max(f.At, fenced.Add(-2*time.Second)), f.report
				if f.plan.Kind == scenario.ProcessKill || f.plan.Kind == scenario.MachineLoss {
					stopped = before
				}
			}
			report.CallsTakenOver++
			for _, e := range c.ends {
				if e.talking(heir.from) && len(e.paths) > 0 && (!e.Caller || !c.answeredBy(heir, stopped)) {
					j.judgeEnd(c, e, heir, before, report)
				}
			}
		}
	}
}

// answeredBy reports whether the call was still ringing when the heir took it, which then has nothing to tell its caller.
// The heir's 200 may reach that before the lab sees the claim, or even the fence. Stopped is when the old owner could answer no more.
func (c *call) answeredBy(heir tenure, stopped trace.Time) bool {
	return !c.up(stopped) && slices.ContainsFunc(c.records, func(r records.Record) bool {
		return r.AnsweredAt != nil && slices.ContainsFunc(r.Owners, func(o records.Owner) bool { return o.Epoch == heir.epoch && !r.AnsweredAt.Before(o.Since) })
	})
}

func (j *judge) judgeEnd(c *call, e *end, heir tenure, before trace.Time, report *FaultReport) {
	path, settled := e.pathAt(before), heir.from.Add(j.scenario.Network.Overrun()+recovery)
	local := func(from, to trace.Time) bool {
		holds := func(ip netip.Addr) bool { return j.history.addresses[ip].during(from, to).allOf(heir.owner) }
		return holds(path.Signal.Addr()) && holds(path.Anchor.Addr())
	}
	invites := slices.DeleteFunc(slices.Clone(e.requests), func(r timed[trace.Request]) bool {
		return r.event.Method != "INVITE" || epochOf(r.event.CSeq) < heir.epoch
	})
	unprompted := slices.DeleteFunc(slices.Clone(invites), func(r timed[trace.Request]) bool {
		return r.event.Prompted || epochOf(r.event.CSeq) != heir.epoch || r.at > settled
	})
	if len(invites) > 0 && epochOf(invites[0].event.CSeq) == heir.epoch && (invites[0].at <= settled || !local(before, before)) {
		report.Reinvites++
	} else if local(before, before) {
		report.EndsLeftAlone++
	}
	// A server may work on for a while after its fault began. What was handed to the heir meanwhile is not inherited.
	fenced := j.history.fenced[heir.takenFrom]
	owns := func(ip netip.Addr) bool {
		held := j.history.addresses[ip].during(fenced, fenced)
		return held.allOf(heir.owner) && (held[0].from <= before || held[0].takenFrom == 0)
	}
	switch {
	case !owns(path.Signal.Addr()) || !owns(path.Anchor.Addr()):
		// An end that was over, or had yet another owner, within the time for recovery may have missed its turn.
		due := settled.Add(j.pacing(e, heir.from))
		if len(invites) == 0 && e.talking(due) && c.up(due) && heir.to > due && !local(before, before) {
			j.count(scenario.MissingReinvites, "%v, %v on %v and %v: none from %s after %v", c, e, path.Signal, path.Anchor, heir.node, heir.from)
		}
	case e.Party.Phone >= 0 && len(unprompted) > 0:
		// An address that the heir had only just inherited, or has since lost, makes a re-INVITE right.
		if at := unprompted[0].at; local(before.Add(-recovery), at.Add(historyLag)) {
			j.count(scenario.NeedlessReinvites, "%v, %v on %v and %v: one from %s at %v", c, e, path.Signal, path.Anchor, heir.node, at)
		}
	}
}

// pacing is the time that the end's carrier needs to take a re-INVITE for each of its calls.
func (j *judge) pacing(e *end, at trace.Time) time.Duration {
	rate := j.scenario.TrunkReinvitesPerSecond
	if e.Party.Trunk < 0 || rate == 0 {
		return 0
	}
	key := trunkSecond{e.Party.Trunk, int(j.second(at))}
	if _, counted := j.trunkEnds[key]; !counted {
		for _, c := range j.calls {
			for _, other := range c.ends {
				if other.Party.Trunk == key.trunk && other.talking(at) {
					j.trunkEnds[key]++
				}
			}
		}
	}
	return time.Duration(j.trunkEnds[key]) * time.Second / time.Duration(rate)
}

type trunkSecond struct{ trunk, second int }
