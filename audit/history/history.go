// Package history is the record of a run: all that the recorder writes, and all that the checker may know.
package history

import (
	"encoding/json"
	"time"
)

// Time is Unix time in seconds, so that a shell script can write it. Durations have the same type.
type Time float64

// At converts a time.
func At(t time.Time) Time { return Time(t.UnixMicro()) / 1e6 }

// Now is the present.
func Now() Time { return At(time.Now()) }

// String shows a time of day in UTC, as the nodes' logs do.
func (t Time) String() string { return time.UnixMicro(int64(t * 1e6)).UTC().Format("15:04:05.000") }

// Span is a stretch of time.
type Span struct {
	From Time `json:"from"`
	To   Time `json:"to"`
}

// Overlap is how long both spans last together; it is negative if they are apart.
func (s Span) Overlap(other Span) Time { return min(s.To, other.To) - max(s.From, other.From) }

// LegID numbers the dialogs from 1. A leg's audio is marked with it.
type LegID uint32

// History is a whole run. Each line of a log is a History too, usually with one entry.
type History struct {
	Setup         *Setup         `json:"setup,omitempty"`
	Faults        []Fault        `json:"faults,omitempty"`
	Stalls        []Span         `json:"stalls,omitempty"` // the recorder itself did not run
	Packets       []Packet       `json:"packets,omitempty"`
	Audio         []Audio        `json:"audio,omitempty"`
	Bursts        []Burst        `json:"bursts,omitempty"`
	Connections   []Connection   `json:"connections,omitempty"`
	Legs          []Leg          `json:"legs,omitempty"`
	Calls         []Call         `json:"calls,omitempty"`
	Registrations []Registration `json:"registrations,omitempty"`
	Surges        []Span         `json:"surges,omitempty"` // one tenant asked for more calls than a server can set up
	Attempts      []Attempt      `json:"attempts,omitempty"`
	Lamps         []Lamp         `json:"lamps,omitempty"`
	Sounds        []Sound        `json:"sounds,omitempty"`
	Commands      []Command      `json:"commands,omitempty"`
	Finished      Time           `json:"finished,omitempty"`
}

// Setup is what the checker must know about the cluster and its provisioning.
type Setup struct {
	Seed      uint64         `json:"seed"`
	Fixed     bool           `json:"fixed"` // addresses do not move
	Lease     Time           `json:"lease"`
	Phones    int            `json:"phones"`
	Limits    map[string]int `json:"limits"`               // max_calls by tenant
	RoundTrip Time           `json:"round_trip,omitempty"` // between the sites, if there are any
	Recorded  string         `json:"recorded,omitempty"`   // the tenant whose calls all are
	Agents    []string       `json:"agents,omitempty"`     // the parties that are logged in to the queue
}

// Kinds of fault that have promises of their own. Any other kind is judged as a crash.
const (
	Drain    = "drain"
	Blip     = "blip" // cut off from everything
	Freeze   = "freeze"
	Cut      = "cut"       // from the other nodes, but not from the phones
	NoPhones = "no-phones" // cut off from the phones, but not from the other nodes
	SiteCut  = "site-cut"  // two sites cannot reach each other, but both reach the tie-breaker
)

// Kinds of fault that leave the nodes running. The status must name them.
const (
	PairCut      = "pair-cut"
	LossyLink    = "lossy-link"
	BlockedPort  = "blocked-port"
	NoAddresses  = "no-addresses"
	FlushedRules = "flushed-rules"
	DeadWarden   = "dead-warden"
)

// Fault lasts from its cause until the node is started, woken or connected again; a drain until its command returns.
type Fault struct {
	Span
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes"`
	Detail string   `json:"detail,omitempty"`
	Back   Time     `json:"back,omitempty"`   // when a server that was set aside had work again
	Outage bool     `json:"outage,omitempty"` // no majority; it lasts until the cluster reports one again
	Error  string   `json:"error,omitempty"`  // the drain failed, or the cluster did not recover
}

// Packet is a SIP message that a party sent or received.
type Packet struct {
	At     Time   `json:"at"`
	Party  string `json:"party"`
	Sent   bool   `json:"sent,omitempty"`
	Remote string `json:"remote"`
	Text   string `json:"text"`
}

// Audio is a run of packets that a leg received in order and without a pause.
type Audio struct {
	Span
	Leg     LegID  `json:"leg"`
	Speaker LegID  `json:"speaker"` // 0 for audio without a mark, such as music
	Source  string `json:"source"`
	Port    uint16 `json:"port"` // the leg's own
	SSRC    uint32 `json:"ssrc"`
	Seq     uint16 `json:"seq"`   // of the first packet
	Count   uint32 `json:"count"` // how many the speaker had sent before the first
	Packets uint32 `json:"packets"`
	Delay   Time   `json:"delay"`            // the longest
	Forged  bool   `json:"forged,omitempty"` // SRTP refused them
	Tones   Tones  `json:"tones,omitempty"`
}

// Burst is a run of frames from one service address that all left one node, as seen on the wire.
type Burst struct {
	Span
	Address string `json:"address"`
	Node    string `json:"node"`
	SIP     bool   `json:"sip,omitempty"` // not all of it was audio
}

