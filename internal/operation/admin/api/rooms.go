package api

import (
	"time"

	"stayline/internal/base/ident"
)

// Meeting is what goes on in a conference room.
type Meeting struct {
	Locked  bool           `json:"locked" doc:"Only moderators may join. It ends with the meeting."`
	Mixer   ident.NodeName `json:"mixer,omitempty" doc:"The server that mixes it."`
	Parties []Party        `json:"parties" doc:"In the order in which they joined."`
}

// Party is a call in a conference room.
type Party struct {
	Call      ident.CallID `json:"call_id"`
	From      string       `json:"from"`
	JoinedAt  time.Time    `json:"joined_at"`
	Muted     bool         `json:"muted"`
	Moderator bool         `json:"moderator"`
}

// Lock changes a meeting.
type Lock struct {
	Locked *bool `json:"locked"`
}

// Mute changes a party.
type Mute struct {
	Muted *bool `json:"muted"`
}
