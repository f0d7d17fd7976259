package leg

import (
	"net/netip"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/liveness"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/sdp"
	"stayline/internal/sip/session"
	"stayline/internal/sip/txn"
)

const (
	// maxRefusals bounds the re-INVITEs that an end may refuse in a row for a passing reason.
	maxRefusals = 30
	// maxEarlyRefusals bounds those of a caller who may not have had our 200 yet.
	maxEarlyRefusals = 5
	// maxIdleRefusals bounds those that name no time for another try, while the other end waits for the answer to its offer.
	maxIdleRefusals = 2
)

// outdated reports whether the end has no audio until it accepts a re-INVITE.
func (s offers) outdated() bool { return s.Session.Outdated(s.Advertised(s.Audio.Anchor)) }

// urgent reports whether a re-INVITE cannot wait out a glare. The end's own request may be bound for an address that
// will be gone by its next copy, and nothing else brings an unresponsive end back in touch.
func (s offers) urgent() bool {
	return s.outdated() || s.View.Leaving(s.Path.Flow.Local.Addr()) || s.Life.Touch() == liveness.Unresponsive
}

// wanted returns the codecs that the end must fit: those of its trial, of its peer's waiting offer, or else of that
// peer's session.
func (s offers) wanted() sdp.Codecs {
	switch far := s.far(); {
	case s.Session.Tried(s.Now) != nil:
		return s.Session.Tried(s.Now)
	case !far.Answered || far.Session.Tried(s.Now) != nil:
		return nil
	case far.waits():
		return far.Offered
	case !far.Session.Leads && far.Session.Wants().OtherFax(s.Session.Local.Codecs):
		return s.Session.Local.Codecs // Only an offer's attributes are passed on, or each answer could cause another.
	default:
		return far.Session.Wants()
	}
}

func (s offers) reoffer() sdp.Description { return s.Session.Reoffer(s.site(), s.wanted()) }

// want has the end sent a re-INVITE after wait, or at its carrier's next turn after that.
func (s offers) want(wait time.Duration) {
	s.Reinvite.Wanted, s.Reinvite.NotBefore, s.Reinvite.NeedsTurn = true, s.Now.Add(wait), s.Trunk != ""
	s.tick()
}

func (s offers) wantAfterGlare() { s.want(s.Reinvite.GlareWait(s.Ours, s.urgent(), s.Rand)) }

func (s offers) tick() {
	if s.Reinvite.Tick(s.Now, s.takeTurn) {
		s.Route().keepLeaving(s.Reinvite.Turn)
	}
}

// settle sends a re-INVITE if the end needs one and the dialog is free for it.
func (s offers) settle() {
	if s.State == Up && len(s.TrunkOf(s.Leg).Codecs) > 0 {
		s.refuseUnlisted()
	}
	if due := &s.Reinvite; s.State == Up && due.InLine() && s.mustChange() {
		due.Hurry() // A transfer, or the other end's offer, would not outlast the wait for a carrier's turn.
	}
	if s.State != Up || s.Out != nil || s.Ack.Waiting() || !s.Audio.Anchor.IsValid() || s.Reinvite.Waiting() {
		return
	}
	if s.Replacement.outlive(s.Side) {
		return
	}
	// An end that has no audio is given no time for an ACK in doubt, which may be bound for a lost address as well.
	in, outdated := s.In, s.outdated()
	if in != nil && (!in.Final() || in.Accepted() && (!in.AckInDoubt || !in.grace.IsZero() && !outdated)) {
		return
	}
	answerLost := !s.Session.Remote.Known() && (in == nil || in.Interval > txn.T1) // A copy of our 200 has drawn no ACK.
	if !s.Reinvite.Wanted && !answerLost && !outdated && !s.mustChange() {
		return
	}
	s.Queue.drop(sipgo.OPTIONS, sipgo.UPDATE) // The re-INVITE asks and tells the same.
	if s.Queue.inFlight() && !outdated {
		return // Only an end without audio is worth withdrawing a request for.
	}
	out := &Outgoing{withAck: s.Ack.Repeat, BeforeAck: in != nil && in.Kind != Reinvite && s.Reinvite.Refusals < maxEarlyRefusals}
	out.turn, s.Reinvite.Turn = s.Reinvite.Turn, time.Time{}
	s.Ack.repeat(s.Side)
	out.Offer, out.Fields = s.reoffer(), s.Display.fields(s.Leg)
	s.Audio.offerOnward(s.Side, &out.Offer)
	out.open(s.Side)
	s.NoteIf(s.Recovery().mayGoUnheard() && out.Seq != s.savedSeq+1 && !opensEpoch(out.Seq), Requested)
}

