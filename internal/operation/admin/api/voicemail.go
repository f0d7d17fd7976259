package api

import (
	"time"

	"stayline/internal/base/ident"
)

// VoiceMessage is a voice message.
type VoiceMessage struct {
	ID        string       `json:"id"`
	Tenant    string       `json:"tenant"`
	Extension string       `json:"extension" doc:"That of its mailbox."`
	Call      ident.CallID `json:"call_id" doc:"The call in which it was left."`
	From      string       `json:"from"`
	FromName  string       `json:"from_name"`
	At        time.Time    `json:"at"`
	LengthMS  int64        `json:"length_ms"`
	Heard     bool         `json:"heard" doc:"False for a new message, and true for a saved one."`
	Former    bool         `json:"former,omitempty" doc:"Its mailbox was closed, so only an operator sees it."`
}

// Mark changes a message.
type Mark struct {
	Heard *bool `json:"heard"`
}

// Mailbox is the state of a phone's or a group's mailbox.
type Mailbox struct {
	Tenant      string     `json:"tenant"`
	Extension   string     `json:"extension"`
	New         int        `json:"new"`
	Saved       int        `json:"saved"`
	GreetingMS  int64      `json:"greeting_ms" doc:"0 if it has no greeting of its own."`
	LockedUntil *time.Time `json:"locked_until,omitempty" doc:"Set while wrong PINs have locked it."`
	UsedBytes   int64      `json:"tenant_used_bytes" doc:"What all of the tenant's messages and greetings take."`
	QuotaBytes  int64      `json:"tenant_quota_bytes"`
}

// Note is something that calls have stored for a tenant, such as a message, as a backup has it.
type Note struct {
	Key   string `json:"key"`
	Value []byte `json:"value"`
	Audio []byte `json:"audio,omitempty" doc:"Its sound, in µ-law at 8 kHz."`
	Lost  bool   `json:"lost,omitempty" doc:"It has a sound of which no copy is left, and cannot be restored."`
}
