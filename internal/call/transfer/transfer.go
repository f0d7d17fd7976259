// Package transfer follows a REFER that we have accepted (RFC 3515, RFC 5589). We carry it out ourselves, so the
// transferee needs no support for it and cannot be made to pay for it.
package transfer

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

// JoinTime is how long an attended transfer waits for its other call, through a takeover if need be.
const JoinTime = 10 * time.Second

// A transferor may hang up after a failure in the belief that the transfer was made. Many phones do so as soon as they
// have the 202, or the first NOTIFY. One that has confirmed the NOTIFY of the failure is taken to know of it after
// reactionTime, and one that wants no NOTIFY after crossingTime.
const (
	reactionTime = 550 * time.Millisecond // It covers the second copy of a BYE.
	crossingTime = 2 * time.Second
)

// Stage is what a transfer waits for.
type Stage uint8

// An attended transfer begins by Joining, and a blind one by Ringing.
const (
	Joining   Stage = iota // For the consultation call to come to this server.
	Ringing                // For the target to answer.
	Recalling              // It has failed, and the transferor, who had hung up, is rung back.
)

// Transfer is one REFER.
type Transfer struct {
	// By is the transferor's leg, which may have gone. For is the transferee's.
	By    leg.ID        `cbor:"1,keyasint"`
	For   leg.ID        `cbor:"2,keyasint"`
	Party routing.Party `cbor:"3,keyasint"`
	To    string        `cbor:"4,keyasint,omitempty"`
	// Event is the header of our NOTIFYs; empty if the transferor wants none (RFC 4488).
	Event string `cbor:"5,keyasint,omitempty"`
	// Other is the consultation call of an attended transfer, until it is joined or Until has passed.
	Other    ident.CallID `cbor:"6,keyasint,omitempty"`
	Replaces Replaces     `cbor:"7,keyasint,omitzero"`
	Until    time.Time    `cbor:"8,keyasint,omitzero"`
	// Consultation is that call once it is joined.
	Consultation ident.CallID `cbor:"9,keyasint,omitempty"`
	Recall       bool         `cbor:"10,keyasint,omitempty"`
	// Target is the leg that has answered, while it and the transferee have yet to agree on a codec, by Until.
	Target leg.ID `cbor:"11,keyasint,omitempty"`
	// Withheld hides the transferee's number from the target.
	Withheld bool `cbor:"12,keyasint,omitempty"`
	// Patience is set if Until is only when to ask for the consultation call again. It is then the end of the wait.
	Patience time.Time `cbor:"13,keyasint,omitzero"`
	// Left is when the transferor left, once its bill is closed. The call ended then, unless the transferee gets a new peer.
	Left time.Time `cbor:"14,keyasint,omitzero"`
	// Asked is when the REFER arrived. It is zero once the transferor has confirmed a NOTIFY in time.
	Asked time.Time `cbor:"120,keyasint,omitzero" level:"1"`
	// ToldMade says that the transferor has been told of success in advance, and can be told of no failure.
	ToldMade bool `cbor:"170,keyasint,omitempty" level:"3"`
}

// Read returns the transfer that a REFER asks for, with its reply. The caller fills in For. It is nil if the reply is
// a refusal.
func Read(req *sipgo.Request, by *leg.Leg) (*Transfer, leg.Reply) {
	referTo := req.ReferTo()
	switch {
	case referTo == nil || len(req.GetHeaders("Refer-To")) > 1: // RFC 3515 §2.4.2.
		return nil, leg.Reply{Status: sipgo.StatusBadRequest}
	case !asksForCall(referTo.Address), !by.IsPhone() && !by.Party.Feature: // A carrier's REFER would place calls at the tenant's cost.
		return nil, leg.Reply{Status: sipgo.StatusForbidden}
	}
	t, reply := &Transfer{By: by.ID, Party: by.Party, To: sip.User(referTo.Address), Event: "refer"}, leg.Reply{Status: sipgo.StatusAccepted}
	if by.Place.Referred { // RFC 3515 §2.4.6.
		t.Event += ";id=" + strconv.FormatUint(uint64(req.CSeq().SeqNo), 10)
	}
	if strings.EqualFold(sip.Value(req, "Refer-Sub"), "false") {
		t.Event, reply.Fields = "", reply.Fields.With("Refer-Sub", "false")
	}
	headers := referTo.Address.Headers
	if i := slices.IndexFunc(headers, func(h sipgo.HeaderKV) bool { return strings.EqualFold(h.K, "Replaces") }); i >= 0 {
		value, _ := url.PathUnescape(headers[i].V) // One that cannot be read names no call.
		t.Replaces = ParseReplaces(value)
		if t.Other, _ = leg.CallOfTag(t.Replaces.Ours); t.Other == "" {
			return nil, leg.Reply{Status: sipgo.StatusForbidden}
		}
	}
	return t, reply
}

