package judge

import (
	"cmp"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// epochOf reads the epoch from one of the cluster's CSeq numbers.
func epochOf(cseq uint32) ident.Epoch { return ident.Epoch(cseq >> 16) }

func accepted(status int) bool { return status >= 200 && status < 300 }

// judgeStaleActions counts what an endpoint took from an owner that had been replaced.
func (j *judge) judgeStaleActions() {
	for _, c := range j.calls {
		for _, e := range c.ends {
			for _, r := range e.requests {
				if accepted(r.event.Status) && (r.event.Stale || j.replaced(c, epochOf(r.event.CSeq), r.at)) {
					j.count(scenario.StaleActionsAccepted, "%v, %v: obeyed %s with CSeq %#x at %v", c, e, r.event.Method, r.event.CSeq, r.at)
				}
			}
			for _, r := range e.replies {
				if j.replaced(c, ident.Epoch(r.event.Epoch), r.at) {
					j.count(scenario.StaleActionsAccepted, "%v, %v: took epoch %d's reply (%s, status %d) at %v", c, e, r.event.Epoch, r.event.Method, r.event.Status, r.at)
				}
			}
		}
	}
	newest := map[string]uint32{}
	for _, event := range j.events {
		if odd := event.OddAudio; odd != nil && odd.Kind != trace.WrongCallAudio && odd.Kind != trace.OverheardAudio {
			j.count(scenario.StaleActionsAccepted, "call %d, end %d: %s audio from %v at %v, %v old", odd.Call, odd.End, odd.Kind, odd.From, event.At, odd.Age)
		}
		if binding := event.TrunkBinding; binding != nil && accepted(binding.Status) {
			if epochOf(binding.CSeq) < epochOf(newest[binding.SIPCallID]) {
				j.count(scenario.StaleActionsAccepted, "trunk %d took a REGISTER with CSeq %#x at %v", binding.Trunk, binding.CSeq, event.At)
			}
			newest[binding.SIPCallID] = max(newest[binding.SIPCallID], binding.CSeq)
		}
	}
}

// replaced reports whether a message's epoch had been taken over when it came. That shows a stale message
// also to an end that was left alone, and so has seen no higher CSeq.
func (j *judge) replaced(c *call, epoch ident.Epoch, at trace.Time) bool {
	return !c.Joined && slices.ContainsFunc(c.owners, func(t tenure) bool {
		return t.takenFrom != 0 && t.epoch > epoch && t.from.Add(j.signalLate) < at
	})
}

// judgeEmissions counts what a server put on its link when it cannot have had a lease.
func (j *judge) judgeEmissions() {
	for _, emission := range j.observed.Emissions {
		since, why := j.leaseless(emission)
		if why == "" {
			continue
		}
		packets := 1
		if since <= emission.From {
			packets = emission.Packets
		}
		j.measured[scenario.ActionsAfterLease] += float64(packets - 1)
		j.count(scenario.ActionsAfterLease, "%s sent %d %s packets from %v at %v, %v after %s",
			emission.Node, packets, emission.Protocol, emission.Source, emission.To, emission.To.Sub(since).Round(time.Microsecond), why)
	}
}

// leaseless returns since when and why the sender of an emission's last packet had no right to send it, if so.
func (j *judge) leaseless(emission Emission) (since trace.Time, why string) {
	for _, isolation := range j.observed.Isolations {
		deadline := isolation.From.Add(j.lease(isolation))
		if isolation.Node == emission.Node && emission.To > deadline && emission.To < isolation.To {
			return deadline, "its lease ran out"
		}
	}
	holders := j.history.addresses[emission.Source]
	if holders.during(emission.To, emission.To.Add(historyLag)).anyOn([]ident.NodeName{emission.Node}) {
		return 0, ""
	}
	switch lent, began, ended := j.onLoan(emission); {
	case lent:
		return 0, ""
	case ended != 0 && emission.Protocol != trace.Announcement && !j.inherited(emission, began):
		return ended, "its loan ran out"
	}
	for i, held := range slices.Backward(holders) {
		if held.node == emission.Node && held.from <= emission.To {
			if holders[i+1].takenFrom != 0 && !j.drawsBack(emission, held.owner) {
				return held.to, "the address was taken over"
			}
			break
		}
	}
	return 0, ""
}

// drawsBack reports whether a later incarnation than the one that lost an address may have announced it. Where moves
// take time, that comes before the hand-over.
func (j *judge) drawsBack(emission Emission, loser ident.Incarnation) bool {
	if emission.Protocol != trace.Announcement || j.scenario.Network.AddressMove == 0 {
		return false
	}
	for inc, name := range j.history.names {
		if name == emission.Node && inc > loser && j.history.joined[inc] < emission.From && emission.To < cmp.Or(j.history.fenced[inc], forever) {
			return true
		}
	}
	return false
}

// A server under stress may ask for longestLease times its configured length, and always for that of cautiousLease.
const longestLease, cautiousLease = 4, 160 * time.Millisecond

// lease is the scenario's, or the longer one that the server was being granted when it was cut off.
func (j *judge) lease(isolation Isolation) time.Duration {
	base := j.scenario.Lease.Duration()
	return min(max(base, isolation.Lengthened), longestLease*max(base, cautiousLease))
}
