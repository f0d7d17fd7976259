package judge

import (
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// Mixed counts the calls in rooms and those of supervisors, and the changes that the cluster confirmed to them.
type Mixed struct {
	Parties     int `json:"parties"`
	Mutes       int `json:"mutes"`
	Supervisors int `json:"supervisors"`
	Whispers    int `json:"whispers"`
}

// judgeMixes counts the ends that heard a whisper, a party that was muted, a supervisor who only listened or another tenant's room.
func (j *judge) judgeMixes() {
	mixed := &j.traffic.Mixed
	for _, event := range j.events {
		switch odd, action := event.OddAudio, event.Action; {
		case odd != nil && odd.Kind == trace.OverheardAudio:
			j.count(scenario.OverheardAudio, "call %d, end %d at %v", odd.Call, odd.End, event.At)
		case action != nil && action.Kind == "mute":
			mixed.Mutes++
		case action != nil && action.Kind == "whisper":
			mixed.Whispers++
		case event.Call == nil || event.Call.Answered == 0:
		case event.Call.Kind == trace.Conference:
			mixed.Parties++
		case event.Call.Kind == trace.Supervision:
			mixed.Supervisors++
		}
	}
}

// silencers returns the faults that may have cut the call's audio. A mix depends on other calls' servers too.
func (j *judge) silencers(c *call) []*fault {
	if c.Mixed {
		return j.faults
	}
	return c.faults
}
