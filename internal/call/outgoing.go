package call

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/txn"
)

// outgoing is an INVITE of ours, until its final response.
type outgoing struct {
	txn.Client `cbor:"1,keyasint"`
	// Offer is absent if the caller made none; the end's 200 then has one.
	Offer       sdp.Description `cbor:"2,keyasint,omitzero"`
	Version     uint32          `cbor:"3,keyasint,omitempty"`
	Credentials credentials     `cbor:"4,keyasint,omitzero"`
	// Early says that it was sent before the end's first ACK, so that a 481 may mean only that our 200 is late.
	Early bool `cbor:"16,keyasint,omitempty"`
	// withAck says that an earlier INVITE's ACK was sent along with it.
	withAck bool
	// Fresh is the dialog that it starts, if that is to replace the leg's.
	Fresh  *dialog.Dialog `cbor:"17,keyasint,omitempty"`
	Fields txn.Fields     `cbor:"6,keyasint,omitempty"`

	// The rest is for a first INVITE, which is one with a URI.
	URI    string `cbor:"5,keyasint,omitempty"`
	Hops   int    `cbor:"7,keyasint,omitempty"`
	Unsent bool   `cbor:"8,keyasint,omitempty"`
	// GiveUp is when to try elsewhere, if there has been no response at all.
	GiveUp    time.Time `cbor:"9,keyasint,omitzero"`
	RSeq      uint32    `cbor:"10,keyasint,omitempty"`
	Cancelled bool      `cbor:"11,keyasint,omitempty"`
	// Elsewhere says that another leg answered, so that the phone shows no missed call (RFC 3326).
	Elsewhere bool `cbor:"12,keyasint,omitempty"`
	// SentBy is the address in its Via, which names the transaction even when we send from another.
	SentBy netip.AddrPort `cbor:"13,keyasint,omitzero"`
	// Deaf says that this address is gone, and with it the INVITE's responses.
	Deaf bool `cbor:"14,keyasint,omitempty"`
	// Missed says that the CANCEL found no INVITE, which may yet arrive.
	Missed bool `cbor:"15,keyasint,omitempty"`
	// Location goes beside the offer, in an emergency call.
	Location *locationDocument `cbor:"31,keyasint,omitempty"`
	// Forks are its early dialogs other than the leg's own.
	Forks []fork `cbor:"30,keyasint,omitempty"`
}

func (o *outgoing) first() bool { return o != nil && o.URI != "" }

// cancelAnew has a first INVITE whose fate is unknown cancelled from the start. It may be ringing, so there is no
// wait for a provisional response.
func (o *outgoing) cancelAnew() {
	o.Proceeding, o.Cancelled, o.Missed, o.Next = true, false, false, time.Time{}
}

// inviteDialog returns the dialog as our pending INVITE was sent in it, before any response changed it.
func (l *leg) inviteDialog() *dialog.Dialog {
	d := l.Dialog
	if l.Out.first() {
		d.Target, d.RemoteTag, d.Routes = l.Out.URI, "", nil
	} else if l.Out.replacing() {
		d = *l.Out.Fresh
	}
	return &d
}

// nextInvite numbers an INVITE, which does not wait in the queue.
func (l *leg) nextInvite() uint32 {
	l.withdraw()
	return l.Next()
}

func (s *step) startInvite(l *leg) {
	l.Out.Client = s.begin(l, sipgo.INVITE, l.Out.Seq)
	s.sendInvite(l)
}

func (s *step) sendInvite(l *leg) {
	out, supported := l.Out, "timer, replaces"
	if out.first() && out.Offer.Known() {
		supported += ", 100rel"
	}
	fields := s.introduction(l).With("Supported", supported) + l.Session.requestFields() + out.Fields + out.Credentials.Fields
	if l.State == clearing {
		// An end that has the INVITE takes this for a copy, and repeats its response. Any other refuses it without
		// ringing (RFC 3261 §8.2.2.3), and takes the original for a copy if that is still on its way.
		fields = fields.With("Require", "x-cancelled")
	}
	s.sendCopy(l, l.inviteDialog(), dialog.Request{Method: sipgo.INVITE, Seq: out.Seq, MaxForwards: out.Hops, Content: l.inviteContent(fields)})
}