// asksForCall is false for a REFER that asks for another method than INVITE, or for a web page.
func asksForCall(uri sipgo.Uri) bool {
	return slices.Contains([]string{"sip", "sips", "tel"}, strings.ToLower(uri.Scheme)) && uri.UriParams.GetOr("method", "INVITE") == "INVITE"
}

// Stage returns what the transfer waits for.
func (t *Transfer) Stage() Stage {
	switch {
	case t.Other != "":
		return Joining
	case t.Recall:
		return Recalling
	}
	return Ringing
}

// AwaitJoin starts the wait for the consultation call anew, and returns that.
func (t *Transfer) AwaitJoin(now time.Time) ident.CallID {
	t.Until, t.Patience = now.Add(JoinTime), time.Time{}
	return t.Other
}

// PutOffJoin has the consultation call asked for again in a moment, within the same wait.
func (t *Transfer) PutOffJoin(now time.Time) {
	const moment = 50 * time.Millisecond
	t.Until, t.Patience = now.Add(moment), cmp.Or(t.Patience, t.Until)
}

// AsksAgain reports, once Until has passed, whether that was the end of such a moment.
func (t *Transfer) AsksAgain(now time.Time) bool {
	again := now.Before(t.Patience)
	if again {
		t.Until, t.Patience = t.Patience, time.Time{}
	}
	return again
}

// Answered starts the wait for the target and the transferee to agree on a codec, or starts it anew.
func (t *Transfer) Answered(target leg.ID, now time.Time) {
	t.Target, t.Until, t.Patience = target, now.Add(JoinTime), time.Time{}
}

// Joined notes that the consultation call has given its legs.
func (t *Transfer) Joined(consultation ident.CallID, to string) {
	t.Other, t.Replaces, t.Until, t.Consultation, t.To = "", Replaces{}, time.Time{}, consultation, to
}

// Return notes that it has failed while the transferor is there. Until is then when that can know of it.
func (t *Transfer) Return(now time.Time) {
	if t.Other, t.Until = "", now.Add(reactionTime); t.Event == "" {
		t.Until = now.Add(crossingTime)
	}
}

// Abandon gives the target up, after the transferor has hung up. It reports whether to ring that back, which is tried once.
func (t *Transfer) Abandon() (recall bool) {
	recall = !t.Recall && !t.Party.Feature
	t.Other, t.Until, t.Recall = "", time.Time{}, true
	return recall
}

// Unsubscribe is for a transferor whose dialog has been replaced, since the subscription was in the old one.
func (t *Transfer) Unsubscribe() { t.Event = "" }

// Notification returns the content of the NOTIFY that tells the transferor a status, if it wants one.
func (t *Transfer) Notification(status int) (content txn.Content, wanted bool) {
	state := "active;expires=300"
	if status >= sipgo.StatusOK {
		state = "terminated;reason=noresource"
	}
	return txn.Content{
		Fields: txn.Fields("").With("Event", t.Event).With("Subscription-State", state),
		Type:   "message/sipfrag;version=2.0", Body: []byte(txn.StatusLine(status) + "\r\n"),
	}, t.Event != ""
}

// Record returns the entry of a transfer that is made at the given time.
func (t *Transfer) Record(at time.Time) records.Transfer {
	return records.Transfer{At: at.UTC(), By: t.Party.String(), To: t.To, Consultation: t.Consultation, Tenant: t.Party.Tenant}
}

// Replaces names one of our dialogs (RFC 3891).
type Replaces struct {
	CallID string `cbor:"1,keyasint"`
	Ours   string `cbor:"2,keyasint"`
	Theirs string `cbor:"3,keyasint"`
	// EarlyOnly says that it is not to be replaced once it has been answered.
	EarlyOnly bool `cbor:"4,keyasint,omitempty" level:"3"`
}

// ParseReplaces reads the header's value.
func ParseReplaces(value string) (r Replaces) {
	parts := strings.Split(value, ";")
	r.CallID = strings.TrimSpace(parts[0])
	for _, part := range parts[1:] {
		switch name, tag, _ := strings.Cut(strings.TrimSpace(part), "="); strings.ToLower(name) {
		case "to-tag":
			r.Ours = tag
		case "from-tag":
			r.Theirs = tag
		case "early-only":
			r.EarlyOnly = true
		}
	}
	if _, ours := leg.CallOfTag(r.Ours); !ours {
		r.Ours, r.Theirs = r.Theirs, r.Ours // Some phones write the tags as the dialog's first INVITE had them.
	}
	return r
}

// Matches reports whether it names the dialog. An heir learns the tag of an end that rings only from its next response.
func (r Replaces) Matches(d *dialog.Dialog) bool {
	return d.CallID == r.CallID && d.LocalTag == r.Ours && (d.RemoteTag == r.Theirs || d.RemoteTag == "")
}
