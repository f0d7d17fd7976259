package session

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

// Timer is RFC 4028's, for one dialog. It runs only if the end asks for it.
type Timer struct {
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
	// doubted is when a refresh fell due that a lost owner may have made.
	doubted time.Time
}

// Interval reads a header that has a number of seconds and parameters.
func Interval(m sipgo.Message, name string) (seconds int, params string) {
	digits, params, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(sip.Value(m, name), " ", "")), ";")
	if digits == "" { // The usual case, for which ParseUint would make an error.
		return 0, params
	}
	n, _ := strconv.ParseUint(digits, 10, 24) // An interval that cannot be read is none.
	return int(n), params
}

// CheckTimer returns the status and the headers that refuse a request whose interval is too short; 0 if it is not.
func CheckTimer(req *sipgo.Request) (status int, fields txn.Fields) {
	if seconds, _ := Interval(req, "Session-Expires"); seconds == 0 || seconds >= minSessionSeconds {
		return 0, ""
	}
	return statusIntervalTooSmall, fields.With("Min-SE", strconv.Itoa(minSessionSeconds))
}

// RequestedTimer returns the timer for an end's request (§9).
func RequestedTimer(req *sipgo.Request) Timer {
	seconds, params := Interval(req, "Session-Expires")
	minimum, _ := Interval(req, "Min-SE")
	if seconds == 0 {
		return Timer{Minimum: minimum}
	}
	unaware := !sip.HasOption(req, "Supported", "timer") && !sip.HasOption(req, "Require", "timer")
	return Timer{Seconds: seconds, Ours: unaware || strings.Contains(params, "refresher=uas"), Unaware: unaware, Minimum: minimum}
}

// GrantedTimer returns the timer of a 2xx to our request. One without an interval turns it off (§7.2).
func GrantedTimer(res *sipgo.Response) Timer {
	seconds, params := Interval(res, "Session-Expires")
	if seconds == 0 {
		return Timer{}
	}
	return Timer{Seconds: max(seconds, minSessionSeconds), Ours: !strings.Contains(params, "refresher=uas")}
}

// Raise reports whether the response is a 422 whose minimum is news, and takes that.
func (t *Timer) Raise(res *sipgo.Response) bool {
	minimum, _ := Interval(res, "Min-SE")
	raised := res.StatusCode == statusIntervalTooSmall && minimum > t.Minimum
	if raised {
		t.Seconds, t.Minimum = max(t.Seconds, minimum), minimum
	}
	return raised
}

// Renew takes the timer of a refresh that has succeeded.
func (t *Timer) Renew(next Timer, now time.Time) {
	next.Minimum = max(next.Minimum, t.Minimum)
	*t = next
	t.Restart(now)
}

// Doubt puts off a refresh that fell due under a lost owner, for as long as the answer to that owner's may take to come.
func (t *Timer) Doubt(now time.Time) {
	const answerTime = 4 * txn.T1
	if t.Ours && txn.Due(t.Due, now) && t.Lapses.Sub(now) > 2*answerTime {
		t.doubted, t.Due = t.Due, now.Add(answerTime)
	}
}

// Confirm takes a 2xx to a lost owner's re-INVITE.
func (t *Timer) Confirm(res *sipgo.Response) {
	if !t.doubted.IsZero() {
		t.Renew(GrantedTimer(res), t.doubted)
	}
}

// Expired reports whether Due has come. Only a 2xx extends the session (§10), so Due is then set for the next try:
// halfway to when the session lapses or, after that, to the end of its interval.
func (t *Timer) Expired(now time.Time) bool {
	unarmed := t.Ours && t.Due.IsZero() && !t.Lapses.IsZero() // Format 2 may have saved a refresh under way so.
	if !txn.Expired(&t.Due, now) && !unarmed {
		return false
	}
	for _, limit := range [...]time.Time{t.Lapses, t.Lapses.Add(t.margin())} {
		if left := limit.Sub(now); left > time.Second {
			t.Due = now.Add(left / 2)
			return true
		}
	}
	t.Restart(now)
	return true
}

// ExpectsRefresh reports whether the end's own refresh may be due. That is at half the interval (§10), or a little sooner.
func (t *Timer) ExpectsRefresh(now time.Time) bool {
	return t.Seconds > 0 && !t.Ours && t.Lapses.Add(t.margin()).Sub(now) <= t.interval()/2+txn.T2
}

func (t *Timer) interval() time.Duration { return time.Duration(t.Seconds) * time.Second }
func (t *Timer) margin() time.Duration   { return min(txn.Timeout, t.interval()/3) }

// Restart begins the interval anew.
func (t *Timer) Restart(now time.Time) {
	interval := t.interval()
	if interval == 0 {
		return
	}
	t.Lapses = now.Add(interval - t.margin())
	if t.Due = t.Lapses; t.Ours {
		t.Due = now.Add(interval / 2)
	}
}

func (t *Timer) fields(clientRefreshes bool) txn.Fields {
	refresher := "uas"
	if clientRefreshes {
		refresher = "uac"
	}
	if t.Seconds == 0 {
		return ""
	}
	return txn.Fields("").With("Session-Expires", strconv.Itoa(t.Seconds)+";refresher="+refresher)
}

// RequestFields are the headers of our INVITE.
func (t *Timer) RequestFields() txn.Fields {
	if t.Minimum > 0 {
		return t.fields(t.Ours).With("Min-SE", strconv.Itoa(t.Minimum))
	}
	return t.fields(t.Ours)
}

// ResponseFields are the headers of our 200.
func (t *Timer) ResponseFields() txn.Fields {
	fields := t.fields(!t.Ours).With("Supported", "timer, replaces")
	if t.Seconds > 0 && !t.Unaware {
		fields = fields.With("Require", "timer")
	}
	return fields
}
