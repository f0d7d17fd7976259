package judge

import (
	"slices"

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

// readMixes finds the faults that may have cut each mix's audio.
func (j *judge) readMixes() {
	mixes := map[trace.CallID][]*call{}
	for _, c := range j.calls {
		if c.silencers = c.faults; c.Mix != 0 {
			mixes[c.Mix] = append(mixes[c.Mix], c)
		}
	}
	for _, calls := range mixes {
		var faults []*fault
		for _, f := range j.faults {
			// A mixer whose fixed address is lost may go to any other.
			anywhere := j.scenario.Addresses == scenario.Fixed && len(faults) > 0
			if anywhere || slices.ContainsFunc(calls, func(c *call) bool { return slices.Contains(c.faults, f) || j.hitsMixerOf(f, c) }) {
				faults = append(faults, f)
			}
		}
		for _, c := range calls {
			c.silencers = faults
		}
	}
}

// hitsMixerOf reports whether a fault struck an address at which the call has had an anchor. A mixer begins beside one, and
// stays there when that call has left.
func (j *judge) hitsMixerOf(f *fault, c *call) bool {
	return slices.ContainsFunc(c.ends, func(e *end) bool {
		return slices.ContainsFunc(e.paths, func(path timed[trace.Path]) bool {
			return path.at <= f.At && f.hadAddress(j, path.event.Anchor.Addr(), f.At)
		})
	})
}
