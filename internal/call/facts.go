package call

import (
	"strings"
	"time"

	"stayline/internal/call/liveness"
)

// Who ended a call, as its record says it.
const (
	hungUpByCaller = "caller"
	hungUpByCallee = "callee"
	hungUpByServer = "server"
)

// side says which end of the call a leg is. Whoever a caller has been transferred to is a callee.
func (l *leg) side() string {
	if l.ID == callerLeg {
		return hungUpByCaller
	}
	return hungUpByCallee
}

// codec names the one that an answered leg's end sends.
func (l *leg) codec() string {
	accepted := l.accepts()
	if len(accepted) == 0 || !l.Life.Answered() {
		return ""
	}
	name, _, _ := strings.Cut(accepted[0].Format(), "/")
	return plainText(name)
}

// silence adds up the outages of an answered call's audio. One fault may be told of several times.
type silence struct {
	Total time.Duration `cbor:"1,keyasint,omitempty"`
	Until time.Time     `cbor:"2,keyasint,omitzero"`
}

func (s *silence) add(o liveness.Outage, answeredAt *time.Time) {
	if answeredAt == nil {
		return
	}
	if from := latest(o.From, latest(s.Until, *answeredAt)); o.To.After(from) {
		s.Total, s.Until = s.Total+o.To.Sub(from), o.To
	}
}

// within leaves out what came after the call's end, as when an end hung up in the silence.
func (s silence) within(end time.Time) time.Duration {
	return max(0, s.Total-max(0, s.Until.Sub(end)))
}
