// Package call is a call as plain data and a step function. It has no sockets, disk, clock or goroutines:
// events come in and effects go out. The same value is stored, restored by a survivor and driven by tests.
//
// This package joins the parts, each of which owns its state and can be tested alone:
//
//	leg       one end: its dialog, transactions and anchor
//	pairing   the rules between two legs
//	liveness  what is known of an end, and its bill
//	path      the way to an end
//	hunt      who is rung next
//	transfer  a REFER's progress
//	script    what the cluster does with a call that it answers itself; menu, voicemail, parking and codes are its programs
//	routing   where a number leads
package call

import (
	"math/rand/v2"
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/base/level"
	"stayline/internal/call/leg"
	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/script"
	"stayline/internal/call/wiretime"
	"stayline/internal/cluster"
	"stayline/internal/ledger/notes"
	"stayline/internal/media"
	"stayline/internal/provision/directory"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/lamps"
	"stayline/internal/sip/registrar"
)

// Env is the world as a step sees it.
type Env struct {
	Now       time.Time
	Node      ident.NodeName
	Self      ident.Incarnation
	View      *cluster.View
	Directory directory.Directory
	Rand      *rand.Rand // Unpredictable in production.
	CallKey   []byte     // For Proof.
	// Home is the way to a SIP URI, and to an end whose own address is no longer reachable.
	Home path.Home
	// TLSPort is Home's port for TLS.
	TLSPort uint16
	Trunks  Trunks
	// SentAt is when the effects of the call's last step were carried out.
	SentAt time.Time
	// OthersSentAt is the same for the other call of a Join.
	OthersSentAt time.Time
	// Backlog is at most how long the events behind the step's have waited. The call gives nothing up that fell due in that time.
	Backlog time.Duration
}

func (e *Env) homeFor(transport sip.Transport, remote netip.Addr) netip.AddrPort {
	if transport.Secure() {
		return netip.AddrPortFrom(e.Home.For(remote).Addr(), e.TLSPort)
	}
	return e.Home.For(remote)
}

type (
	// Trunks is what a call needs to know about carriers.
	Trunks = leg.Trunks
	// LegID numbers the legs of one call.
	LegID = leg.ID
	// Phone names an extension.
	Phone = leg.Phone
	// Allocation asks for an anchor.
	Allocation = leg.Allocation
	// Outage is a time in which a fault kept ends from the cluster.
	Outage = liveness.Outage
	// Lapse is a time in which an address lay with a server that was lost.
	Lapse struct {
		IP netip.Addr
		Outage
	}
	// Message is a packet for an end.
	Message = leg.Message
)

// Event is something that happened to a call. While a save is in flight its events wait, in order.
type Event interface{ isEvent() }