func (l *leg) inviteContent(fields txn.Fields) txn.Content {
	return l.Out.Location.attach(l.body(fields, &l.Out.Offer, l.Out.Version))
}

// forgetReinvite gives up a re-INVITE whose response cannot come. The end may have accepted it, so one that
// replaces the dialog is repeated instead.
func (l *leg) forgetReinvite() {
	if l.Out.replacing() {
		l.Out.Proceeding = false
		return
	}
	l.Ack.addUnseen(l.Out.Seq)
	l.Out = nil
}

// inviteResponse takes any response to any INVITE of ours, even to an earlier owner's.
func (s *step) inviteResponse(l *leg, res *sipgo.Response, flow sip.Flow) {
	seq, tag := res.CSeq().SeqNo, res.To().Params.GetOr("tag", "")
	out := l.Out
	pending := out != nil && out.Matches(res)
	if res.StatusCode >= 300 {
		d := l.inviteDialog()
		d.CallID, d.RemoteTag = res.CallID().Value(), tag
		s.send(l, d, dialog.Request{Method: sipgo.ACK, Seq: seq})
	}
	switch {
	case !pending && res.IsProvisional() && l.Ours && out == nil && (!l.Life.Answered() || tag != "" && tag != l.RemoteTag):
		s.dismiss(res, flow, l.Next) // A copy of the INVITE came after its CANCEL, or after the end had forgotten it.
	case !pending && !res.IsSuccess():
	case !pending && (tag != l.RemoteTag || !l.Life.Answered()):
		s.dismiss(res, flow, l.Next) // A second fork beyond a proxy answered.
	case !pending:
		s.sendAck(l, seq)
	case res.IsProvisional() && out.Missed:
		// The end would only repeat its refusal of the CANCEL, so its early dialog gets BYE (RFC 3261 §15).
		if tag != "" {
			l.Establish(res)
			out.Expires = s.Now
		}
	case res.IsProvisional():
		s.proceeding(l, res)
	case l.State != clearing && !res.IsSuccess() &&
		(out.Credentials.answer(res, s.trunkOf(l), l.inviteDialog().URI(), l.inviteContent("").Body) || out.first() && l.Session.raise(res)):
		out.Seq, out.RSeq, out.Forks, s.out.Save = l.nextInvite(), 0, nil, s.out.Save || out.first() || out.replacing()
		s.startInvite(l)
	case out.replacing():
		l.Out = nil
		s.replacementAnswered(l, out, res)
	case !out.first():
		l.Out = nil
		s.reinviteAnswered(l, out, res)
	case res.IsSuccess():
		s.calleeAnswered(l, res)
	default:
		s.calleeRefused(l, res)
	}
}

func (s *step) proceeding(l *leg, res *sipgo.Response) {
	out := l.Out
	if out.first() && res.StatusCode != sipgo.StatusTrying {
		l.establish(res)
	}
	expires := out.Expires
	if out.Provisional(); !out.first() || out.Cancelled {
		out.Expires = expires // Only a ringing phone may take its time.
		return
	}
	out.GiveUp = time.Time{}
	if res.StatusCode == sipgo.StatusTrying || l.State == clearing {
		return
	}
	reliable := sip.HasOption(res, "Require", "100rel")
	if reliable {
		rseq, err := strconv.ParseUint(header(res, "RSeq"), 10, 32)
		if err != nil || out.RSeq != 0 && uint32(rseq) != out.RSeq+1 {
			return // RFC 3262 §4.
		}
		out.RSeq = uint32(rseq)
		rack := strconv.FormatUint(rseq, 10) + " " + strconv.FormatUint(uint64(out.Seq), 10) + " INVITE"
		l.enqueue(sipgo.PRACK, txn.Content{Fields: txn.Fields("").With("RAck", rack)})
	}
	answer, _ := readDescription(&res.MessageData)
	early := s.takeAnswer(l, out.Offer, out.Version, answer)
	alone := s.findLeg(func(other *leg) bool { return other != l && other.calling() }) == nil
	switch {
	case s.Transfer != nil:
		// A transfer goes on after a crash, and the 200 need not repeat a reliable answer.
		s.out.Save = s.out.Save || early && reliable
	case early && alone && s.leg(s.Hunt.For).Heard.Known():
		s.Pair[1], s.Hunt.Progress = l.ID, sipgo.StatusSessionInProgress
	case early || res.StatusCode != sipgo.StatusSessionInProgress:
		s.Hunt.Progress = sipgo.StatusRinging
	}
}

