package leg

import (
	"strings"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	// maxReason is for all of a message's Reason lines. One that does not fit is left out.
	maxReason = 600
	// networkBlocked is the phrase of the 603 with which a carrier says that it has blocked a call, and analytics marks
	// that one's Reason (ATIS-1000099).
	networkBlocked, analytics = "Network Blocked", "v=analytics1"
)

// Reason is what an end has said of why it cancels, refuses or ends a call (RFC 3326). If that ends the call, the others are told.
type Reason struct {
	Fields txn.Fields `cbor:"1,keyasint,omitempty" level:"4"`
	// Blocked says that it refuses in the name of the network, not of the callee.
	Blocked bool `cbor:"2,keyasint,omitempty" level:"4"`
}

// ReasonIn reads a CANCEL, a BYE or a refusal.
func ReasonIn(m sipgo.Message) (r Reason) {
	values := sip.Values(m, "Reason")
	for _, value := range values {
		if more := r.Fields.With("Reason", value); len(more) <= maxReason {
			r.Fields = more
		}
	}
	if res, is := m.(*sipgo.Response); is && res.StatusCode == sipgo.StatusGlobalDecline {
		r.Blocked = strings.EqualFold(strings.TrimSpace(res.Reason), networkBlocked) || strings.Contains(strings.Join(values, ""), analytics)
	}
	return r
}

// reasonToGive returns that of the turn, if the call has ended and the leg's own end did not give it.
func (s Side) reasonToGive() Reason {
	if s.Leg == s.reasonFrom || !s.Call.Status().Ended {
		return Reason{}
	}
	return s.Reason
}

// giveReason adds it to the refusal of a first INVITE.
func (in *Incoming) giveReason(s Side) {
	r := s.reasonToGive()
	if in.Fields += r.Fields; r.Blocked {
		in.Phrase = networkBlocked
	}
}

// farewell returns the content of the leg's CANCEL or BYE. The BYE that follows a crossed CANCEL has the same.
func (l *Leg) farewell() txn.Content { return txn.Content{Fields: l.Farewell} }