// Connection is one by TCP or TLS that broke. From is 0 if its handshake did.
type Connection struct {
	Span
	Party   string `json:"party"`
	Address string `json:"address"`
	Suite   string `json:"suite,omitempty"` // of TLS
	Error   string `json:"error"`
	Halting bool   `json:"halting,omitempty"` // the party writes 20 times a second
	Garbled bool   `json:"garbled,omitempty"` // one side could not read the other's TLS
}

// Ending says why a leg ended.
type Ending string

// The endings.
const (
	HungUp    Ending = "hung up"   // by the party itself
	GotBye    Ending = "got BYE"   // from the cluster
	Refused   Ending = "refused"   // a failure response, sent or received
	Cancelled Ending = "cancelled" // CANCEL from the cluster
	TimedOut  Ending = "timed out" // no final response, or no ACK
	Abandoned Ending = "abandoned" // the party gave up waiting to be cleared
)

// Leg is one dialog, or attempt at one, as its party saw it.
type Leg struct {
	Span
	ID        LegID    `json:"id"`
	Call      int      `json:"call"` // 0 if nobody had dialled this party
	Party     string   `json:"party"`
	Carrier   bool     `json:"carrier,omitempty"`
	Caller    bool     `json:"caller,omitempty"`
	CallID    string   `json:"call_id"`
	Admitted  bool     `json:"admitted,omitempty"` // the caller got a provisional response
	Status    int      `json:"status"`             // the final response to the first INVITE
	Answered  Time     `json:"answered,omitempty"`
	Ending    Ending   `json:"ending"`
	Encrypted bool     `json:"encrypted,omitempty"`
	Renewable bool     `json:"renewable,omitempty"` // the party takes a new dialog, by Replaces or by REFER
	TwoFlows  bool     `json:"two_flows,omitempty"` // it is behind NAT, and reaches only the two servers that it registers with
	Browser   bool     `json:"browser,omitempty"`
	Keyed     Time     `json:"keyed,omitempty"` // when a browser's handshake was over
	Tone      Tone     `json:"tone,omitempty"`  // what it hums in place of marks
	Later     []Dialog `json:"later,omitempty"`
}

// Dialog has replaced a leg's earlier one.
type Dialog struct {
	From   Time   `json:"from"`
	CallID string `json:"call_id"`
}

// Expectation is what must come of dialling.
type Expectation string

// The expectations.
const (
	MayShed  Expectation = "answer or 503"
	Answer   Expectation = "answer"
	Refusal  Expectation = "refusal"
	Revoked  Expectation = "refusal, since the callee has a new password"
	Anything Expectation = "anything"
)

// Call is what a caller tried.
type Call struct {
	ID        int         `json:"id"`
	Script    string      `json:"script"`
	Tenant    string      `json:"tenant"`
	Callee    string      `json:"callee"`
	Expect    Expectation `json:"expect"`
	Talks     []Talk      `json:"talks,omitempty"`
	Apart     []Talk      `json:"apart,omitempty"`     // spans in which the legs must not hear each other
	Over      Time        `json:"over,omitempty"`      // when the parties ended the answered call
	Trouble   string      `json:"trouble,omitempty"`   // a hold or transfer that failed
	Reinviter LegID       `json:"reinviter,omitempty"` // whose re-INVITE that was, if it was one
	PickUp    bool        `json:"pick_up,omitempty"`   // it takes a parked call, of which its leg then is a part
	Hearings  []Hearing   `json:"hearings,omitempty"`
	Dictated  *Span       `json:"dictated,omitempty"` // a message
	Paused    *Pause      `json:"paused,omitempty"`
	Unmet     *Wish       `json:"unmet,omitempty"`
}

// Talk is a span in which two legs must hear each other.
type Talk struct {
	Span
	Legs [2]LegID `json:"legs"`
}

// Attempt is one call of a surge, to a party that is busy, from its first INVITE to its final response.
type Attempt struct {
	Span
	CallID     string `json:"call_id"`
	Emergency  bool   `json:"emergency,omitempty"`
	Status     int    `json:"status"` // 0 for none
	RetryAfter string `json:"retry_after,omitempty"`
}

// Lamp is a subscription to a phone's busy lamp. A party watches one phone at most.
type Lamp struct {
	From    Time   `json:"from"`
	Watcher string `json:"watcher"`
	Phone   string `json:"phone"`
	Status  int    `json:"status"` // the response to SUBSCRIBE
}

// Registration is one REGISTER with its challenge, from sending to the final response.
type Registration struct {
	Span
	Party   string `json:"party"`
	Status  int    `json:"status"` // 0 for none
	Granted Time   `json:"granted"`
	Flow    int    `json:"flow,omitempty"`  // from 0
	Wrong   bool   `json:"wrong,omitempty"` // with a password that has been replaced
}

// Command is one run of the command line.
type Command struct {
	Span
	Args   []string          `json:"args"`
	Input  string            `json:"input,omitempty"` // the file that it was given
	Stdin  string            `json:"-"`
	Wrong  bool              `json:"wrong,omitempty"` // with a secret that has been retired
	Via    string            `json:"via,omitempty"`
	Final  bool              `json:"final,omitempty"` // run once all calls had ended
	Error  string            `json:"error,omitempty"`
	Output []json.RawMessage `json:"output,omitempty"`
}
