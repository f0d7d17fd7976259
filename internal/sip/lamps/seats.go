package lamps

import (
	"stayline/internal/sip"
	"stayline/internal/sip/recent"
)

const keptSeats = 1 << 17

// seats knows which device last had each UDP flow through a NAT, by its registrar.SentBy. When a phone is switched off,
// the NAT may give its port to another tenant's phone, long before the first one's subscriptions expire.
type seats struct{ *recent.Map[sip.Flow, *seat] }

type seat struct {
	sentBy string
	lines  map[Phone]bool // Those that have registered or subscribed with it.
}

func (s seats) note(flow sip.Flow, sentBy string, line Phone) {
	if sentBy == "" {
		return
	}
	present, _ := s.Get(flow)
	if present == nil || present.sentBy != sentBy {
		present = &seat{sentBy, map[Phone]bool{}}
	}
	present.lines[line] = true
	s.Put(flow, present)
}

// of returns "" unless the line is known to have the flow.
func (s seats) of(flow sip.Flow, line Phone) string {
	if present, _ := s.Get(flow); present != nil && present.lines[line] {
		return present.sentBy
	}
	return ""
}

// lost reports whether a subscription's flow now leads to somebody else.
func (s seats) lost(t *terms) bool {
	present, _ := s.Get(t.Flow)
	return present != nil && t.SentBy != "" && t.SentBy != present.sentBy && !present.lines[t.subscriber()]
}