type (
	// Invited is a new call's first event.
	Invited struct {
		Request *sipgo.Request
		Flow    sip.Flow
		Caller  auth.Caller
		At      wiretime.Time
	}
	// Received is any later message of the call, retransmissions of the first INVITE included.
	Received leg.Received
	// Tick says that the call's Deadline has come.
	Tick struct{}
	// Located answers Effects.Locate.
	Located struct {
		Phone    Phone
		Contacts []registrar.Contact
		Err      error
	}
	// Resolved answers Effects.Resolve.
	Resolved struct {
		Host    sip.Host
		Remotes []netip.AddrPort
	}
	// Anchored answers Effects.Allocate.
	Anchored struct {
		Leg    LegID
		Anchor netip.AddrPort
		Err    error
	}
	// Counted follows each save that asked for it, with the number of uses of the call's scopes in the
	// whole cluster, its own included.
	Counted struct{ Uses map[Scope]int }
	// Reported is an anchor's report.
	Reported struct{ media.Report }
	// FlowFailed says that a message found no connection on its flow. The phone is being prompted to reconnect.
	FlowFailed struct {
		Flow sip.Flow
		// Untaken is the message, if it is an INFO of which nothing has left.
		Untaken []byte
	}
	// Adopted is the first event after the call was decoded by a new owner.
	Adopted struct {
		Epoch ident.Epoch
		// Local lists the addresses that the new owner held before the fault.
		Local []netip.Addr
		// Planned is a handover: the old owner saved everything, and ringing calls go on.
		Planned bool
		// LastAlive is when the old owner stopped working, within half a second, or when the handover began.
		LastAlive time.Time
		// RelayedUntil is set if the old owner went on carrying audio after that, as one does that cannot write to the store.
		RelayedUntil time.Time
		// Back is when the ends could reach the cluster again, if that was before the step.
		Back time.Time
		// LentAt is set if the audio was back before that, at standbys.
		LentAt time.Time
		// Lapses are those of the call's addresses, whether or not the old owner saved them.
		Lapses []Lapse
	}
	// Moved says that an address used by an end has a new holder or is no longer reachable, while the call
	// keeps its owner. Unless the move was planned and the address is reachable, the end gets a re-INVITE.
	Moved struct {
		IP      netip.Addr
		Planned bool
		// LastAlive is when the lost holder stopped working, within half a second, or when a planned move began; else zero.
		LastAlive time.Time
		// RelayedUntil, Back and LentAt are as in Adopted.
		RelayedUntil, Back, LentAt time.Time
	}
	// AnchorLost says that an anchor could not be reopened, so that its end needs a new one.
	AnchorLost struct{ Anchor netip.AddrPort }
	// Resumed says that the server could send nothing from Since until Until, or else until now. It comes before any event of that time.
	Resumed struct {
		Since, Until time.Time
		// Forerun is for how long before Since it could already save nothing.
		Forerun time.Duration
	}
	// Unreached says that the holder of some addresses reached no end from Since until Until, and was not replaced.
	Unreached struct {
		IPs   []netip.Addr `cbor:"1,keyasint"`
		Since time.Time    `cbor:"2,keyasint"`
		Until time.Time    `cbor:"3,keyasint"`
		Audio AudioFate    `cbor:"4,keyasint,omitempty"`
	}
	// Refused says that the caller has had 503, because the call was not admitted in time.
	Refused struct{}
	// Withheld says that the messages for the end of an anchor still wait for its audio to be cut.
	Withheld struct{ Anchor netip.AddrPort }
	// HangUp is an operator's order.
	HangUp struct{}
	// FoundRinging answers FindRinging. Call is empty if none rings.
	FoundRinging struct{ Call ident.CallID }
	// Alerted says that the webhook has taken an Alert.
	Alerted struct{ Alert Alert }
	// Replied answers Ask.
	Replied struct {
		Serial uint32
		script.Reply
		Err error
	}
	// Committed follows each save that had a Txn, before any other event but Counted.
	Committed struct {
		Number uint32
		Result notes.Result
	}
	// NoteRefused has the key of the condition that one of Effects.Notes did not meet. An heir is not told.
	NoteRefused struct{ Key string }
	// JoinFailed answers an Effects.Join whose other call could not be had.
	JoinFailed struct {
		// NoDialog says that the call exists, but that neither it nor any that took a leg from it has the dialog.
		NoDialog bool
	}
)

func (Invited) isEvent()    {}
func (Received) isEvent()   {}
func (Tick) isEvent()       {}
func (Located) isEvent()    {}
func (Resolved) isEvent()   {}
func (Anchored) isEvent()   {}
func (Counted) isEvent()    {}
func (Reported) isEvent()   {}
func (FlowFailed) isEvent() {}
func (Adopted) isEvent()    {}
func (Moved) isEvent()      {}
func (AnchorLost) isEvent() {}
func (Resumed) isEvent()    {}
func (Unreached) isEvent()  {}
func (Refused) isEvent()    {}
func (Withheld) isEvent()   {}
func (HangUp) isEvent()     {}
func (JoinFailed) isEvent() {}
func (Alerted) isEvent()    {}
func (Replied) isEvent()    {}
func (Committed) isEvent()  {}

func (FoundRinging) isEvent() {}
func (NoteRefused) isEvent()  {}

// Scope is something whose concurrent calls are limited, such as "tenant/acme". It ends without a slash.
type Scope string

// Effects are carried out in this order: save, bring the anchors in line with Anchors, then the rest.
// If the save is refused the call is dropped in silence, and nothing else happens.
type Effects struct {
	// Save stores the call before anything else happens. The first save admits it.
	Save bool
	// Deferrable says that the step does nothing but save, if that, so the save of one that follows at once may stand for its own.
	Deferrable bool
	// FirstAudio says that the anchors need not wait for the save, since all that is new in them is a caller's first answer or sign.
	// An heir that lacks it asks the caller again.
	FirstAudio bool
	// SaveAside says that the save is only of an anchor's report, and that the call should not wait for it: its audio needs
	// an answer that is due.
	SaveAside bool
	// SaveSoon stores it within a second, and nothing waits for that.
	SaveSoon bool
	// Count asks for a Counted after the save.
	Count bool
	// Record is written in the same transaction, and implies Save. A call gives one, once.
	Record *records.Record
	// Done removes the call. A call that was never saved may be done without a record.
	Done bool

	Send     []Message
	Locate   []Phone
	Resolve  []sip.Host
	Allocate []Allocation
	Ask      []netip.AddrPort // Anchors that are to report at once.
	Stays    []leg.Stay
	// Join asks that another call be brought to this server and passed to Machine.Join.
	Join ident.CallID
	// Yields says that in this Join the call that asked gave its leg to the other.
	Yields bool
	// Txn is committed in the same write as the save, and implies Save. Committed follows.
	Txn *notes.Txn
	// Notes are committed in the same write too, once, and imply Save. They can hold nothing. NoteRefused follows each that fails.
	Notes    []notes.Txn
	Requests []Request
}

