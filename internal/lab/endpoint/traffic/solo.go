package traffic

import (
	"time"

	"stayline/internal/lab/cue"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/trace"
)

// keyTime is from one key to the next.
const keyTime = 260 * time.Millisecond

// solo is a stretch of a call in which one party is alone with the cluster.
type solo interface {
	// changed follows each change of an end's session.
	changed(e *end)
	// excuses reports whether an end's going loses no call.
	excuses(e *end) bool
	// hangUp ends the call, now or soon.
	hangUp()
}

// listener is an end that the cluster itself is to talk to.
type listener struct {
	*end
	started, stopped bool
}

// start counts silence, and passes cues to heard, once the end's session lets the cluster's audio reach it.
func (l *listener) start(grace time.Duration, heard func(cue.Cue)) {
	if l.started || !l.Confirmed() || !l.TwoWay() {
		return
	}
	l.started = true
	t := l.call.traffic
	unlessStopped := func(f func()) func() {
		return func() {
			if !l.stopped && !l.Over() {
				f()
			}
		}
	}
	t.after(grace+l.rtt+2*audio.PacketTime, unlessStopped(func() {
		l.Stream.ListenToCluster(l.patience,
			func() { t.World.Loop.Post(unlessStopped(func() { l.HangUp(trace.Patience) })) },
			func(c cue.Cue) { t.World.Loop.Post(unlessStopped(func() { heard(c) })) })
	}))
}

func (l *listener) stop() {
	if !l.stopped && !l.Over() {
		l.Stream.StopListening()
	}
	l.stopped = true
}

// press types keys at a person's pace.
func (e *end) press(keys string, done func()) {
	switch {
	case e.Over():
	case keys == "":
		done()
	default:
		e.Stream.PressKey(keys[0])
		e.call.traffic.after(keyTime, func() { e.press(keys[1:], done) })
	}
}

// answeredByCluster begins the solo of a call to a menu, a room or a mailbox.
func (c *call) answeredByCluster() {
	t := c.traffic
	switch {
	case !c.until.IsZero():
		c.length = time.Until(c.until)
	case c.plan != trace.Answer: // The caller gives up as soon as it would have on a phone that rings.
		c.length, c.plan = c.ringFor, trace.Answer
	}
	switch c.Kind {
	case trace.Menu:
		c.solo = newVisit(c)
	case trace.Conference:
		c.solo = c.joinRoom()
	case trace.Supervision:
	default:
		c.solo = &message{listener: listener{end: c.pair[0]}}
	}
	if t.settling {
		c.length = 0
	}
	t.after(c.length, c.hangUp)
}
