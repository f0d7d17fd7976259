// Package trace is the log that simulated phones and carriers write and the judge reads: one JSON event a line.
//
// An endpoint's whole round trip is applied to what it sends, so the time of something received is the time at
// which it left the cluster.
package trace

import (
	"net/netip"
	"time"
)

// Time is the wall clock in nanoseconds since 1970. Zero means never.
type Time int64

// At converts a time.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Add returns t + d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// CallID names a call of the lab. It is unique across shares.
type CallID uint32

// EndID names one dialog of one endpoint. It is unique across shares.
type EndID uint32

// Event has exactly one of its pointers set.
type Event struct {
	At           Time          `json:"at"`
	Share        int           `json:"share"`
	Call         *Call         `json:"call,omitempty"`
	End          *End          `json:"end,omitempty"`
	Path         *Path         `json:"path,omitempty"`
	Request      *Request      `json:"request,omitempty"`
	Reply        *Reply        `json:"reply,omitempty"`
	Action       *Action       `json:"action,omitempty"`
	Entry        *Entry        `json:"entry,omitempty"`
	DialogError  *DialogError  `json:"dialog_error,omitempty"`
	Gap          *Gap          `json:"gap,omitempty"`
	Source       *Source       `json:"source,omitempty"`
	OddAudio     *OddAudio     `json:"odd_audio,omitempty"`
	Registration *Registration `json:"registration,omitempty"`
	PowerOn      *Power        `json:"power_on,omitempty"`
	PowerOff     *Power        `json:"power_off,omitempty"`
	TrunkBinding *TrunkBinding `json:"trunk_binding,omitempty"`
	Progress     *Progress     `json:"progress,omitempty"`
}

// Kind is a kind of call: those of a scenario's call_mix, and three more.
type Kind string

// The kinds of call.
const (
	Inbound      Kind = "inbound"
	Outbound     Kind = "outbound"
	Internal     Kind = "internal"
	RingGroup    Kind = "ring_group"
	Forwarded    Kind = "forwarded"
	Menu         Kind = "menu"
	Queue        Kind = "queue"
	Conference   Kind = "conference"
	Supervision  Kind = "supervision" // Listens to a colleague's call.
	Voicemail    Kind = "voicemail"
	Retrieval    Kind = "retrieval"    // Dials the slot of a parked call.
	Consultation Kind = "consultation" // The second call of an attended transfer.
	Probe        Kind = "probe"        // Rings an idle phone and is cancelled; Call.Rang is the result.
)

// Plan is what the parties mean to do with a call.
type Plan string

// The plans.
const (
	Answer   Plan = "answer"
	Busy     Plan = "busy"      // The callee refuses with 486.
	Cancel   Plan = "cancel"    // The caller gives up while it rings.
	NoAnswer Plan = "no_answer" // The callee rings, then refuses with 480.
)

// Call is logged once for each call, when its last end is over. Its At is therefore no time of the call.
type Call struct {
	ID        CallID `json:"id"`
	Kind      Kind   `json:"kind"`
	Plan      Plan   `json:"plan"`
	Tenant    string `json:"tenant"`
	SIPCallID string `json:"sip_call_id"` // The caller's.
	Dialled   string `json:"dialled"`
	// Server is the service address to which the caller sent its INVITE.
	Server  netip.AddrPort `json:"server"`
	Started Time           `json:"started"`
	// Rang is when the INVITE reached a callee, and Setup the part of that wait which was not simulated delay.
	Rang  Time          `json:"rang,omitempty"`
	Setup time.Duration `json:"setup,omitempty"`
	// Status is the caller's final response, 0 if none came. Refused says that the cluster, not the plan, failed the call.
	Status   int  `json:"status"`
	StatusAt Time `json:"status_at,omitempty"`
	Refused  bool `json:"refused,omitempty"`
	Answered Time `json:"answered,omitempty"` // When the caller got its 200.
	// Ended is when the first party that was talking hung up or lost its dialog, transferors aside.
	Ended Time `json:"ended,omitempty"`
	// Lost says why an answered call ended against its parties' will; empty if it did not.
	Lost  string `json:"lost,omitempty"`
	Audio bool   `json:"audio,omitempty"`
	// Mix is set if its audio has passed through a mixer. It is the supervised call, or the first in the room.
	Mix CallID `json:"mix,omitempty"`
	// Parent is the call being transferred, for a Consultation or a Retrieval. Joined says that the transfer made the two one.
	Parent CallID `json:"parent,omitempty"`
	Joined bool   `json:"joined,omitempty"`
	// Tag is the tag of the order that asked for a Probe, and Phone the index of the phone that it called.
	Tag   string `json:"tag,omitempty"`
	Phone int    `json:"phone,omitempty"`
	// Message is set if the caller heard a mailbox's beep.
	Message *Message `json:"message,omitempty"`
}