func (e *Effects) onlySaves() bool {
	lists := len(e.Send) + len(e.Locate) + len(e.Resolve) + len(e.Allocate) + len(e.Ask) + len(e.Stays) + len(e.Notes) + len(e.Requests)
	return lists == 0 && !e.Count && !e.Done && !e.Yields && e.Record == nil && e.Txn == nil && e.Join == ""
}

// Request is for a service beside the call. The owner passes it on without looking inside, and gives the call the event that
// answers it. That may never come, so the call asks again after a takeover.
type Request interface{ isRequest() }

// The requests are these and Alert, which is for the tenant's emergency webhook.
type (
	// FindRinging asks for the one of the wanted calls that has rung longest.
	FindRinging struct{ Wanted lamps.Search }
	// Ask is a script's question.
	Ask struct {
		Call   ident.CallID
		Serial uint32
		script.Question
	}
)

func (FindRinging) isRequest() {}
func (Alert) isRequest()       {}
func (Ask) isRequest()         {}

// Machine is a call as its owner drives it. New makes one and Decode restores one.
type Machine interface {
	Step(env *Env, event Event) Effects
	// Abandon ends a call that was just decoded, without a step.
	Abandon(env *Env, event Broken) Effects
	// Join moves the far leg of other into this call, for an attended transfer; for a pickup, this call's
	// leg moves into other. Both calls are saved in one
	// transaction, and from then on messages for other's id go to whichever of the two Claims them.
	Join(env *Env, other Machine) (own, others Effects)
	// Seeks is false if Join is for a dialog that other does not have. A call that took a leg from other may have it.
	Seeks(other Machine) bool
	// Revoke undoes the last step, whose effects must then be dropped, if the message takes it back. The message must be
	// the next event.
	Revoke(message Received) bool
	// Acknowledge returns the ACK for a message that waits for its step, if that ACK needs no save. It changes nothing.
	Acknowledge(env *Env, message Received) []Message
	// Reauthenticate repeats a re-INVITE with credentials, if the message, which waits for its step, is a challenge to that.
	// That needs no save either.
	Reauthenticate(env *Env, message Received) []Message
	// Reassure keeps an end from giving up a request that has long waited for its step, or for that step's save. A request
	// that it refuses stays refused.
	Reassure(env *Env, message Received) []Message
	// Spent reports whether Reassure or Sustain has left nothing for the step of a message that waits.
	Spent(message Received) bool
	// Sustain keeps the ends' sessions from lapsing while the last step waits for its save. It is given that step's message, if it had
	// one, and those that wait. A leg to which it sends a Repeated message must not be sent any of that step's.
	Sustain(env *Env, waiting []Received) []Message
	// Undone reports, once, that Reassure or Sustain has taken the last step back, and how many messages that step had. They must not leave,
	// and the call must be saved again.
	Undone() (sends int, undone bool)
	// Settled reports whether every end is in the call and none is about to leave it. No bill or transfer then depends on when
	// the last step's messages leave, so the next step may come first.
	Settled() bool
	// SeeksHelp reports whether the call is with an emergency service, or tries to reach one.
	SeeksHelp() bool
	// Absorbed lists the calls from which Join took a leg.
	Absorbed() []ident.CallID
	// Claims reports whether the message belongs to one of the call's legs.
	Claims(message sipgo.Message) bool
	// TriedAgain returns the trunk whose second try of this call the message begins or cancels, or "". That has its RetryID.
	TriedAgain(message sipgo.Message, flow sip.Flow) (trunk string)
	// Deadline is when the call next needs a Tick; zero for never.
	Deadline() time.Time
	// Anchors are the anchors that the call needs now, and those of ends that are being cleared, muted. One that has left the list is removed.
	Anchors() []media.Spec
	// AnchorsIn is Anchors in the caller's memory, as far as that goes.
	AnchorsIn(room []media.Spec) []media.Spec
	// AwaitsAnswer reports whether an end has yet to answer an offer in our 200, on which its audio may depend.
	AwaitsAnswer() bool
	// Uses lists the limited scopes that the call counts against, once for each use.
	Uses() []Scope
	Summary() cluster.CallSummary
	// Dialogs are what busy lamps show of the call.
	Dialogs() []lamps.Dialog
	// Encode returns what a stranger needs in order to go on with the call.
	Encode(level.Level) []byte
	// Confidential reports whether that may have keys that a caller has typed, such as a PIN.
	Confidential() bool
	// Offer comes before the save by which its owner hands it over.
	Offer()
}

// AudioFate is what became of the audio of addresses whose SIP did not get through.
type AudioFate uint8

// Where it is in doubt, the anchors' reports decide.
const (
	AudioInDoubt AudioFate = iota
	AudioPassed
	AudioCut
)