// answered takes the final response to our re-INVITE.
func (s offers) answered(out *Outgoing, res *sipgo.Response) {
	if !out.Offer.Known() {
		s.revived(out, res)
		return
	}
	s.crossed = res.StatusCode == sipgo.StatusRequestPending || s.In != nil && !s.In.Final() || s.update.req != nil
	if res.IsSuccess() {
		s.accepted(out, res)
		return
	}
	if s.Reinvite.Refusals++; res.StatusCode != sipgo.StatusCallTransactionDoesNotExists && res.StatusCode != sipgo.StatusRequestTerminated {
		s.Life.Refused(s.Now) // With those two the end itself says that it is hanging up, and its BYE may be on the way.
	}
	if res.StatusCode == sipgo.StatusRequestPending && s.ListensUnbilled() && !s.In.Withdrawn && s.In.Flow.Remote == s.answeredBy.Remote {
		// It has the dialog and hears us where the copies of our 200 go. Were it still waiting, it would have acknowledged one.
		s.Life.Acknowledged(s.Arrived)
	}
	if res.StatusCode == sipgo.StatusCallTransactionDoesNotExists && s.Unconfirmed() {
		s.Life.Denied(s.Arrived)
	}
	s.Ack.Repeat = res.StatusCode == sipgo.StatusRequestPending || res.StatusCode == sipgo.StatusInternalServerError
	switch status := res.StatusCode; {
	case status == sipgo.StatusCallTransactionDoesNotExists && !out.BeforeAck:
		s.NeedsBye = false
		s.Presence().disowned()
	case (status == sipgo.StatusRequestTimeout || status == sipgo.StatusBadGateway || status == sipgo.StatusGatewayTimeout) && !out.BeforeAck:
		s.missed(s.Presence().unreached())
	case dialogFailed(status) && !out.BeforeAck:
		s.timedOut()
	case s.Reinvite.Refusals > maxRefusals:
		s.refused()
	case status == sipgo.StatusRequestPending && s.Replacement.unstick(s.Side):
	case status == sipgo.StatusRequestPending:
		s.wantAfterGlare()
	case status == sipgo.StatusInternalServerError && out.withAck && s.Reinvite.Refusals == 1: // It overtook that ACK, which has come by now.
		s.want(0)
	case s.Timer.Raise(res), status == sipgo.StatusRequestTerminated && s.Reinvite.Refusals == 1: // It may be hanging up.
		s.want(0)
	case s.Reinvite.Refusals > maxIdleRefusals && s.keepsPeerWaiting(res):
		s.refused()
	case status == sipgo.StatusInternalServerError || status == sipgo.StatusServiceUnavailable || dialogFailed(status):
		s.want(session.RetryWait(res, s.Rand))
	case s.Path.OffPin: // The carrier may have refused only our address.
		s.want(txn.T1)
	case s.Route().restoreName():
		s.want(0)
	default:
		s.refused()
	}
}

// keepsPeerWaiting reports whether a refusal of the peer's codecs gives no hope. Gateways refuse T.38 with 500 or 503 too.
func (s offers) keepsPeerWaiting(res *sipgo.Response) bool {
	_, passing := sip.RetryAfter(res)
	far := s.far()
	return !passing && !dialogFailed(res.StatusCode) && far.waits() && !s.urgent() && !s.Path.StaleContact
}

