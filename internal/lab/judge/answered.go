package judge

import (
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// messageEdges is how much of a message may pass between its beep's end and the start of the recording, or follow its last key.
	messageEdges = 300 * time.Millisecond
	// longestGreeting is more than the standard greeting and its beep take.
	longestGreeting = 15 * time.Second
	// lastChunk is what a message may lack beyond a fault's gap.
	lastChunk = time.Second
	// shortestMessage is the least sound that a mailbox keeps.
	shortestMessage = 500 * time.Millisecond
)

// judgeRinging counts the calls that the cluster dropped while they rang, or for which it rang somebody twice.
func (j *judge) judgeRinging() {
	for _, c := range j.calls {
		if c.Refused && c.Rang != 0 && c.Kind != trace.Probe && !j.unlimited(c.Started, c.Rang.Add(c.longestRing())) {
			j.count(scenario.LostRingingCalls, "%v rang at %v, and had status %d at %v", c, c.Rang, c.Status, c.StatusAt)
			continue
		}
		var rung []trace.Party
		for _, e := range c.ends {
			switch {
			case e.Caller || j.unlimited(e.Invited, e.Ended):
			case c.Answered == 0 || e.Invited < c.Answered:
				if slices.Contains(rung, e.Party) {
					j.count(scenario.LostRingingCalls, "%v rang %v again at %v", c, e, e.Invited)
				}
				rung = append(rung, e.Party)
			case c.Kind == trace.Menu && e == c.firstCallee() && e.Answered == 0 && e.Ended < c.Ended.Add(-time.Second):
				j.count(scenario.LostRingingCalls, "%v stopped ringing %v at %v", c, e, e.Ended)
			}
		}
	}
}

// longestRing is how long the call's ends rang at most.
func (c *call) longestRing() (longest time.Duration) {
	for _, e := range c.ends {
		longest = max(longest, e.Ended.Sub(c.Rang))
	}
	return longest
}

func (c *call) firstCallee() (first *end) {
	for _, e := range c.ends {
		if !e.Caller && (first == nil || e.Invited < first.Invited) {
			first = e
		}
	}
	return first
}

// judgeEntries wants each caller in a menu to reach what it typed. Only a fault or lost packets excuse asking it again.
func (j *judge) judgeEntries() {
	for _, event := range j.events {
		if action := event.Action; action != nil && action.Kind == "park" && action.Status == 200 {
			j.traffic.Parked++
		}
		entry := event.Entry
		if entry == nil {
			continue
		}
		at, known := slices.BinarySearchFunc(j.calls, entry.Call, func(c *call, id trace.CallID) int { return int(c.ID) - int(id) })
		if j.traffic.MenuEntries++; !known || entry.Reached != "" && entry.Reached == entry.Typed {
			continue
		}
		c, unlimited := j.calls[at], j.unlimited(entry.Started, event.At)
		excused := unlimited || j.scenario.Network.EndpointLoss > 0 || len(c.faultsIn(entry.Started, event.At)) > 0
		switch again := entry.Reached != "" && entry.Reached == entry.Menu; {
		case again && excused:
			j.traffic.AskedAgain++
		case entry.Reached != "" || !unlimited:
			j.count(scenario.WrongDigits, "%v asked menu %q for %q after %v, and reached %q at %v", c, entry.Menu, entry.Typed, entry.Started, entry.Reached, event.At)
		}
	}
}

func (c *call) faultsIn(from, to trace.Time) []*fault {
	return slices.DeleteFunc(slices.Clone(c.faults), func(f *fault) bool { return !f.felt(from, to) })
}

// judgeMessages matches the mailboxes' files to what callers said after the beep.
func (j *judge) judgeMessages() {
	stored := map[ident.CallID][]Message{}
	for _, m := range j.observed.Messages {
		stored[m.Call] = append(stored[m.Call], m)
	}
	j.traffic.Messages = len(j.observed.Messages)
	var lacks []time.Duration
	for _, c := range j.calls {
		if c.Kind != trace.Voicemail || len(c.records) == 0 {
			continue
		}
		files := stored[c.records[0].ID]
		delete(stored, c.records[0].ID)
		found := 0
		for _, file := range files {
			if found = file.Packets[c.ID.Recorded()]; len(file.Packets) > min(found, 1) {
				j.count(scenario.LostMessages, "the message of %v has other calls' packets: %v", c, file.Packets)
			}
		}
		switch said := c.Message; {
		case len(files) > 1:
			j.count(scenario.LostMessages, "%v has %d messages", c, len(files))
		case said == nil && c.Answered != 0 && c.Ended.Sub(c.Answered) > longestGreeting && len(c.faultsIn(c.Answered, c.Answered.Add(longestGreeting))) == 0:
			j.count(scenario.LostMessages, "%v heard no beep from %v to %v", c, c.Answered, c.Ended)
		case said != nil:
			lack := time.Duration(said.Packets-found) * undisturbed
			if j.judgeMessage(c, len(files) == 1, lack); slices.ContainsFunc(c.faults, func(f *fault) bool { return said.From <= f.At && f.At <= said.To }) {
				lacks = append(lacks, max(0, lack))
			}
		}
	}
	j.traffic.MessagesHit, j.traffic.MessageLack = len(lacks), summarize(lacks)
	for _, m := range j.observed.Messages {
		if stored[m.Call] != nil && !j.logMissing {
			j.count(scenario.LostMessages, "the message of call %s is of no call to a mailbox", m.Call)
		}
	}
}

func (j *judge) judgeMessage(c *call, exists bool, lack time.Duration) {
	said := c.Message
	allowed := messageEdges + time.Duration(2*j.scenario.Network.EndpointLoss*float64(said.To.Sub(said.From)))
	if faults := c.faultsIn(said.From, said.To.Add(lastChunk)); len(faults) > 0 {
		allowed += time.Duration(len(faults)) * lastChunk
		for _, gap := range c.ends[0].gaps {
			if slices.ContainsFunc(faults, func(f *fault) bool {
				return gap.From <= f.End.Add(j.scenario.Lease.Duration()+lastChunk) && gap.To >= f.At
			}) {
				allowed += gap.Silence
			}
		}
	}
	switch {
	case !exists && said.Confirmed:
		j.count(scenario.LostMessages, "%v was told at %v that its message was saved, and there is none", c, c.Ended)
	case j.unlimited(said.From, c.Ended) && !said.Confirmed:
	case !exists && lack > allowed+shortestMessage:
		j.count(scenario.LostMessages, "%v spoke from %v to %v, and there is no message", c, said.From, said.To)
	case exists && lack > allowed:
		j.count(scenario.LostMessages, "%v spoke from %v to %v, and its message lacks %v, where %v is allowed", c, said.From, said.To, lack, allowed)
	}
}
