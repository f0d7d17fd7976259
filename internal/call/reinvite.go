package call

import (
	"net/netip"
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	maxRetryAfter = 10 * time.Second
	// maxTries bounds the re-INVITEs that an end may refuse in a row for a passing reason.
	maxTries = 30
	// maxEarlyTries bounds those to a caller who may not have had our 200 yet.
	maxEarlyTries = 5
)

// settleOffer sends a re-INVITE if the end needs one and the dialog is free for it.
func (s *step) settleOffer(l *leg) {
	if l.State != up || l.Out != nil || l.Ack.Waiting || !l.Anchor.IsValid() || !l.OfferAt.IsZero() {
		return
	}
	// An end that has no audio is given no time for a doubtful ACK, which may be bound for a lost address as well.
	if in := l.In; in != nil && (!in.Final() || in.Accepted() && (!in.Doubtful || !in.grace.IsZero() && !s.displaced(l))) {
		return
	}
	// Codecs change at one end at a time, or the two could swap for ever.
	answerLost := !l.Heard.Known() && (l.In == nil || l.In.Interval > txn.T1) // A copy of our 200 has drawn no ACK.
	if !l.Owed && !answerLost && !s.displaced(l) && (!s.misfit(l) || s.peer(l).Out != nil) {
		return
	}
	l.dropQueued(sipgo.OPTIONS) // The re-INVITE asks the same.
	if l.requesting() && !s.displaced(l) {
		return // Only an end without audio is worth withdrawing a request for.
	}
	withAck := l.Ack.Repeat
	s.repeatAcks(l)
	l.Out = &outgoing{Offer: s.reoffer(l), withAck: withAck, Early: (l.unconfirmed() || l.In != nil && l.In.Opens) && l.Tries < maxEarlyTries}
	s.offerOnward(l, &l.Out.Offer)
	l.Out.Seq, l.Out.Version = l.nextInvite(), s.version(l, &l.Out.Offer)
	s.out.Save = s.out.Save || s.mayGoUnheard(l) && l.Out.Seq != l.savedSeq+1 && !opensEpoch(l.Out.Seq)
	s.startInvite(l)
}

// mayGoUnheard reports whether the end's 200 would never reach an heir, because its fixed address or its
// connection dies with a server. The heir must then know the re-INVITE's CSeq, to ACK it unseen. It guesses the one
// after the stored one.
func (s *step) mayGoUnheard(l *leg) bool {
	return s.View.Addresses[l.Flow.Local.Addr()].Fixed || l.Flow.Transport != sip.UDP
}

// opensEpoch reports whether a CSeq is an heir's first, which the next heir can guess without a save.
func opensEpoch(seq uint32) bool { return seq>>16 > 1 && uint16(seq) == 1 }

// owe has the end sent a re-INVITE after wait, or at its carrier's next turn after that.
func (s *step) owe(l *leg, wait time.Duration) {
	l.Owed, l.OfferAt, l.Unpaced = true, s.Now.Add(wait), l.Trunk != ""
	s.tickOffer(l)
}

func (s *step) tickOffer(l *leg) {
	if s.expired(&l.OfferAt) && l.Unpaced {
		l.Unpaced, l.OfferAt = false, s.Trunks.Pace(l.Trunk, s.Now)
		s.expired(&l.OfferAt)
	}
}

func (s *step) reinviteAnswered(l *leg, out *outgoing, res *sipgo.Response) {
	if res.IsSuccess() {
		s.reinviteAccepted(l, out, res)
		return
	}
	l.Tries++
	l.Ack.Repeat = res.StatusCode == sipgo.StatusRequestPending || res.StatusCode == sipgo.StatusInternalServerError
	switch status := res.StatusCode; {
	case status == sipgo.StatusCallTransactionDoesNotExists && !out.Early:
		l.OwesBye = false
		s.disowned(l)
	case dialogFailed(status) && !out.Early:
		s.reinviteTimedOut(l)
	case l.Tries > maxTries:
		s.reinviteRefused(l)
	case status == sipgo.StatusRequestPending && s.unstick(l):
	case status == sipgo.StatusRequestPending:
		s.owe(l, s.glareWait(l))
	case status == sipgo.StatusInternalServerError && out.withAck && l.Tries == 1: // It overtook that ACK, which has come by now.
		s.owe(l, 0)
	case l.Session.raise(res):
		s.owe(l, 0)
	case status == sipgo.StatusInternalServerError || status == sipgo.StatusServiceUnavailable || dialogFailed(status):
		s.owe(l, s.retryWait(res))
	default:
		s.reinviteRefused(l)
	}
}

