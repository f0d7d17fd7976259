// Package leg is one end of a call as plain data: its dialog, the transactions in it, and its audio. A leg answers
// its end by itself, and knows the rest of the call only through Call.
//
// A Leg is the stored state. Its parts each own a piece of it:
//
//	Path      the way to the end (package path)
//	Session   what has been offered and answered (package session), with Timer and Reinvite
//	In, Out   the INVITE from the end and ours to it, while one is pending; Ack outlives Out
//	Queue     our other requests; Replies are our answers to the end's
//	Unwanted  the BYEs to other forks that have answered
//	Audio     the anchor
//	Life      what is known of the end (package liveness)
//
// A Side is a Leg during one step of its call, when it can also send.
package leg

import (
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// CallIDLength is the number of hexadecimal digits in a call's id.
	CallIDLength = 24
	// maxPerEpoch keeps the CSeq and SDP version of one epoch from running into the next.
	maxPerEpoch = 0xff00
)

// ID numbers the legs of one call.
type ID uint16

// Phone names an extension.
type Phone struct{ Tenant, Extension string }

// State is a leg's place in its call. The values are stored.
type State uint8

// A leg goes from Preparing, if we call it, through Ringing and Up to Clearing. It may be cleared at any point.
const (
	Up        State = iota // Answered.
	Ringing                // Its first INVITE, ours or the end's, has no final response.
	Preparing              // We will call it once it has an anchor.
	Clearing               // It has left the call, and its last transactions are finishing.
)

// Leg is one end of a call. Exported fields are stored; the others are hints that a new owner can do without.
type Leg struct {
	dialog.Dialog `cbor:"1,keyasint"`
	ID            ID            `cbor:"2,keyasint"`
	State         State         `cbor:"3,keyasint,omitempty"`
	Party         routing.Party `cbor:"4,keyasint"`
	Trunk         string        `cbor:"5,keyasint,omitempty"`
	Place         Place         `cbor:"65,keyasint,omitzero"`

	Path     path.Path        `cbor:"66,keyasint"`
	Session  session.Session  `cbor:"67,keyasint"`
	Timer    session.Timer    `cbor:"30,keyasint,omitzero"`
	Reinvite session.Schedule `cbor:"68,keyasint,omitzero"`
	Audio    Audio            `cbor:"69,keyasint,omitzero"`
	Life     liveness.Watch   `cbor:"64,keyasint"`

	In       *Incoming `cbor:"22,keyasint,omitempty"`
	Out      *Outgoing `cbor:"23,keyasint,omitempty"`
	Ack      Ack       `cbor:"24,keyasint,omitzero"`
	Queue    Queue     `cbor:"25,keyasint,omitempty"`
	Replies  Replies   `cbor:"71,keyasint,omitzero"`
	Unwanted Unwanted  `cbor:"79,keyasint,omitempty"`
	Display  display   `cbor:"122,keyasint,omitzero" level:"1"`
	// NeedsBye is set while the end believes in the dialog and we have not yet sent it BYE.
	NeedsBye    bool        `cbor:"8,keyasint,omitempty"`
	Replacement Replacement `cbor:"70,keyasint,omitzero"`
	// Farewell has the Reason of the end that ended the call, for the CANCEL or BYE.
	Farewell   txn.Fields `cbor:"256,keyasint,omitempty" level:"4"`
	Challenged challenged `cbor:"330,keyasint,omitzero" level:"5"`

	savedSeq    uint32          // Seq, as of the last save that anything waited for.
	leastStep   uint32          // The least by which the end's CSeq has risen.
	probeAt     time.Time       // When the end is next asked whether it is there.
	spokeAt     time.Time       // When its last message came.
	trailsUntil time.Time       // Until when a request that it has given up may still be on its way to a holder.
	sparedUntil time.Time       // Until when its next decisive probe is no re-INVITE.
	repaired    [2]addressEpoch // The moves that the last takeover's re-INVITE covered.
	crossed     bool            // An offer of ours may have crossed one of the end's that has no answer yet.
	update      crossedUpdate   // The end's, while it waits.
}

// Place is what the call keeps with a leg. The leg itself reads none of it.
type Place struct {
	// Branch is the index in the hunt of a leg that we are calling.
	Branch int `cbor:"1,keyasint,omitempty"`
	// Counted says that it has passed the limits on concurrent calls.
	Counted bool `cbor:"2,keyasint,omitempty"`
	// TenantAfter tells the tenant against whose limit it counts from others of that name, as in notes.Tenant.
	TenantAfter int64 `cbor:"197,keyasint,omitempty" level:"3"`
	// Referred says that it has made a transfer in its present dialog.
	Referred bool `cbor:"3,keyasint,omitempty"`
	// Line is its index in the record while its bill is open. EndsCall says that the call lasted no longer than it.
	Line     int  `cbor:"4,keyasint,omitempty"`
	EndsCall bool `cbor:"5,keyasint,omitempty"`
	// Succeeds, in a transfer's target, is when its transferor was last known to be there. The call lasted until then
	// even if the target did not.
	Succeeds time.Time `cbor:"50,keyasint,omitzero"`
	// JoinedAt is when a transfer brought it from another call.
	JoinedAt time.Time `cbor:"175,keyasint,omitzero" level:"3"`
	// Refusal is the status of a first INVITE that failed, for that line.
	Refusal int `cbor:"-"`
	// Until is the end of the longest call that the tenant who pays for the leg may make.
	Until time.Time `cbor:"40,keyasint,omitzero"`
	Vigil Vigil     `cbor:"41,keyasint,omitzero"`
	// Emergency says that it leads to an emergency service, and Shed what its INVITE leaves out of the caller's location.
	Emergency bool         `cbor:"42,keyasint,omitempty"`
	Shed      routing.Shed `cbor:"43,keyasint,omitempty"`
	// Occupies names the agents that it keeps busy. Wrap is set once it has taken a queue's caller.
	Occupies []string `cbor:"120,keyasint,omitempty" level:"2"`
	Wrap     *Wrap    `cbor:"121,keyasint,omitempty" level:"2"`
	// Attestation is that with which we signed its INVITE.
	Attestation string `cbor:"160,keyasint,omitempty" level:"2"`
	// Passed are the headers of a caller's INVITE that a trunk lists.
	Passed []Header `cbor:"280,keyasint,omitempty" level:"4"`
	// Second is the one, in Unix time, in which it counts against its trunk's rate; zero if that has none.
	Second int64 `cbor:"281,keyasint,omitempty" level:"4"`
}

