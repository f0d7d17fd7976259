package call

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/ident"
	"stayline/internal/call/routing"
	"stayline/internal/records"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

// JoinTime is how long an attended transfer waits for its other call, through a takeover if need be.
const JoinTime = 10 * time.Second

const transferHops = 69

// transfer is a REFER that we have accepted (RFC 3515, RFC 5589). We carry it out ourselves, so the
// transferee needs no support for it and cannot be made to pay for it.
type transfer struct {
	// By is the transferor's leg, which may have gone. For is the transferee's.
	By    LegID         `cbor:"1,keyasint"`
	For   LegID         `cbor:"2,keyasint"`
	Party routing.Party `cbor:"3,keyasint"`
	To    string        `cbor:"4,keyasint,omitempty"`
	// Event is the header of our NOTIFYs; empty if the transferor wants none (RFC 4488).
	Event string `cbor:"5,keyasint,omitempty"`
	// Other is the consultation call of an attended transfer, until it is joined or Until has passed.
	Other    ident.CallID `cbor:"6,keyasint,omitempty"`
	Replaces replaces     `cbor:"7,keyasint,omitzero"`
	Until    time.Time    `cbor:"8,keyasint,omitzero"`
	// Consultation is that call once it is joined.
	Consultation ident.CallID `cbor:"9,keyasint,omitempty"`
	// Recall says that the transfer failed, and that we are ringing the transferor back.
	Recall bool `cbor:"10,keyasint,omitempty"`
}

// replaces names the transferor's dialog in the consultation call (RFC 3891).
type replaces struct {
	CallID string `cbor:"1,keyasint"`
	Ours   string `cbor:"2,keyasint"`
	Theirs string `cbor:"3,keyasint"`
}

func readReplaces(uri sipgo.Uri) (r replaces, found bool) {
	i := slices.IndexFunc(uri.Headers, func(h sipgo.HeaderKV) bool { return strings.EqualFold(h.K, "Replaces") })
	if i < 0 {
		return r, false
	}
	value, _ := url.PathUnescape(uri.Headers[i].V) // One that cannot be read names no call.
	return parseReplaces(value), true
}

func parseReplaces(value string) (r replaces) {
	parts := strings.Split(value, ";")
	r.CallID = strings.TrimSpace(parts[0])
	for _, part := range parts[1:] {
		switch name, tag, _ := strings.Cut(strings.TrimSpace(part), "="); strings.ToLower(name) {
		case "to-tag":
			r.Ours = tag
		case "from-tag":
			r.Theirs = tag
		}
	}
	if _, ours := callOfTag(r.Ours); !ours {
		r.Ours, r.Theirs = r.Theirs, r.Ours // Some phones write the tags as the dialog's first INVITE had them.
	}
	return r
}

func (s *step) referred(l *leg, req *sipgo.Request) reply {
	peer, referTo := s.peer(l), req.ReferTo()
	switch {
	case referTo == nil || len(req.GetHeaders("Refer-To")) > 1: // RFC 3515 §2.4.2.
		return reply{Status: sipgo.StatusBadRequest}
	case !asksForCall(referTo.Address):
		return reply{Status: sipgo.StatusForbidden}
	case !l.isPhone() && !l.Party.Feature || s.Emergency || s.LastLeg >= maxLegs || len(l.Queue) >= maxQueued:
		return reply{Status: sipgo.StatusForbidden} // A carrier's REFER would place calls at the tenant's cost.
	case s.Transfer != nil || l.State != up || peer == nil || peer.State != up || peer.Ack.Waiting || !peer.Heard.Known() && !peer.presumed():
		return reply{Status: sipgo.StatusRequestPending}
	}
	t := &transfer{By: l.ID, For: peer.ID, Party: l.Party, To: plainText(sip.User(referTo.Address)), Event: "refer"}
	accepted := reply{Status: sipgo.StatusAccepted, Fields: s.contact(l)}
	if l.Referred { // RFC 3515 §2.4.6.
		t.Event += ";id=" + strconv.FormatUint(uint64(req.CSeq().SeqNo), 10)
	}
	if strings.EqualFold(header(req, "Refer-Sub"), "false") {
		t.Event, accepted.Fields = "", accepted.Fields.With("Refer-Sub", "false")
	}
	named, attended := readReplaces(referTo.Address)
	other, ours := callOfTag(named.Ours)
	if attended && (!ours || s.findLeg(named.matches) != nil) {
		return reply{Status: sipgo.StatusForbidden}
	}
	s.Transfer, l.Referred, s.out.Save = t, true, true
	s.notify(sipgo.StatusTrying)
	if attended {
		t.Other, t.Replaces = other, named
		s.askJoin()
	} else {
		s.startHunt(peer, routing.Dial(s.Directory, l.Party.Tenant, t.To), transferHops, nil)
	}
	return accepted
}

// asksForCall is false for a REFER that asks for another method than INVITE, or for a web page.
func asksForCall(uri sipgo.Uri) bool {
	return slices.Contains([]string{"sip", "sips", "tel"}, strings.ToLower(uri.Scheme)) && uri.UriParams.GetOr("method", "INVITE") == "INVITE"
}

