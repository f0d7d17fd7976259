package dispatch

import (
	"cmp"
	"slices"

	"stayline/internal/call/queue"
	"stayline/internal/ledger"
	"stayline/internal/ledger/notes"
	"stayline/internal/provision/directory"
)

// maxRung bounds the agents that ring_all rings for one caller. Those that have been idle longest go first.
const maxRung = 50

// match is a hint, with the note of its ticket.
type match struct {
	queue.Hint
	note notes.Note
}

// turn is a ticket among those of all lines.
type turn struct {
	match
	place string
	team  *team
	// free are its team's agents that the survey found free. last says that callers follow whom the survey left out.
	free []*member
	last bool
}

// match gives the free agents to the callers, by the priority of their queues and then in order of arrival. Every dispatcher
// makes the same matches of the same survey. A caller whose server is lost is matched too, so its agent waits for the takeover.
func (r *roster) match(found *ledger.Surveyed, now int64) (matches []match) {
	for i, agent := range found.Agents {
		r.agents[agent.Name].free = &found.Agents[i]
	}
	turns := r.turns(found.Lines)
	for i := range turns {
		t, own := &turns[i], turns[i].Ticket.Turn()
		t.take(func(rest notes.Rest) bool { return rest.PassesOver(own, now) })
		if t.last { // They may be ahead of all the rest, and the next survey will tell.
			for _, m := range t.free {
				m.free = nil
			}
		}
	}
	for _, t := range turns { // An agent for whom nobody else waits is asked again.
		if t.take(func(rest notes.Rest) bool { return rest.Refuses(t.Ticket.Turn(), now) }); t.Agents != nil {
			matches = append(matches, t.match)
		}
	}
	for _, agent := range found.Agents {
		r.agents[agent.Name].free = nil
	}
	return matches
}

func (r *roster) turns(lines []ledger.Line) (turns []turn) {
	for _, line := range lines {
		t := r.team(line.Queue)
		if t == nil || len(line.Next) == 0 {
			continue
		}
		free := stillFree(t.members)
		if len(free) == 0 {
			continue
		}
		for i, note := range line.Next {
			ticket := ticketOf(note)
			turns = append(turns, turn{match{queue.Hint{Ticket: ticket}, note}, ticket.Place(), t, free, line.More && i == len(line.Next)-1})
		}
	}
	slices.SortFunc(turns, func(a, b turn) int {
		return cmp.Or(cmp.Compare(b.team.priority, a.team.priority), cmp.Compare(a.place, b.place))
	})
	return turns
}

func ticketOf(note notes.Note) queue.Ticket {
	name, _ := note.Holder()
	return queue.Ticket(name)
}

func stillFree(members []*member) (free []*member) {
	for _, m := range members {
		if m.free != nil {
			free = append(free, m)
		}
	}
	return free
}

// take gives the caller the agents that it still lacks, but none that is spared it, or whose own call-back this is.
func (t *turn) take(spared func(notes.Rest) bool) {
	if t.Agents != nil && t.team.strategy != directory.RingAll {
		return
	}
	request, _ := queue.ReadRequest(t.note)
	free := slices.DeleteFunc(stillFree(t.free), func(m *member) bool { return m.name == request.Number || spared(m.free.Rest) })
	for _, m := range t.choose(free) {
		t.Agents, m.free = append(t.Agents, queue.Agent{Name: m.name, Rest: m.free.Rest}), nil
	}
}

func (t *turn) choose(free []*member) []*member {
	own := t.Ticket.Turn()
	// An agent in order keeps its place in the list until it has missed an offer while this caller waited.
	since := func(m *member) int64 {
		rest := m.free.Rest
		if t.team.strategy == directory.InOrder && rest.Missed < own && (rest.Missed == "" || rest.Since < t.Ticket.Joined().UnixMilli()) {
			return 0
		}
		return m.free.Rest.Since
	}
	idler := func(a, b *member) int { return cmp.Compare(since(a), since(b)) }
	if t.team.strategy != directory.RingAll && len(free) > 0 {
		return []*member{slices.MinFunc(free, idler)}
	}
	slices.SortStableFunc(free, idler)
	return free[:min(len(free), maxRung-len(t.Agents))]
}