// Header is one field of a SIP message.
type Header struct {
	Name  string `cbor:"1,keyasint"`
	Value string `cbor:"2,keyasint"`
}

// Wrap is the time that an agent gets after a call.
type Wrap struct {
	Agent string        `cbor:"1,keyasint"`
	For   time.Duration `cbor:"2,keyasint,omitempty"`
}

// Vigil is the wait for the host of an emergency call to ring, and then to answer. Any other call uses only Overdue.
type Vigil struct {
	Until time.Time `cbor:"1,keyasint,omitzero"`
	Rang  bool      `cbor:"2,keyasint,omitempty"`
	// Overdue says that the next host is tried beside it.
	Overdue bool `cbor:"3,keyasint,omitempty"`
	// Round is when to see next whether the host lives.
	Round time.Time `cbor:"4,keyasint,omitzero"`
}

// New returns a leg of the given call, which has the given epoch.
func New(call ident.CallID, epoch ident.Epoch, id ID, state State, party routing.Party, way path.Path, now time.Time) *Leg {
	l := &Leg{ID: id, State: state, Party: party, Path: way, Life: liveness.NewWatch(now)}
	l.LocalTag, l.Seq, l.Session.Version = string(call)+"-"+strconv.Itoa(int(id)), epoch.Sequence(0), epoch.Sequence(0)
	return l
}

// CallOfTag returns the call that made one of our tags.
func CallOfTag(tag string) (ident.CallID, bool) {
	id, _, found := strings.Cut(tag, "-")
	if !found || len(id) != CallIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return "", false
	}
	return ident.CallID(id), true
}

// Tags returns our tag and the end's, of a message that we received.
func Tags(m sipgo.Message) (ours, theirs string) {
	from, to := m.From().Params.GetOr("tag", ""), m.To().Params.GetOr("tag", "")
	if _, isRequest := m.(*sipgo.Request); isRequest {
		return to, from
	}
	return from, to
}

// Claims reports whether a message belongs to the leg's dialog, or to one that is to replace it.
func (l *Leg) Claims(m sipgo.Message) bool {
	if id := m.CallID().Value(); l.CallID != id {
		callback := l.Replacement.Callback
		return l.Out.replacing() && l.Out.Fresh.CallID == id || callback != "" && l.State == Up && callback == CallbackIn(m) ||
			l.Queue.probedBy(m) || l.Queue.testedBy(m) || l.answersSizeProbe(m)
	}
	ours, theirs := Tags(m)
	return l.LocalTag == ours || ours == "" && !l.Ours && l.RemoteTag == theirs
}

// IsPhone is false for a carrier, a feature server or a URI.
func (l *Leg) IsPhone() bool { return l.Party.Extension != "" }

// Phone has no extension unless IsPhone.
func (l *Leg) Phone() Phone { return Phone{l.Party.Tenant, l.Party.Extension} }

// Calling reports whether our first INVITE to the end is still to be sent or answered.
func (l *Leg) Calling() bool { return l.Ours && (l.State == Preparing || l.State == Ringing) }

// Contacted reports whether the end has called us, or been sent our INVITE.
func (l *Leg) Contacted() bool { return l.State != Preparing && !l.Out.Unsent() }

// Unconfirmed reports whether the leg is a caller's that has not acknowledged its 200.
func (l *Leg) Unconfirmed() bool { return l.In.first() && l.State == Up }

// Cleared reports whether nothing is left to do for the leg.
func (l *Leg) Cleared() bool {
	return l.State == Clearing && l.In == nil && l.Out == nil && len(l.Queue)+len(l.Unwanted) == 0 && !l.NeedsBye && !l.Life.Open() &&
		l.Replies.Owed.deadline().IsZero() && l.trailsUntil.IsZero()
}

// Saved notes that the leg has been stored, and that its messages waited for that.
func (l *Leg) Saved() {
	l.savedSeq = l.Seq
	l.Life.Saved()
}

// Deadline is when the leg next needs a step; zero for never.
func (l *Leg) Deadline() time.Time {
	return txn.Earliest(l.Reinvite.NotBefore, l.Timer.Due, l.Audio.deadline(), l.Path.Deadline(), l.probeAt, l.ringCheckAt(), l.Life.Deadline(),
		l.In.deadline(), l.Out.deadline(), l.Queue.deadline(), l.Unwanted.deadline(), l.Replies.Owed.deadline(), l.update.until, l.trailsUntil)
}

func (l *Leg) datagrams() bool { return l.Path.Flow.Transport == sip.UDP }
