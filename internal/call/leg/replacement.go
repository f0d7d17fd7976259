package leg

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/call/path"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// maxReplacements allows for a carrier that takes no new dialog until its trunk has registered again.
	maxReplacements = 5
	// stuckRefusals take longer than the first retransmission of a request that was merely lost.
	stuckRefusals = 4
	// callbackTime is how long the re-INVITEs rest while an end calls back.
	callbackTime = 2 * time.Second
)

// Replacement gives the leg a new dialog in place of one that is stuck.
//
// An end whose own re-INVITE went to a fixed address that is gone refuses ours with 491, and hangs up when its own
// times out. Nobody can answer that request, so the end gets an INVITE with Replaces (RFC 3891) or, failing that, a
// REFER that has it call back (RFC 3515). The leg stays the same.
type Replacement struct {
	// ByInvite says that the end supports Replaces, and ByRefer that it allows REFER.
	ByInvite bool `cbor:"1,keyasint,omitempty"`
	ByRefer  bool `cbor:"2,keyasint,omitempty"`
	// Tries counts the INVITEs with Replaces.
	Tries int `cbor:"3,keyasint,omitempty"`
	// Callback is the user that the end has been asked to call.
	Callback string `cbor:"4,keyasint,omitempty"`
	// FirstCallID names the leg in the record, once its dialog has been replaced.
	FirstCallID string `cbor:"5,keyasint,omitempty"`

	// Until lostUntil, a request that the end sent to an address that is gone may be timing out. missed says that one seems to be.
	lostUntil time.Time
	missed    bool
}

// noteAbilities reads what an end says of itself in its first INVITE, or in its 200 to ours.
func (r *Replacement) noteAbilities(m sipgo.Message) {
	r.ByInvite, r.ByRefer = sip.HasOption(m, "Supported", "replaces"), sip.HasOption(m, "Allow", "REFER")
}

// unstick handles a 491 that waiting will not cure, or not before a long silence: after an outage, the next copy of the
// end's request may be 16 s away. It reports whether it had a remedy.
func (r *Replacement) unstick(s Side) bool {
	refusals := s.Reinvite.Refusals
	stuck := s.Path.StaleContact || s.Path.Proxy.Gone(s.View) || s.offers().urgent() && refusals >= stuckRefusals
	switch {
	case !stuck || s.In != nil && !s.In.Final():
		return false
	case r.ByInvite && r.Tries < maxReplacements:
		r.invite(s)
	case r.ByRefer && r.Callback == "" && (s.In == nil && refusals > 1 || refusals >= stuckRefusals):
		// The new call is not on hold, so one 491, which may only have crossed our 200 to a hold, is not enough.
		r.askCallback(s)
	default:
		return false
	}
	return true
}

// noteRequest looks for a request that went to a lost address, and that no 491 reveals: a REFER or an INFO. Its end may hang up when
// that times out (RFC 3261 §12.2.1.2). The next request shows a gap, unless no earlier one is known. A phone that gives up a transfer
// sends a re-INVITE.
func (r *Replacement) noteRequest(s Side, req *sipgo.Request) {
	unproved := s.NextRemote == 0 && req.CSeq().SeqNo > 1 && req.IsInvite() && s.datagrams() // One that has reconnected may send that anyway.
	r.missed = r.missed || s.IsPhone() && s.Now.Before(r.lostUntil) && (s.skipped || unproved)
}

// outlive gives such an end a new dialog, and reports whether it did. That would undo a hold or a transfer.
func (r *Replacement) outlive(s Side) bool {
	if !r.missed || s.In != nil || len(s.Queue) > 0 || s.Session.Holding {
		return false
	}
	if r.missed = false; !r.ByInvite || !s.Now.Before(r.lostUntil) || s.Place.Referred {
		return false
	}
	r.invite(s)
	return true
}

func (r *Replacement) invite(s Side) {
	if s.Trunk != "" { // A carrier takes a new dialog only from where the trunk is registered by now.
		s.Route().takeTrunkFlow()
	}
	fresh := s.Dialog
	fresh.CallID, fresh.RemoteTag, fresh.NextRemote, fresh.Ours = s.NewCallID(), "", 0, true
	if s.IsPhone() { // linphone answers 486 to a party with whom it already has a call, so the host differs.
		fresh.Local = "<" + sip.URI(s.LocalUser(), sip.HostOf(s.Advertised(s.Path.Flow.Local).Addr())) + ">"
	}
	fields := txn.Fields("").With("Require", "replaces").With("Replaces", s.CallID+";to-tag="+s.RemoteTag+";from-tag="+s.LocalTag)
	fields = fields.With("Referred-By", s.Local) // The only authority that an end which never challenged us can check (§3).
	s.Session.RenewKey(s.Rand)
	r.Tries++
	s.Note(Requested)
	(&Outgoing{Offer: s.offers().reoffer(), Fresh: &fresh, Fields: fields}).open(s)
}