// dialogFailed reports whether a response says that the end is gone or cannot be found (RFC 5057 §5.1).
func dialogFailed(status int) bool {
	switch status {
	case 404, 408, 410, 481, 502, 504, 604:
		return true
	}
	return false
}

func (s *step) reinviteAccepted(l *leg, out *outgoing, res *sipgo.Response) {
	told, heard, target := l.Told, l.Heard, l.Target
	l.Refresh(&res.MessageData)
	l.Astray, l.Callback = false, ""
	if s.moveOnward(l, out.Offer) || s.View.Addresses[l.Anchor.Addr()].Fixed {
		// Leaving a fixed anchor waits for no save, since an heir would offer another too. The end sends to the new
		// one already, and in a takeover these saves would hold up the claims.
		told.RTP, told.Crypto.Key = out.Offer.RTP, out.Offer.Crypto.Key
	}
	s.followDialog(l)
	if answer, _ := readDescription(&res.MessageData); !s.takeAnswer(l, out.Offer, out.Version, answer) {
		// An end that accepts with no usable answer goes on as before, at our new address.
		l.Told, l.Origin.Version, l.Stubborn = out.Offer, out.Version, true
		if heard.Codecs.Shared(out.Offer.Codecs) == nil {
			l.Told.Codecs = told.Codecs
		}
	}
	if l.In != nil && l.In.Accepted() {
		l.In = nil
	}
	l.Ack, l.Owed, l.Tries = ack{Seq: out.Seq, Credentials: out.Credentials.Fields}, false, 0
	l.Session.renew(grantedSession(res), s.Now)
	s.sendAck(l, out.Seq)
	// Narrowing our own offer to the codecs in use is no change.
	told.Codecs = told.Codecs.Shared(heard.Codecs)
	heard.Codecs = heard.Codecs.Shared(told.Codecs)
	s.out.SaveSoon = true
	s.out.Save = s.out.Save || !told.Equal(&l.Told) || !heard.Equal(&l.Heard) || target != l.Target
	s.checkCodecs(l)
}

// reinviteRefused leaves the session as it was (RFC 3261 §14.1), which ends the call only if that has no audio.
func (s *step) reinviteRefused(l *leg) {
	if s.displaced(l) {
		if s.owe(l, time.Second); l.Tries >= 3 {
			s.departed(l, audioLost, s.Now)
		}
		return
	}
	l.Owed, l.Tries, l.Stubborn, l.Onward = false, 0, true, netip.AddrPort{}
	l.Session.refused(s.Now)
	s.checkCodecs(l)
}

// checkCodecs ends a call whose ends share no codec, once both have refused to change.
func (s *step) checkCodecs(l *leg) {
	if peer := s.peer(l); peer != nil && l.Stubborn && peer.Stubborn && l.accepts().Shared(peer.accepts()) == nil {
		s.end(routing.Incompatible, s.Now)
	}
}

func (s *step) reinviteTimedOut(l *leg) {
	if s.unanswered(l) {
		l.Stubborn = true
		s.owe(l, time.Second)
	}
}

// glareWait is that of RFC 3261 §14.1, but short while the end has no audio.
func (s *step) glareWait(l *leg) time.Duration {
	const unit = 10 * time.Millisecond
	switch {
	case s.displaced(l):
		return unit * time.Duration(10*min(l.Tries, 10)+s.Rand.IntN(20))
	case l.Ours:
		return unit * time.Duration(210+s.Rand.IntN(190))
	}
	return unit * time.Duration(1+s.Rand.IntN(200))
}

// retryWait adds a random part, so that the calls which a carrier refused together do not return together.
func (s *step) retryWait(res *sipgo.Response) time.Duration {
	wait := time.Second
	digits, _, _ := strings.Cut(strings.NewReplacer(";", " ", "(", " ").Replace(header(res, "Retry-After")), " ")
	if seconds, err := strconv.ParseUint(digits, 10, 16); err == nil {
		wait = min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	return wait + time.Duration(1+s.Rand.IntN(500))*time.Millisecond
}
