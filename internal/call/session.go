package call

import (
	"strconv"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const (
	statusIntervalTooSmall = 422
	minSessionSeconds      = 90 // RFC 4028 §4.
)

// sessionTimer is RFC 4028's, for one leg. It runs only if the end asks for it.
type sessionTimer struct {
	Seconds int `cbor:"1,keyasint,omitempty"`
	// Ours says that we refresh the session. Due is then the time for that, and otherwise its expiry.
	Ours bool      `cbor:"2,keyasint,omitempty"`
	Due  time.Time `cbor:"3,keyasint,omitzero"`
	// Unaware says that the end does not support the timer; a proxy asked for it.
	Unaware bool `cbor:"4,keyasint,omitempty"`
	// Minimum is the highest of the end's requests and 422s, which our requests must state (§7.4).
	Minimum int `cbor:"5,keyasint,omitempty"`
	// Lapses is when the side that does not refresh gives the session up (§10).
	Lapses time.Time `cbor:"6,keyasint,omitzero"`
}

func readInterval(m sipgo.Message, name string) (seconds int, params string) {
	digits, params, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(header(m, name), " ", "")), ";")
	n, _ := strconv.ParseUint(digits, 10, 24) // An interval that cannot be read is none.
	return int(n), params
}

func checkSession(req *sipgo.Request) (refusal reply, tooShort bool) {
	seconds, _ := readInterval(req, "Session-Expires")
	return reply{Status: statusIntervalTooSmall, Fields: txn.Fields("").With("Min-SE", strconv.Itoa(minSessionSeconds))},
		seconds > 0 && seconds < minSessionSeconds
}

// requestedSession returns the timer for an end's request (§9).
func requestedSession(req *sipgo.Request) sessionTimer {
	seconds, params := readInterval(req, "Session-Expires")
	minimum, _ := readInterval(req, "Min-SE")
	if seconds == 0 {
		return sessionTimer{Minimum: minimum}
	}
	unaware := !sip.HasOption(req, "Supported", "timer") && !sip.HasOption(req, "Require", "timer")
	return sessionTimer{Seconds: seconds, Ours: unaware || strings.Contains(params, "refresher=uas"), Unaware: unaware, Minimum: minimum}
}

// grantedSession returns the timer of a 2xx to our request. One without an interval turns it off (§7.2).
func grantedSession(res *sipgo.Response) sessionTimer {
	seconds, params := readInterval(res, "Session-Expires")
	if seconds == 0 {
		return sessionTimer{}
	}
	return sessionTimer{Seconds: max(seconds, minSessionSeconds), Ours: !strings.Contains(params, "refresher=uas")}
}

// raise reports whether the response is a 422 whose minimum is news, and takes that.
func (t *sessionTimer) raise(res *sipgo.Response) bool {
	minimum, _ := readInterval(res, "Min-SE")
	raised := res.StatusCode == statusIntervalTooSmall && minimum > t.Minimum
	if raised {
		t.Seconds, t.Minimum = max(t.Seconds, minimum), minimum
	}
	return raised
}

// renew takes the timer of a refresh that has succeeded.
func (t *sessionTimer) renew(next sessionTimer, now time.Time) {
	next.Minimum = max(next.Minimum, t.Minimum)
	*t = next
	t.restart(now)
}

// refused has a refresh tried again before the session lapses, since only a 2xx extends it (§10).
func (t *sessionTimer) refused(now time.Time) {
	switch left := t.Lapses.Sub(now); {
	case !t.Due.IsZero(): // The re-INVITE was no refresh.
	case left > time.Second:
		t.Due = now.Add(left / 2)
	default:
		t.restart(now)
	}
}

func (t *sessionTimer) restart(now time.Time) {
	interval := time.Duration(t.Seconds) * time.Second
	if interval == 0 {
		return
	}
	t.Lapses = now.Add(interval - min(txn.Timeout, interval/3))
	if t.Due = t.Lapses; t.Ours {
		t.Due = now.Add(interval / 2)
	}
}

func (t *sessionTimer) fields(clientRefreshes bool) txn.Fields {
	refresher := "uas"
	if clientRefreshes {
		refresher = "uac"
	}
	if t.Seconds == 0 {
		return ""
	}
	return txn.Fields("").With("Session-Expires", strconv.Itoa(t.Seconds)+";refresher="+refresher)
}

func (t *sessionTimer) requestFields() txn.Fields {
	if t.Minimum > 0 {
		return t.fields(t.Ours).With("Min-SE", strconv.Itoa(t.Minimum))
	}
	return t.fields(t.Ours)
}

func (t *sessionTimer) responseFields() txn.Fields {
	fields := t.fields(!t.Ours).With("Supported", "timer, replaces")
	if t.Seconds > 0 && !t.Unaware {
		fields = fields.With("Require", "timer")
	}
	return fields
}

func (s *step) tickSession(l *leg) {
	switch {
	case !s.expired(&l.Session.Due):
	case l.Session.Ours || l.Life.Audible(s.Now):
		// An end whose audio flows may have sent its refresh to a server that died, so it is asked.
		l.Owed = true
	default:
		s.vanish(l)
	}
}
