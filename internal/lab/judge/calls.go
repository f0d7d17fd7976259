package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"stayline/internal/lab/trace"
	"stayline/internal/records"
)

// timed is an event with its time.
type timed[T any] struct {
	at    trace.Time
	event *T
}

// call is all that is known of one call of the lab.
type call struct {
	*trace.Call
	ends    []*end
	records []records.Record
	owners  tenures
	faults  []*fault // Those that touched it, in order.
	// silencers adds those that touched its mix.
	silencers []*fault
}

// end is one dialog of an endpoint.
type end struct {
	*trace.End
	paths    []timed[trace.Path]
	requests []timed[trace.Request]
	replies  []timed[trace.Reply]
	gaps     []*trace.Gap
}

// pathAt returns the addresses that the end used at a time, or its first ones if it was answered later.
func (e *end) pathAt(at trace.Time) *trace.Path {
	path := e.paths[0].event
	for _, later := range e.paths[1:] {
		if later.at <= at {
			path = later.event
		}
	}
	return path
}

// talking reports whether the end was answered and not yet over.
func (e *end) talking(at trace.Time) bool {
	return e.Answered != 0 && e.Answered <= at && at < e.Ended
}

// class names the end's transport and NAT.
func (e *end) class() string {
	switch {
	case e.Party.Trunk >= 0:
		return "carrier"
	case e.Party.NAT:
		return e.Party.Transport + "_nat"
	}
	return e.Party.Transport
}

func (e *end) String() string {
	if e.Party.Trunk >= 0 {
		return fmt.Sprintf("end %d (trunk %d)", e.ID, e.Party.Trunk)
	}
	return fmt.Sprintf("end %d (phone %d, %s)", e.ID, e.Party.Phone, e.class())
}

func (c *call) String() string {
	text := fmt.Sprintf("%s call %d", c.Kind, c.ID)
	if len(c.records) > 0 {
		text += fmt.Sprintf(" [%s]", c.records[0].ID)
	}
	for _, owner := range c.owners {
		text += " " + string(owner.node)
	}
	return text
}

// up reports whether the call was saved and not yet over.
func (c *call) up(at trace.Time) bool {
	return c.Answered != 0 && c.Answered <= at && (c.Ended == 0 || at < c.Ended)
}

// readCalls joins the endpoints' events to each other, to the records and, through those, to the history.
func (j *judge) readCalls() {
	calls, ends := map[trace.CallID]*call{}, map[trace.EndID]*end{}
	for _, event := range j.events {
		if event.Call != nil {
			calls[event.Call.ID] = &call{Call: event.Call}
		}
		if event.End != nil {
			ends[event.End.ID] = &end{End: event.End}
		}
	}
	for _, event := range j.events {
		switch {
		case event.End != nil && calls[event.End.Call] != nil:
			c := calls[event.End.Call]
			c.ends = append(c.ends, ends[event.End.ID])
		case event.Path != nil && ends[event.Path.End] != nil:
			e := ends[event.Path.End]
			e.paths = append(e.paths, timed[trace.Path]{event.At, event.Path})
		case event.Request != nil && ends[event.Request.End] != nil:
			e := ends[event.Request.End]
			e.requests = append(e.requests, timed[trace.Request]{event.At, event.Request})
		case event.Reply != nil && ends[event.Reply.End] != nil:
			e := ends[event.Reply.End]
			e.replies = append(e.replies, timed[trace.Reply]{event.At, event.Reply})
		case event.Gap != nil && ends[event.Gap.End] != nil:
			e := ends[event.Gap.End]
			e.gaps = append(e.gaps, event.Gap)
		}
	}
	bySIP := map[string][]records.Record{}
	for _, record := range j.observed.Records {
		bySIP[record.SIPCallID] = append(bySIP[record.SIPCallID], record)
	}
	j.calls = slices.SortedFunc(maps.Values(calls), func(a, b *call) int { return cmp.Compare(a.ID, b.ID) })
	for _, c := range j.calls {
		// A caller that gave up before anyone rang gets 487. A 503 is a refusal that crossed its CANCEL, or a lost connection.
		c.Refused = c.Refused || c.Status == statusUnavailable && c.Rang == 0
		if c.records = bySIP[c.SIPCallID]; len(c.records) > 0 {
			c.owners = j.history.calls[c.records[0].ID]
		}
	}
	// Each attended transfer makes one call of two, but the ends keep the call that they began in.
	joined := map[*call][]*call{}
	for _, c := range j.calls {
		first := c
		for first.Joined && calls[first.Parent] != nil {
			first = calls[first.Parent]
		}
		joined[first] = append(joined[first], c)
	}
	for _, group := range joined {
		var faults []*fault
		for _, f := range j.faults {
			if slices.ContainsFunc(group, func(c *call) bool { return j.touches(f, c) }) {
				faults = append(faults, f)
			}
		}
		for _, c := range group {
			c.faults = faults
		}
	}
	j.readMixes()
}

// touches reports whether a node that the fault stopped owned the call, or held an address that it used.
func (j *judge) touches(f *fault, c *call) bool {
	if c.owners.during(f.At, f.End.Add(historyLag)).anyOn(f.affected) {
		return true
	}
	for _, e := range c.ends {
		for i, path := range e.paths {
			from, to := path.at, e.Ended
			if i == 0 {
				from = e.Invited
			}
			if i+1 < len(e.paths) {
				to = e.paths[i+1].at
			}
			from, to = max(from, f.At), min(to, f.End.Add(recovery))
			if from <= to && (f.hadAddress(j, path.event.Signal.Addr(), from) || f.hadAddress(j, path.event.Anchor.Addr(), from)) {
				return true
			}
		}
	}
	return false
}