// Party describes an endpoint. Exactly one of Phone and Trunk is an index into the population; the other is -1.
type Party struct {
	Phone     int    `json:"phone"`
	Trunk     int    `json:"trunk"`
	Transport string `json:"transport"` // udp, tcp or tls.
	NAT       bool   `json:"nat,omitempty"`
	SRTP      bool   `json:"srtp,omitempty"`
}

// Cause is why an end's dialog is over.
type Cause string

// The causes.
const (
	HungUp      Cause = "hung_up"     // This end sent BYE, as planned.
	RemoteBye   Cause = "remote_bye"  // The cluster sent BYE.
	Patience    Cause = "patience"    // This end sent BYE after too much silence.
	Timeout     Cause = "timeout"     // A request got no answer, or a 200 no ACK.
	Gone        Cause = "gone"        // A request got 481 or 408.
	Expired     Cause = "expired"     // Its session timer ran out.
	Transferred Cause = "transferred" // This end transferred the call and left.
	Unanswered  Cause = "unanswered"  // Refused or cancelled; see Status.
	Stuck       Cause = "stuck"       // Still up or ringing after settling.
)

// End is logged once for each dialog of an endpoint, answered or not, when it is over.
type End struct {
	ID        EndID  `json:"id"`
	Call      CallID `json:"call"` // 0 for an INVITE that no call of the lab explains.
	Party     Party  `json:"party"`
	Caller    bool   `json:"caller,omitempty"`
	SIPCallID string `json:"sip_call_id"`
	Invited   Time   `json:"invited"`
	// Through is the service address from which a callee's INVITE came.
	Through  netip.AddrPort `json:"through,omitzero"`
	Answered Time           `json:"answered,omitempty"` // When its 200 was received, or reached the cluster.
	Ended    Time           `json:"ended"`
	Status   int            `json:"status"`
	Cause    Cause          `json:"cause"`
	Audio    Counts         `json:"audio"`
	// Early counts the packets that it had sent when it was answered.
	Early uint64 `json:"early,omitempty"`
}

// Counts are one end's audio packets.
type Counts struct {
	Sent      uint64 `json:"sent,omitempty"`
	Accepted  uint64 `json:"accepted,omitempty"`
	Lost      uint64 `json:"lost,omitempty"` // Simulated loss included.
	Duplicate uint64 `json:"duplicate,omitempty"`
	Stale     uint64 `json:"stale,omitempty"`
	WrongCall uint64 `json:"wrong_call,omitempty"`
	Filtered  uint64 `json:"filtered,omitempty"` // Refused by the NAT, strict_source or SRTP.
	Music     uint64 `json:"music,omitempty"`    // Audio that no endpoint sent.
	DTMF      uint64 `json:"dtmf,omitempty"`
	// Unconnected counts those of Sent that a browser could not send, since its first handshake had not ended.
	Unconnected uint64 `json:"unconnected,omitempty"`
}

// Path is logged when an end's call is answered, and whenever one of its addresses changes after that.
type Path struct {
	End    EndID          `json:"end"`
	Call   CallID         `json:"call"`
	Signal netip.AddrPort `json:"signal"` // Where the end sends its requests; on TCP and TLS, the connection last used.
	Anchor netip.AddrPort `json:"anchor"` // The negotiated audio address.
}

// Request is a request that the cluster sent within a dialog, ACKs and retransmissions aside.
type Request struct {
	End    EndID          `json:"end"`
	Call   CallID         `json:"call"`
	Method string         `json:"method"`
	CSeq   uint32         `json:"cseq"`
	From   netip.AddrPort `json:"from"`
	// Status is the end's answer. Stale says that it had seen a CSeq as high; obeys_stale_cseq ends answer 200 even so.
	Status     int            `json:"status"`
	Stale      bool           `json:"stale,omitempty"`
	SDPVersion uint64         `json:"sdp_version,omitempty"`
	Anchor     netip.AddrPort `json:"anchor,omitzero"`
	Direction  string         `json:"direction,omitempty"`
	// Prompted says that the call was being held, resumed, refreshed or transferred, which explains a re-INVITE.
	Prompted bool `json:"prompted,omitempty"`
}

// Reply is a response or an ACK that an end got, and the epoch of the owner that sent it.
type Reply struct {
	End    EndID  `json:"end"`
	Method string `json:"method"`
	Status int    `json:"status,omitempty"` // 0 for an ACK.
	Epoch  uint32 `json:"epoch"`
}

// Action is something that an end did during its call, logged when the result is known.
type Action struct {
	End     EndID  `json:"end"`
	Call    CallID `json:"call"`
	Kind    string `json:"kind"` // hold, resume, refresh, dtmf, park, mute, whisper, join, blind_transfer or attended_transfer.
	Started Time   `json:"started"`
	Status  int    `json:"status"` // 200 for success, 0 for no answer, 487 for a transfer that the transferor gave up.
}

