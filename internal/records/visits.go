package records

import (
	"slices"
	"time"
)

// Outcome is how a caller's time in a queue ended.
type Outcome string

// The outcomes. A caller who is called back has two records: the first has AskedForCallback, and the second CalledBack.
const (
	Answered         Outcome = "answered"
	Abandoned        Outcome = "abandoned"
	Overflowed       Outcome = "overflowed"
	AskedForCallback Outcome = "asked_for_callback"
	CalledBack       Outcome = "called_back"
)

// Visit is one stay of a call in a queue.
type Visit struct {
	Tenant   string    `json:"tenant" cbor:"1,keyasint"`
	Queue    string    `json:"queue" cbor:"2,keyasint"`
	JoinedAt time.Time `json:"joined_at" cbor:"3,keyasint"`
	WaitMS   int64     `json:"wait_ms" cbor:"4,keyasint"`
	Outcome  Outcome   `json:"outcome" cbor:"5,keyasint"`
	Agent    string    `json:"agent,omitempty" cbor:"6,keyasint,omitempty"`
	// SIPCallID names the agent's leg, and TalkMS is its length.
	SIPCallID string `json:"sip_call_id,omitempty" cbor:"7,keyasint,omitempty"`
	TalkMS    int64  `json:"talk_ms" cbor:"8,keyasint,omitempty"`
}

// CloseVisits works out what follows from the call's end and its legs' bills.
func (r *Record) CloseVisits() {
	for i := range r.Queues {
		v := &r.Queues[i]
		stayed := r.EndedAt.Sub(v.JoinedAt).Milliseconds()
		v.WaitMS = max(0, min(v.WaitMS, stayed))
		if at := slices.IndexFunc(r.Legs, func(l Leg) bool { return l.SIPCallID == v.SIPCallID }); at >= 0 {
			v.TalkMS = r.Legs[at].BillableMS
		} else if v.Agent != "" { // A transfer has taken the leg into another call.
			v.TalkMS = max(0, stayed-v.WaitMS)
		}
	}
}
