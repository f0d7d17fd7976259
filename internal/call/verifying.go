package call

import (
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
	"stayline/internal/sip"
	"stayline/internal/sip/shaken"
	"stayline/internal/sip/txn"
)

// verifyTime is how long phones wait for a verdict. A later one still goes into the record.
const verifyTime = 500 * time.Millisecond

type (
	// Verify asks that a caller's signature be checked.
	Verify struct{ shaken.Invite }
	// Verified answers it.
	Verified struct{ shaken.Verdict }
)

func (Verify) isRequest() {}
func (Verified) isEvent() {}

// verification is a signature whose verdict is yet to come. Its methods take nil for none.
type verification struct {
	Invite shaken.Invite `cbor:"1,keyasint"`
	// Until is zero once nobody waits.
	Until time.Time `cbor:"2,keyasint,omitzero"`

	asked bool
}

// startVerifying is for the first INVITE on a trunk that verifies.
func (s *step) startVerifying(req *sipgo.Request, caller *leg.Leg, called string) {
	identities, signature := identitiesIn(req), s.Hunt.Signed
	switch {
	case len(identities) == 0:
		s.verified(shaken.Verdict{Outcome: shaken.Unsigned})
	case signature == nil:
		s.verified(shaken.Verdict{Outcome: shaken.Malformed})
	default:
		s.verified(shaken.Verdict{Outcome: shaken.Unchecked})
		s.Verifying = &verification{Invite: shaken.Invite{
			Identities: identities, From: caller.Party.Number, Called: called, Asserted: signature.From, To: signature.To, At: s.Now,
		}}
		if caller.Party.Withheld && !isNumber(caller.Party.Number) { // No number is shown that could differ from the signed one.
			s.Verifying.Invite.From = signature.From
		}
		if !strings.EqualFold(sip.Value(req, "Priority"), "psap-callback") { // An emergency service calls back (RFC 7090).
			s.Verifying.Until = s.Now.Add(verifyTime)
		}
	}
}

func (s *step) verified(verdict shaken.Verdict) {
	s.Verifying, s.Record.Verification, s.Record.Attestation = nil, string(verdict.Outcome), string(verdict.Attestation)
	if caller := s.leg(callerLeg); caller != nil {
		caller.Party.Verdict = &verdict
	}
	s.Note(leg.Learnt)
}

func (v *verification) deadline() time.Time {
	if v == nil {
		return time.Time{}
	}
	return v.Until
}

func (v *verification) settle(s *step) {
	if v == nil {
		return
	}
	if txn.Expired(&v.Until, s.TakenUntil()); !v.asked {
		v.asked, s.out.Requests = true, append(s.out.Requests, Verify{v.Invite})
	}
}

// holdsUp reports whether a leg's INVITE is to wait. None does in a call that has reached an emergency service.
func (v *verification) holdsUp(s *step, l *leg.Leg) bool {
	return !v.deadline().IsZero() && getsVerdict(l) && s.findLeg(func(other *leg.Leg) bool { return other.Place.Emergency }) == nil
}

func getsVerdict(l *leg.Leg) bool { return l.IsPhone() || l.Party.Feature }

// verdict returns the parameter for the caller's URI, and the headers, that say what is known of the number that a phone is shown.
func (p *presentation) verdict(l *leg.Leg, id routing.Identity) (param string, fields txn.Fields) {
	verdict := p.caller.Verdict
	if verdict == nil || !getsVerdict(l) || id.Withheld || id.Number != p.caller.Number {
		return "", ""
	}
	return ";verstat=" + verdict.Verstat(), fields.With("Attestation-Info", string(verdict.Attestation))
}
