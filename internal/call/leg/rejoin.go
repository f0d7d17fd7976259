package leg

import (
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/level"
	"stayline/internal/sip/auth"
	"stayline/internal/sip/dialog"
	"stayline/internal/sip/txn"
)

const (
	// rejoinEvery is the most by which the answer of an emergency service is late.
	rejoinEvery = time.Second
	// rejoinPatience allows three copies after a slow save. A carrier may ignore any address but its trunk's.
	rejoinPatience = txn.T2
)

// rejoining follows an emergency call that rings, and whose responses go to an address that is gone. A new call would ring twice,
// and lose its place in the service's queue. So the service is sent an ACK and a re-INVITE in the early dialog. It refuses that
// with 500 or 491 while it rings (RFC 3261 §14.2), and accepts it once it has answered. After anything else it is dialled anew.
type rejoining struct {
	ask *Outgoing // Nil between two.
	at  time.Time // When the next is sent, or this one given up.
}

// mayRejoin is false for a service whose early media has lost its anchor, and would not be heard until the answer.
func (o *Outgoing) mayRejoin(s Side) bool {
	return s.Calling() && s.Place.Emergency && s.Trunk != "" && s.RemoteTag != "" && o.Offer.Known() &&
		(!s.Session.Remote.Known() || !s.offers().outdated()) && len(o.Forks) == 0 && s.View.Level >= level.Five
}

func (r *rejoining) deadline() time.Time {
	if r.ask == nil {
		return r.at
	}
	return txn.Earliest(r.at, r.ask.Next)
}

// settle looks only at what is stored of the first INVITE, so an heir goes on.
func (r *rejoining) settle(s Side, first *Outgoing) {
	switch {
	case !first.ViaGone || !s.Calling():
		*r = rejoining{}
	case r.ask != nil && txn.Due(r.at, s.TakenUntil()):
		r.giveUp(s)
	case r.ask != nil:
		if !s.putsOff(r.ask.Next) && r.ask.Tick(s.Now) == txn.Resend {
			r.send(s, first)
		}
	case txn.Expired(&r.at, s.Now) || r.at.IsZero():
		if s.Audio.Anchor.IsValid() {
			r.ask = &Outgoing{Offer: s.Session.Describe(s.offers().site(), first.Offer, first.Offer.Codecs, first.Offer.Ptime)}
			r.ask.Version = s.Session.Number(&r.ask.Offer, s.Rand)
			r.ask.Credentials.anticipate(s, auth.Request{Method: sipgo.INVITE, URI: s.URI(), Body: r.ask.content(s.Leg, "").Body})
			r.start(s, first)
		}
	}
}

func (r *rejoining) start(s Side, first *Outgoing) {
	first.Provisional()
	s.Queue.withdraw()
	r.ask.Client, r.at = s.wire().begin(sipgo.INVITE, s.Next()), s.Now.Add(rejoinPatience)
	r.send(s, first)
}

func (r *rejoining) send(s Side, first *Outgoing) {
	s.wire().send(&s.Dialog, dialog.Request{Method: sipgo.ACK, Seq: first.Seq, OwnBranch: true, Content: txn.Content{Fields: first.Credentials.Fields}})
	r.ask.send(s)
}

func (r *rejoining) giveUp(s Side) {
	*r = rejoining{}
	s.redial()
}

// takes reports whether the response is to one of its re-INVITEs, and acts on that.
func (r *rejoining) takes(s Side, first *Outgoing, res *sipgo.Response) bool {
	ask := r.ask
	if !first.ViaGone || !s.Calling() || res.CSeq().SeqNo <= first.Seq {
		return false
	}
	if ask == nil || !ask.Matches(res) { // It is an earlier one's. After a 200 the next is accepted too.
		if !res.IsProvisional() {
			s.wire().send(&s.Dialog, dialog.Request{Method: sipgo.ACK, Seq: res.CSeq().SeqNo, OwnBranch: res.IsSuccess()})
		}
		return true
	}
	if res.StatusCode >= 300 {
		s.wire().send(&s.Dialog, dialog.Request{Method: sipgo.ACK, Seq: ask.Seq})
	}
	switch status := res.StatusCode; {
	case res.IsProvisional():
		ask.Provisional()
	case res.IsSuccess():
		first.Seq, first.Offer, first.Version, first.Credentials = ask.Seq, ask.Offer, ask.Version, ask.Credentials
		s.Refresh(&res.MessageData)
		s.Reinvite.Wanted, first.Early = false, early{}
		first.connect(s, res)
	case ask.Credentials.answer(s, res, s.URI(), ask.content(s.Leg, "").Body):
		r.start(s, first)
	case status == sipgo.StatusInternalServerError || status == sipgo.StatusRequestPending:
		*r, first.quiet = rejoining{at: s.Now.Add(rejoinEvery)}, 0
	default:
		r.giveUp(s)
	}
	return true
}

// redial is for a first INVITE of ours whose responses cannot come.
func (s Side) redial() {
	s.Call.Redial(s.Leg)
	s.Note(LegsChanged) // An heir would take the callee's 487 for a refusal.
}