// answered takes the final response to an INVITE with Replaces.
func (r *Replacement) answered(s Side, out *Outgoing, res *sipgo.Response) {
	if !res.IsSuccess() {
		if res.StatusCode != sipgo.StatusForbidden && res.StatusCode < sipgo.StatusInternalServerError {
			r.ByInvite = false
		}
		s.offers().wantAfterGlare()
		return
	}
	r.changeDialog(s, *out.Fresh)
	s.Establish(res)
	s.offers().accepted(out, res)
}

// askCallback transfers the end to its own leg. The URI names the leg as our tag does, and its secret stands in for a
// password.
func (r *Replacement) askCallback(s Side) {
	r.Callback = fmt.Sprintf("%s-%016x", s.LocalTag, s.Rand.Uint64())
	s.Note(Requested)
	uri := strings.Replace(s.Contact(s.wire().origin(s.Path.Flow)), ":call@", ":"+r.Callback+"@", 1)
	s.Queue.Add(sipgo.REFER, txn.Content{Fields: txn.Fields("").With("Refer-To", uri)})
	s.offers().want(callbackTime)
}

// CallbackIn returns the user that an INVITE outside any dialog is for, or its CANCEL, if that is of a callback.
func CallbackIn(m sipgo.Message) string {
	req, isRequest := m.(*sipgo.Request)
	if !isRequest || req.To().Params.Has("tag") {
		return ""
	}
	user := sip.User(req.Recipient)
	if _, ours := CallOfTag(user); !ours || strings.Count(user, "-") != 2 {
		return ""
	}
	return user
}

// calledBack makes the INVITE's dialog the leg's, in which it is then answered like a re-INVITE. The old one gets BYE.
func (r *Replacement) calledBack(s Side, req *sipgo.Request, e Received) {
	offer, refusal := s.readLaterOffer(req)
	if refusal.Status == 0 && s.Session.Downgrades(offer) {
		refusal.Status = sipgo.StatusNotAcceptableHere
	}
	server := s.wire().accept(req, e.Flow)
	if refusal.Status != 0 {
		refusal.send(s, server)
		return
	}
	r.dropReinvite(s)
	orphan(s, s.Dialog).NeedsBye = true
	r.changeDialog(s, dialog.Accept(req, s.LocalTag))
	s.Session.RenewKey(s.Rand)
	s.In, s.Ack, s.Reinvite = nil, Ack{}, session.Schedule{}
	s.Life.Requested(liveness.Arrival{At: e.At})
	s.Route().followPhone(e.Flow)
	s.offers().takeInvite(req, &Incoming{Server: server, Kind: Callback, Offer: offer})
}

// CallsBackFrom reports whether the leg has called back in place of old's dialog, and has yet to acknowledge our answer.
func (l *Leg) CallsBackFrom(old *Leg) bool {
	return l != old && l.In != nil && l.In.Kind == Callback && l.LocalTag == old.LocalTag
}

func (r *Replacement) changeDialog(s Side, fresh dialog.Dialog) {
	r.FirstCallID, r.Tries, fresh.Seq = cmp.Or(r.FirstCallID, s.CallID), 0, s.Seq
	r.lostUntil, r.missed = time.Time{}, false
	s.Dialog, s.Queue, s.Replies = fresh, nil, Replies{}
	s.Note(Agreed)
	s.Call.DialogReplaced(s.Leg)
}

// dropReinvite gives up the leg's re-INVITE. One that would start a new dialog is cancelled, as a leg of its own.
func (*Replacement) dropReinvite(s Side) {
	out := s.Out
	if s.Out = nil; !out.replacing() {
		return
	}
	orphan(s, *out.Fresh).Out = out
	out.URI, out.Fresh, out.SentBy = out.Fresh.Target, nil, s.Advertised(s.Path.Flow.Local)
	out.cancelAnew()
}

// orphan returns a leg that clears a dialog which this one no longer uses.
func orphan(s Side, d dialog.Dialog) *Leg {
	l := s.Call.AddLeg(Clearing, s.Party, path.Path{Flow: s.Path.Flow, Device: s.Path.Device, Dial: s.Path.Dial})
	l.Dialog, l.Trunk, l.Session.Origin = d, s.Trunk, s.Session.Origin
	l.Seq = s.Seq
	s.Next() // The orphan's BYE, whose branch would be that of the leg's own.
	return l
}
