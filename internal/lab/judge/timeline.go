package judge

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/trace"
)

const (
	// A timeline covers this long before and after its example's time.
	timelineBefore, timelineAfter = 20 * time.Second, 15 * time.Second
	maxTimelineLines              = 120
	// notableGap leaves the jitter of a busy machine out of a timeline.
	notableGap = 100 * time.Millisecond
)

// phoneIndex marks a phone among an example's arguments.
type phoneIndex int

// subject is the call, the phone and the time that an example names; each may be missing.
type subject struct {
	call   trace.CallID
	phones []int
	at     trace.Time
}

func subjectOf(args []any) (s subject) {
	for _, arg := range args {
		switch arg := arg.(type) {
		case *call:
			s.call = arg.ID
		case trace.CallID:
			s.call = arg
		case phoneIndex:
			s.phones = append(s.phones, int(arg))
		case trace.Time:
			s.at = cmp.Or(s.at, arg)
		}
	}
	return s
}

// timeline gathers what happened to a subject.
type timeline struct {
	*judge
	subject
	lines     []timed[string]
	addresses []netip.Addr
	nodes     []ident.NodeName
}

// timelineOf lists what the subject's ends did, who had its call and its addresses, and the faults meanwhile.
func (j *judge) timelineOf(s subject) (lines []string) {
	t := &timeline{judge: j, subject: s}
	if i := slices.IndexFunc(j.calls, func(c *call) bool { return c.ID == s.call }); i >= 0 {
		t.addCall(j.calls[i])
	}
	if s.call == 0 && len(s.phones) == 0 {
		return nil
	}
	for _, event := range j.events {
		t.addEvent(event)
	}
	t.addCluster()
	slices.SortStableFunc(t.lines, func(a, b timed[string]) int { return cmp.Compare(a.at, b.at) })
	for _, line := range t.lines[:min(len(t.lines), maxTimelineLines)] {
		lines = append(lines, fmt.Sprintf("%.3f %s", j.second(line.at), *line.event))
	}
	return lines
}

func (t *timeline) always(at trace.Time, format string, args ...any) {
	if at != 0 {
		t.lines = append(t.lines, timed[string]{at, new(t.describe(format, args...))})
	}
}

func (t *timeline) near(at trace.Time, format string, args ...any) {
	if at >= t.at.Add(-timelineBefore) && at <= t.at.Add(timelineAfter) {
		t.always(at, format, args...)
	}
}

func (t *timeline) uses(addresses ...netip.AddrPort) {
	for _, address := range addresses {
		if !slices.Contains(t.addresses, address.Addr()) {
			t.addresses = append(t.addresses, address.Addr())
		}
	}
}

func (t *timeline) addCall(c *call) {
	t.at = cmp.Or(t.at, c.Ended, c.Started)
	t.uses(c.Server)
	t.always(c.Started, "%s call %s to %s through %v, to %s; consults for %d, joined %t", c.Kind, c.SIPCallID, c.Dialled, c.Server, c.Plan, c.Parent, c.Joined)
	t.always(c.StatusAt, "the caller gets %d", c.Status)
	for _, e := range c.ends {
		t.always(e.Invited, "%v begins dialog %s", e, e.SIPCallID)
		t.always(e.Ended, "%v is over: %s, status %d", e, e.Cause, e.Status)
		for _, path := range e.paths {
			t.uses(path.event.Signal, path.event.Anchor)
			t.always(path.at, "end %d signals to %v, audio to %v", e.ID, path.event.Signal, path.event.Anchor)
		}
		if e.Party.Phone >= 0 {
			t.phones = append(t.phones, e.Party.Phone)
		}
	}
	for _, record := range c.records {
		t.always(trace.At(record.EndedAt), "record %s ends: %s, %d ms billed", record.ID, record.Cause, record.BillableMS)
	}
	t.addTenures("the call", c.owners)
}

func (t *timeline) addTenures(what string, ts tenures) {
	for _, held := range ts.during(t.at.Add(-timelineBefore), t.at.Add(timelineAfter)) {
		t.nodes = append(t.nodes, held.node)
		t.always(held.from, "%s is with %s (incarnation %d) at epoch %d", what, held.node, held.owner, held.epoch)
	}
}

func (t *timeline) addEvent(event trace.Event) {
	switch {
	case event.Request != nil && event.Request.Call == t.call:
		r := event.Request
		t.near(event.At, "end %d answers %d to %s with CSeq %#x from %v, prompted %t", r.End, r.Status, r.Method, r.CSeq, r.From, r.Prompted)
	case event.Action != nil && event.Action.Call == t.call:
		a := event.Action
		t.near(event.At, "end %d gets %d for its %s of %v", a.End, a.Status, a.Kind, a.Started)
	case event.Gap != nil && event.Gap.Call == t.call && event.Gap.Silence >= notableGap:
		t.near(event.Gap.From, "end %d hears nothing until %v", event.Gap.End, event.Gap.To)
	case event.Registration != nil && slices.Contains(t.phones, event.Registration.Phone):
		r := event.Registration
		t.uses(r.Server)
		add := t.near
		if r.Reason != trace.Refresh && event.At < t.at.Add(time.Minute) && event.At > t.at.Add(-2*time.Minute) {
			add = t.always // A connection can be dead for long before anything shows.
		}
		add(event.At, "phone %d gets %d for its %s of %v at %v", r.Phone, r.Status, r.Reason, r.Started, r.Server)
	}
}

// addCluster adds the addresses' holders, the fences of the nodes named so far, and every fault.
func (t *timeline) addCluster() {
	for _, ip := range t.addresses {
		t.addTenures(ip.String(), t.history.addresses[ip])
	}
	for incarnation, at := range t.history.fenced {
		if node := t.history.names[incarnation]; slices.Contains(t.nodes, node) {
			t.near(at, "%s (incarnation %d) is fenced", node, incarnation)
		}
	}
	for _, f := range t.faults {
		t.near(f.At, "fault %s: %s of %v until %v", f.ID, f.plan.Describe(), f.Nodes, f.End)
	}
}
