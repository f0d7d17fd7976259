package call

import (
	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/call/leg"
	"stayline/internal/call/routing"
)

// statusRejected is an intermediary's refusal (RFC 8688).
const statusRejected = 608

// refusal is a callee's, with the reason that the caller is to get if nobody else answers.
type refusal struct {
	Failure routing.Failure `cbor:"1,keyasint" level:"4"`
	Reason  leg.Reason      `cbor:"2,keyasint" level:"4"`
}

// noteRefusal returns what a final response means for the caller.
func (d *dialler) noteRefusal(l *leg.Leg, res *sipgo.Response) routing.Failure {
	failure, reason := routing.FromStatus(res.StatusCode), leg.ReasonIn(res)
	if reason.Blocked = reason.Blocked && !l.IsPhone(); reason.Blocked || res.StatusCode == statusRejected && !l.IsPhone() {
		failure = routing.Blocked
	}
	switch {
	case d.Refusal != nil && d.Refusal.Failure.Or(failure) != failure:
	case reason == leg.Reason{}:
		d.Refusal = nil
	default:
		d.Refusal = &refusal{failure, reason}
	}
	return failure
}

// reasonFor gives none if the hunt has failed for something else.
func (r *refusal) reasonFor(failure routing.Failure) leg.Reason {
	if r == nil || r.Failure != failure {
		return leg.Reason{}
	}
	return r.Reason
}