// DialogError is a CSeq or SDP version reused or lowered, a wrong hold state, or a session that cannot be used.
type DialogError struct {
	End    EndID  `json:"end"`
	Call   CallID `json:"call"`
	Kind   string `json:"kind"` // cseq, sdp_version, sdp or hold.
	Detail string `json:"detail"`
}

// GapThreshold is the least silence that is logged. An undisturbed call reads 20 ms, the time between packets.
// With simulated loss it is 20 ms more, or each lost packet would be an event.
const GapThreshold = 30 * time.Millisecond

// Gap is a stretch in which the far end sent audio and End accepted none.
type Gap struct {
	End  EndID  `json:"end"`
	Call CallID `json:"call"`
	From Time   `json:"from"`
	To   Time   `json:"to"`
	// Silence is To - From, less the time in which the far end sent nothing.
	Silence time.Duration `json:"silence"`
	Lost    uint32        `json:"lost"`
	// Open says that no audio ended the gap: a hang-up, hold or transfer did.
	Open bool `json:"open,omitempty"`
	// First says that the end had accepted no audio before it.
	First bool `json:"first,omitempty"`
}

// Source is logged when an end accepts audio from another address than that of the packet before.
type Source struct {
	End  EndID          `json:"end"`
	Call CallID         `json:"call"`
	From netip.AddrPort `json:"from"`
}

// The kinds of OddAudio.
const (
	DuplicateAudio = "duplicate"  // A packet that the end already had.
	StaleAudio     = "stale"      // A packet held back for over a second, or overtaken by one sent 200 ms later.
	WrongCallAudio = "wrong_call" // A packet of someone who is not in this call.
	OverheardAudio = "overheard"  // A voice in a mix that this end must not hear.
)

// OddAudio is a packet that passed an end's filters and should never have come. An end logs at most one of a kind
// each second; End.Audio counts all.
type OddAudio struct {
	End  EndID          `json:"end"`
	Call CallID         `json:"call"`
	Kind string         `json:"kind"`
	From netip.AddrPort `json:"from"`
	Age  time.Duration  `json:"age"`
}

// Reason is why a phone registered.
type Reason string

// The reasons. Retry and Reconnect are early.
const (
	Boot      Reason = "boot"
	Refresh   Reason = "refresh"
	Rebind    Reason = "rebind"    // Its NAT gave it another port.
	Retry     Reason = "retry"     // The attempt before failed.
	Reconnect Reason = "reconnect" // The connection was reset, or did not answer.
)

// Registration is one attempt of a phone, challenge included, logged with its result.
type Registration struct {
	Phone   int            `json:"phone"`
	Second  bool           `json:"second,omitempty"` // On the phone's second flow.
	Server  netip.AddrPort `json:"server"`
	Reason  Reason         `json:"reason"`
	Started Time           `json:"started"`
	Status  int            `json:"status"`            // 0 if no answer came.
	Expires int            `json:"expires,omitempty"` // Seconds granted.
}

// Power is a phone being switched on, or off by a power cycle.
type Power struct {
	Phone int `json:"phone"`
}

// TrunkBinding is an authenticated REGISTER at a carrier, and what its registrar held afterwards.
type TrunkBinding struct {
	Trunk     int            `json:"trunk"`
	From      netip.AddrPort `json:"from"`
	SIPCallID string         `json:"sip_call_id"`
	CSeq      uint32         `json:"cseq"`
	Status    int            `json:"status"` // 200, 400 for a CSeq that was not new, or 403 for a second contact.
	// Displaced is a live contact that this request pushed out without removing it, under trunk_second_register: replace.
	Displaced string   `json:"displaced,omitempty"`
	Held      []string `json:"held"`
}

// Progress is logged each second. Counts are totals since the start, but for Registered, Ringing and Talking.
type Progress struct {
	Phones     int    `json:"phones"`
	Registered int    `json:"registered"`
	Ringing    int    `json:"ringing"`
	Talking    int    `json:"talking"`
	Started    int    `json:"started"`
	Refused    int    `json:"refused"`
	Lost       int    `json:"lost"`
	Skipped    int    `json:"skipped"` // Arrivals that found no idle phone or no registered trunk.
	Sent       uint64 `json:"sent"`    // Audio packets.
	Received   uint64 `json:"received"`
	// Drops are packets that the lab's own sockets and queues lost.
	Drops uint64 `json:"drops"`
	// AudioLate and SignalLate are the longest that the lab ran behind its schedule in the last second.
	AudioLate  time.Duration `json:"audio_late"`
	SignalLate time.Duration `json:"signal_late"`
	// Final marks a share's last event. A log without it was cut short.
	Final bool `json:"final,omitempty"`
}

// Announcement stands for the protocol of a captured frame that is gratuitous ARP.
const Announcement = "gratuitous arp"