func (s offers) accepted(out *Outgoing, res *sipgo.Response) {
	local, remote, target := s.Session.Local, s.Session.Remote, s.Target
	s.Refresh(&res.MessageData)
	s.Display.accepted(s.Leg, out)
	s.Path.StaleContact, s.Path.Left, s.Replacement.Callback = false, netip.Addr{}, ""
	moved := s.Audio.moveOnward(s.Side, out.Offer)
	s.Route().followRedirection()
	if moved || s.View.Addresses[s.Audio.Anchor.Addr()].Fixed {
		// Leaving a fixed anchor waits for no save, since an heir would offer another too. The end sends to the new
		// one already, and in a takeover these saves would hold up the claims.
		local.RTP, local.Crypto.Key = out.Offer.RTP, out.Offer.Crypto.Key
	}
	s.Route().followDialog()
	restore := false
	if answer, _ := readAudioOrFax(&res.MessageData); !s.takeAnswer(out.Offer, out.Version, answer) {
		// An end that accepts with no usable answer goes on as before, at our new address.
		s.Session.Local, s.Session.RefusesChange = out.Offer, true
		if restore = remote.Codecs.Shared(out.Offer.Codecs) == nil; restore { // It may have dropped the old codecs.
			s.Session.Local.Codecs = local.Codecs
		} else {
			s.Session.Origin.Version = out.Version
		}
	}
	s.Session.RefusesChange = s.Session.RefusesChange || s.misnumbered()
	if s.In != nil && s.In.Accepted() {
		s.In = nil
	}
	s.Ack, s.Reinvite.Wanted, s.Reinvite.Refusals = Ack{Seq: out.Seq, Credentials: out.Credentials.Fields}, restore && s.Session.Codecs() != nil, 0
	s.Timer.Renew(session.GrantedTimer(res), s.Arrived.Earliest())
	s.Ack.send(s.Side, out.Seq)
	// Narrowing our own offer to the codecs in use is no change.
	local.Codecs = local.Codecs.Shared(remote.Codecs)
	remote.Codecs = remote.Codecs.Shared(local.Codecs)
	s.Note(Learnt)
	s.NoteIf(!local.Equal(&s.Session.Local) || !remote.Equal(&s.Session.Remote) || target != s.Target, Agreed)
	s.checkCodecs()
}

// refused leaves the session as it was (RFC 3261 §14.1), which ends the call only if that has no audio and is no emergency.
func (s offers) refused() {
	s.Ack.Overdue = false
	if s.outdated() {
		if s.want(time.Second); s.Reinvite.Refusals >= 3 && s.Call.Status().Emergency {
			s.want(txn.T2)
		} else if s.Reinvite.Refusals >= 3 {
			s.Call.Departed(s.Leg, routing.AudioLost, s.Departure())
		}
		return
	}
	s.Reinvite.Wanted, s.Reinvite.Refusals, s.Session.RefusesChange, s.Audio.Onward = false, 0, true, netip.AddrPort{}
	s.checkCodecs()
}

// checkCodecs ends a call whose ends share no codec, once both have refused to change.
func (s offers) checkCodecs() {
	own, far := &s.Session, s.far()
	if own.RefusesChange && far.Session.RefusesChange && own.Codecs().Shared(far.Session.Codecs()) == nil && !NeedConversion(s.View, own, &far.Session, s.Place.Emergency || far.Emergency) {
		s.Call.End(routing.Incompatible, s.Now)
	}
}

// timedOut ends no call for a Trial, which is only a guess. The next probe shows whether the end is there.
func (s offers) timedOut() {
	if s.Audio.Trial != NoTrial && s.Audio.Onward.IsValid() && s.Life.Touch() == liveness.InTouch && !s.outdated() {
		s.refused()
		return
	}
	s.missed(s.Presence().unanswered())
}

// missed follows a re-INVITE that did not find the end.
func (s offers) missed(stays bool) {
	switch {
	case !stays:
	case s.Reinvite.Refusals > maxRefusals:
		s.refused()
	default:
		s.Session.RefusesChange = true
		s.want(s.Reinvite.Backoff(s.outdated()))
	}
}
