// Package check holds a history against the project's promises. audit/README.md lists the rules.
package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"stayline/audit/history"
)

// Limits that the promises state, in seconds.
const (
	crashSilence history.Time = 5
	drainSilence history.Time = 0.2
)

// Finding is one broken promise.
type Finding struct {
	Rule string // the promise, and the way in which it is checked
	At   history.Time
	Text string
}

// Report is the verdict on a history.
type Report struct {
	Findings []Finding
	Summary  []string
}

// String gives the summary, and the first findings of each rule.
func (r Report) String() string {
	const examples = 25
	lines := slices.Clone(r.Summary)
	byRule := map[string][]Finding{}
	for _, f := range r.Findings {
		byRule[f.Rule] = append(byRule[f.Rule], f)
	}
	for _, rule := range slices.Sorted(maps.Keys(byRule)) {
		lines = append(lines, fmt.Sprintf("BROKEN %s: %d times", rule, len(byRule[rule])))
		for _, f := range byRule[rule][:min(examples, len(byRule[rule]))] {
			lines = append(lines, fmt.Sprintf("  %v %s", f.At, f.Text))
		}
	}
	if len(byRule) == 0 {
		lines = append(lines, "every promise was kept")
	}
	return strings.Join(lines, "\n") + "\n"
}

// checker is a history with its indexes.
type checker struct {
	*history.History
	Report
	legs     map[history.LegID]history.Leg
	legsOf   map[int][]history.Leg  // by call
	callers  map[int]history.Leg    // by call
	dialogOf map[string]history.Leg // by party and Call-ID, also of a dialog that replaced another
	heard    map[history.LegID][]history.Audio
	recorded map[int]record // by call
	statuses []reply[status]
	rebirths []rebirth
	moves    []history.Time // when another node began to send from an address
	packets  []packet       // those that could be read
}

// Check applies every rule.
func Check(h *history.History) Report {
	c := &checker{
		History: h, recorded: map[int]record{}, legs: map[history.LegID]history.Leg{}, legsOf: map[int][]history.Leg{},
		callers: map[int]history.Leg{}, dialogOf: map[string]history.Leg{}, heard: map[history.LegID][]history.Audio{},
	}
	if h.Setup == nil || h.Finished == 0 {
		c.broken("run: complete", 0, "the history has no start or no end")
		return c.Report
	}
	for _, leg := range h.Legs {
		c.legs[leg.ID], c.legsOf[leg.Call] = leg, append(c.legsOf[leg.Call], leg)
		c.dialogOf[leg.Party+" "+leg.CallID] = leg
		for _, later := range leg.Later {
			c.dialogOf[leg.Party+" "+later.CallID] = leg
		}
		if leg.Caller {
			c.callers[leg.Call] = leg
		}
	}
	for _, run := range slices.SortedStableFunc(slices.Values(h.Audio), func(a, b history.Audio) int { return cmp.Compare(a.From, b.From) }) {
		c.heard[run.Leg] = append(c.heard[run.Leg], run)
	}
	for _, rule := range []func(){
		c.readPackets, c.readRebirths, c.coverage, c.silence, c.streams, c.privacy, c.encryption, c.connections, c.senders, c.outcomes, c.endings, c.limits,
		c.dialogs, c.epochs, c.strays, c.reinvites, c.trunk, c.registrations,
		c.records, c.overload, c.troubles, c.lamps, c.owners, c.provisioning,
		c.services, c.mixes, c.queue, c.queueBooks, c.messages, c.recordings,
	} {
		rule()
	}
	slices.SortStableFunc(c.Findings, func(a, b Finding) int { return cmp.Compare(a.At, b.At) })
	return c.Report
}

func (c *checker) broken(rule string, at history.Time, format string, args ...any) {
	var last history.Fault
	for _, f := range c.Faults {
		if f.From < at+0.5 && f.From > last.From {
			last = f
		}
	}
	text := fmt.Sprintf(format, args...)
	if last.Kind != "" {
		text += fmt.Sprintf(" [%+.3f s from %s of %s]", float64(at-last.From), last.Kind, strings.Join(last.Nodes, ","))
	}
	c.Findings = append(c.Findings, Finding{rule, at, text})
}

func (c *checker) note(format string, args ...any) {
	c.Summary = append(c.Summary, fmt.Sprintf(format, args...))
}

// coverage fails a run that proves nothing, or whose cluster did not recover.
func (c *checker) coverage() {
	answered := 0
	for _, call := range c.Calls {
		if len(call.Talks) > 0 {
			answered++
		}
	}
	c.note("seed %d: %d faults, %d calls (%d with talk), %d registrations, %d SIP messages, %d commands",
		c.Setup.Seed, len(c.Faults), len(c.Calls), answered, len(c.Registrations), len(c.Packets), len(c.Commands))
	if answered == 0 {
		c.broken("run: complete", c.Finished, "no call carried talk")
	}
	for _, f := range c.Faults {
		if f.Error != "" {
			c.broken("P10: nodes recover and drains finish", f.From, "%s", f.Error)
		}
	}
}

// faultsIn returns the faults that, with the time allowed for their repair, touch a span.
func (c *checker) faultsIn(span history.Span) []history.Fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(f history.Fault) bool {
		if c.Setup.Fixed { // the address of a server that is set aside is out of use
			f.To = max(f.To, f.Back)
		}
		return span.Overlap(history.Span{From: f.From, To: f.To + crashSilence}) < 0
	})
}

func isOutage(f history.Fault) bool { return f.Outage }

func (c *checker) outageIn(span history.Span) bool {
	return slices.ContainsFunc(c.faultsIn(span), isOutage)
}

// stalled is how much of a span the recorder did not run.
func (c *checker) stalled(span history.Span) (total history.Time) {
	for _, stall := range c.Stalls {
		total += max(0, span.Overlap(stall))
	}
	return total
}

// describe names a leg so that it can be found in the history and in the nodes' logs.
func (c *checker) describe(id history.LegID) string {
	leg := c.legs[id]
	script := "none"
	if i := slices.IndexFunc(c.Calls, func(call history.Call) bool { return call.ID == leg.Call }); i >= 0 {
		script = c.Calls[i].Script
	}
	return fmt.Sprintf("call %d (%s) leg %d of %s, %s", leg.Call, script, id, leg.Party, leg.CallID)
}

// reply is the output of one command that succeeded.
type reply[T any] struct {
	history.Command
	items []T
}

// replies decodes the successful runs of a command, in the order in which they ended.
func replies[T any](c *checker, name string) []reply[T] {
	var all []reply[T]
	for _, command := range c.Commands {
		if command.Args[0] != name || command.Error != "" || command.Wrong {
			continue
		}
		r := reply[T]{command, make([]T, len(command.Output))}
		for i, line := range command.Output {
			if err := json.Unmarshal(line, &r.items[i]); err != nil {
				c.broken("commands: output has its documented form", command.To, "%s: %v", name, err)
			}
		}
		all = append(all, r)
	}
	return all
}
