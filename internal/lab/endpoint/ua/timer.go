package ua

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"stayline/internal/lab/trace"
)

// sessionSeconds is the shortest interval that RFC 4028 §4 allows.
const sessionSeconds = 90

// sessionTimer is that of an endpoint with the quirk session_timer. It leaves the refreshing to the cluster where it can.
type sessionTimer struct {
	stop func()
	// due is when the cluster should refresh the session; zero if that is not its task.
	due time.Time
}

// lists says whether the message names an extension in Supported or Require.
func (m *Message) lists(extension string) bool {
	for _, header := range slices.Concat(m.GetHeaders("Supported"), m.GetHeaders("Require")) {
		if slices.Contains(strings.Split(strings.ReplaceAll(header.Value(), " ", ""), ","), extension) {
			return true
		}
	}
	return false
}

// sessionExpires returns the interval, 0 for none, and the side that refreshes, if one is named.
func (m *Message) sessionExpires() (seconds int, refresher string) {
	digits, params, _ := strings.Cut(m.Header("Session-Expires"), ";")
	seconds, _ = strconv.Atoi(digits)
	_, refresher, _ = strings.Cut(params, "refresher=")
	return seconds, refresher
}

// askForTimer returns the headers for an INVITE of ours.
func (l *Leg) askForTimer() []string {
	if !l.agent.Quirks.SessionTimer {
		return nil
	}
	return []string{"Supported: timer", fmt.Sprintf("Session-Expires: %d;refresher=uas", sessionSeconds)}
}

// timerGranted takes the 2xx of an INVITE of ours (§7.2).
func (l *Leg) timerGranted(response *Message) {
	if l.agent.Quirks.SessionTimer && l.state != over {
		seconds, refresher := response.sessionExpires()
		l.startTimer(seconds, refresher != "uas")
	}
}

// grantTimer returns the headers for our 2xx to the cluster's INVITE (§9).
func (l *Leg) grantTimer(request *Message) []string {
	if !l.agent.Quirks.SessionTimer {
		return nil
	}
	asked, refresher := request.sessionExpires()
	seconds := max(asked, sessionSeconds)
	if !request.lists("timer") {
		l.startTimer(seconds, true)
		return []string{fmt.Sprintf("Session-Expires: %d;refresher=uas", seconds)}
	}
	if refresher == "" {
		refresher = "uac"
	}
	l.startTimer(seconds, refresher == "uas")
	return []string{"Require: timer", fmt.Sprintf("Session-Expires: %d;refresher=%s", seconds, refresher)}
}

// startTimer refreshes halfway, or hangs up shortly before the interval ends (§10).
func (l *Leg) startTimer(seconds int, ours bool) {
	l.timer.stop()
	l.timer = sessionTimer{stop: nothing}
	loop, interval := l.agent.World.Loop, time.Duration(seconds)*time.Second
	switch {
	case seconds == 0:
	case ours:
		l.timer.stop = loop.After(interval/2, func() { l.Refresh(func(int) {}) })
	default:
		l.timer.due = loop.Now().Add(interval / 2)
		l.timer.stop = loop.After(interval-min(TransactionTimeout, interval/3), func() { l.HangUp(trace.Expired) })
	}
}

// refreshDue says whether the timer explains a re-INVITE of the cluster's.
func (l *Leg) refreshDue() bool {
	const early = time.Second // The cluster's timer began before ours.
	return !l.timer.due.IsZero() && l.agent.World.Loop.Now().Add(early).After(l.timer.due)
}
