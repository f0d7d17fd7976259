package lamps

import (
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
	"stayline/internal/sip/registrar"
)

const keptSeats = 1 << 17

// seats knows which device last had each UDP flow. When a phone is switched off, its NAT may give the port to another
// tenant's phone, long before the first one's subscriptions expire.
type seats struct {
	*recent.Map[sip.Flow, *seat]
}

type seat struct {
	registrar.Occupant
	// vacated says that an earlier device has left the flow, whose Via may have been the same.
	vacated bool
}

func (s seats) note(flow sip.Flow, sign registrar.Sign) {
	if flow.Transport.Reliable() {
		return
	}
	present, _ := s.Get(flow)
	if present == nil || !present.Made(sign) {
		present = &seat{vacated: present != nil && present.vacated}
	}
	present.Learn(sign)
	s.Put(flow, present)
}

// of returns "" unless the line is known to have the flow.
func (s seats) of(flow sip.Flow, line Phone) string {
	sign := registrar.Sign{Tenant: line.Tenant, Extension: line.Extension}
	if present, _ := s.Get(flow); present != nil && present.Has(sign) {
		return present.Complete(sign).SentBy
	}
	return ""
}

// lost reports whether a subscription's flow now leads to somebody else.
func (s seats) lost(t *terms) bool {
	present, _ := s.Get(t.Flow)
	line := t.subscriber()
	sign := registrar.Sign{Tenant: line.Tenant, Extension: line.Extension, SentBy: t.SentBy}
	return present != nil && !present.Has(sign) && (present.vacated || !present.Made(sign))
}