func (s *step) calleeAnswered(l *leg, res *sipgo.Response) {
	l.establish(res)
	out := l.Out
	l.Life.CalleeAnswered(s.Now)
	l.Out, l.OwesBye, l.Ack = nil, true, ack{Seq: out.Seq, Credentials: out.Credentials.Fields}
	l.noteAbilities(res)
	l.dropQueued(sipgo.CANCEL)
	s.followDialog(l)
	d, _ := readDescription(&res.MessageData)
	switch secure := s.firstOffer(l).Profile == sdp.Secure; {
	case out.Offer.Known():
		if d.Known() && !s.takeAnswer(l, out.Offer, out.Version, d) {
			l.Heard = sdp.Description{}
		}
	case d.Known():
		s.hear(l, d)
		l.Ack.Answers, l.Ack.Waiting = true, true
		if secure && d.Crypto.Suite == "" && l.State != clearing {
			s.legFailed(l, routing.Incompatible, false)
		}
	}
	s.sendAck(l, out.Seq)
	switch {
	case l.State == clearing:
		s.out.Save = true
	case !l.Heard.Known():
		s.legFailed(l, routing.Incompatible, false)
	default:
		l.State = up
		l.Session.renew(grantedSession(res), s.Now)
		s.won(l)
	}
}

func (s *step) calleeRefused(l *leg, res *sipgo.Response) {
	if l.State != clearing {
		s.refusedBy(l, res)
	} else if l.Out.Missed && res.StatusCode == sipgo.StatusBadExtension {
		s.clearUnheard(l) // It may have answered the original, and forgotten that transaction.
	}
	l.Out, l.Queue = nil, nil
}

func (s *step) refusedBy(l *leg, res *sipgo.Response) {
	b := s.Hunt.Branches[l.Branch]
	l.refusal = res.StatusCode
	if contacts := sip.Contacts(&res.MessageData); res.IsRedirection() && (l.isPhone() || l.Party.Feature) && !b.Grouped && len(contacts) > 0 {
		// Only the user counts, so that a phone's forward is routed and barred like its own calls.
		s.divert(l.Branch, routing.Dial(s.Directory, l.Party.Tenant, sip.User(contacts[0].Address)), "deflection")
		return
	}
	if l.Out.Location != nil && s.Hunt.Location.shed(res.StatusCode) {
		b.Flows = slices.Insert(b.Flows, 0, l.Flow)
	}
	failure := routing.FromStatus(res.StatusCode)
	pinned := func(f sip.Flow) bool { return f.Local == l.Flow.Local }
	if res.StatusCode == sipgo.StatusForbidden && l.Trunk != "" && !slices.ContainsFunc(s.Trunks.Flows(l.Trunk), pinned) {
		failure = routing.Unavailable // The trunk moved meanwhile: the carrier refused our old address, not the call.
	}
	s.legFailed(l, failure, routing.FailsOver(res.StatusCode) || b.Target.Emergency)
}

func (s *step) tickOutgoing(l *leg) {
	out := l.Out
	if out == nil {
		return
	}
	action := out.Tick(s.Now)
	if (s.expired(&out.GiveUp) || action == txn.TimedOut) && l.calling() {
		s.noResponse(l)
	}
	switch action {
	case txn.Resend:
		s.sendInvite(l)
		s.checkFlow(l)
	case txn.TimedOut:
		if out.Cancelled && l.mayReconnect() {
			l.Tries++
			out.cancelAnew()
			return
		}
		if out.first() {
			s.clearUnheard(l)
		}
		if s.dropReinvite(l); l.State == up {
			s.reinviteTimedOut(l)
		}
	}
}

func (s *step) noResponse(l *leg) {
	if l.isPhone() {
		s.legFailed(l, routing.Unreachable, true)
	} else {
		s.legFailed(l, routing.Unavailable, true)
	}
}