func (r replaces) matches(l *leg) bool {
	return l.CallID == r.CallID && l.LocalTag == r.Ours && l.RemoteTag == r.Theirs
}

// askJoin asks, or asks again, for the consultation call if a transfer waits for one.
func (s *step) askJoin() {
	if t := s.Transfer; t != nil && t.Other != "" {
		s.out.Join, t.Until = t.Other, s.Now.Add(JoinTime)
	}
}

// transferor returns its leg, if it is still in the call.
func (s *step) transferor() *leg {
	return s.findLeg(func(l *leg) bool { return l.ID == s.Transfer.By && l.State == up })
}

func (s *step) notify(status int) {
	l, state := s.transferor(), "active;expires=300"
	if l == nil || s.Transfer.Event == "" {
		return
	}
	if status >= sipgo.StatusOK {
		state = "terminated;reason=noresource"
	}
	l.enqueue(sipgo.NOTIFY, txn.Content{
		Fields: txn.Fields("").With("Event", s.Transfer.Event).With("Subscription-State", state),
		Type:   "message/sipfrag;version=2.0", Body: []byte(txn.StatusLine(status) + "\r\n"),
	})
}

func (s *step) settleTransfer() {
	if s.Transfer != nil && s.expired(&s.Transfer.Until) {
		s.joinFailed()
	}
}

func (s *step) joinFailed() {
	if s.Pickup != nil {
		s.end(s.Pickup.failure(), s.Now)
	} else if s.Transfer != nil && s.Transfer.Other != "" {
		s.transferFailed(routing.Unavailable)
	}
}

// transferFailed returns the transferee to the transferor, whose phone rings again if it has hung up.
func (s *step) transferFailed(failure routing.Failure) {
	t := s.Transfer
	t.Other, t.Until, s.out.Save = "", time.Time{}, true
	switch {
	case s.transferor() != nil:
		s.notify(failure.Status)
		s.Transfer = nil
	case t.Recall || t.Party.Feature:
		s.end(completed, s.Now)
	default:
		t.Recall = true
		s.startHunt(s.leg(t.For), routing.Dial(s.Directory, t.Party.Tenant, t.Party.Extension), transferHops, nil)
	}
}

// transferred releases the transferor, once the transferee has its new peer.
func (s *step) transferred() {
	t := s.Transfer
	if !t.Recall {
		s.Record.Transfers = append(s.Record.Transfers, records.Transfer{At: s.Now.UTC(), By: t.Party.String(), To: t.To, Consultation: t.Consultation, Tenant: t.Party.Tenant})
	}
	s.notify(sipgo.StatusOK)
	if l := s.transferor(); l != nil {
		s.leave(l)
	}
	s.Transfer = nil
}

// Join gives this call all of the other's legs but the transferor's: the target, or the legs that are still
// ringing it. The other call ends with its own record, which leaves those legs out.
func (c *call) Join(env *Env, machine Machine) (own, others Effects) {
	s, o := step{call: c, Env: env}, step{call: machine.(*call), Env: env}
	t := s.Transfer
	if s.Pickup != nil {
		s.Pickup.join(&s, &o)
	}
	if t == nil || t.Other == "" {
		return s.settle(), o.settle()
	}
	replaced := o.findLeg(t.Replaces.matches)
	if !o.mayGiveAway(replaced, t.Party) || int(s.LastLeg)+len(o.Legs) > maxLegs {
		s.transferFailed(routing.Failure{Status: sipgo.StatusCallTransactionDoesNotExists})
		return s.settle(), o.settle()
	}
	t.Other, t.Replaces, t.Until, t.Consultation = "", replaces{}, time.Time{}, o.Record.ID
	for _, reached := range o.Record.Reached {
		s.Record.Reach(reached)
	}
	target := o.peer(replaced)
	o.Legs = slices.DeleteFunc(o.Legs, func(l *leg) bool {
		moves := l != replaced && l.State != clearing
		if moves {
			s.LastLeg++
			l.ID, l.allocateAt, l.Checked = s.LastLeg, time.Time{}, true
			s.Legs = append(s.Legs, l)
		}
		return moves
	})
	if o.Hunt != nil {
		s.Hunt, t.To = o.Hunt, o.Record.To
		s.Hunt.For, s.Hunt.Signed, s.Hunt.Location = t.For, nil, location{}
		for _, b := range s.Hunt.Branches {
			b.askAt = time.Time{}
		}
	} else {
		t.To = target.Party.String()
		s.transferred()
		s.connect(s.leg(t.For), target)
	}
	o.GaveAway, s.out.Save = true, true
	o.end(joined, s.Now)
	return s.settle(), o.settle()
}

// mayGiveAway reports whether the leg is the transferor's, in a call that can be handed to the transferee.
func (s *step) mayGiveAway(replaced *leg, transferor routing.Party) bool {
	if replaced == nil || replaced.phone() != (Phone{transferor.Tenant, transferor.Extension}) || replaced.Party.Feature != transferor.Feature ||
		s.Pickup != nil || s.Transfer != nil || s.Emergency {
		return false
	}
	if s.Hunt != nil {
		return s.Hunt.For == replaced.ID && replaced.Heard.Known()
	}
	target := s.peer(replaced)
	return target != nil && target.State == up && target.Heard.Known()
}
