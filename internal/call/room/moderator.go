package room

import (
	"stayline/internal/call/order"
	"stayline/internal/call/script"
	"stayline/internal/media/spoken"
)

// lock locks the room or unlocks it. Two moderators who do the same at once do not undo each other.
func (p *Party) lock(w script.World, last script.Outcome) []script.Verb {
	room := p.room(w)
	switch {
	case last.Failed():
		return p.sit(spoken.Failure)
	case last.Of == script.Asks:
		meeting, unchanged := room.Read(last.Page)
		if p.Tries++; p.Tries == 1 {
			p.Meeting.Locked = !meeting.Locked
		}
		return []script.Verb{script.Commit(room.Put(p.Meeting, unchanged))}
	case !last.Result.Done:
		return read(room.Query())
	case p.Meeting.Locked:
		return p.sit(spoken.RoomLocked)
	}
	return p.sit(spoken.RoomUnlocked)
}

// command mutes all who are no moderators, or removes the last of them to have joined. It says so once their calls have saved that.
func (p *Party) command(w script.World, last script.Outcome) []script.Verb {
	tell, done := order.ForCalls{Order: order.Order{Tenant: w.Tenant, Action: Mute, To: p.roomName()}}, spoken.OthersMuted
	for _, note := range last.Page.Notes {
		if seat, call := note.Holder(); !isModerators(seat) {
			tell.Calls = append(tell.Calls, call)
		}
	}
	if p.Stage == removingLast {
		tell.Order.Action, tell.Calls, done = Remove, tell.Calls[max(0, len(tell.Calls)-1):], spoken.LastRemoved
	}
	switch {
	case last.Failed():
		return p.sit(spoken.Failure)
	case last.Told != nil:
		return p.sit(done)
	case len(tell.Calls) == 0:
		return p.sit(spoken.Invalid)
	}
	return []script.Verb{script.Ask(script.Question{Tell: &tell})}
}
