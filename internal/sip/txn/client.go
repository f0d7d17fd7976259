// Package txn holds RFC 3261's transactions as plain data. Timers are deadlines that the user polls, so a
// transaction can be stored and resumed by another server.
package txn

import (
	"slices"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
)

// The timer values of RFC 3261 §17.1.1.1.
const (
	T1      = 500 * time.Millisecond
	T2      = 4 * time.Second
	Timeout = 64 * T1 // Timers B, F and H.
)

// Action is what a timer asks for.
type Action uint8

// The actions.
const (
	Wait Action = iota
	Resend
	TimedOut
)

// Timer paces the copies of one message and says when to give up. The zero Timer never fires.
type Timer struct {
	Next     time.Time     `cbor:"1,keyasint,omitzero"`
	Interval time.Duration `cbor:"2,keyasint,omitempty"`
	Expires  time.Time     `cbor:"3,keyasint,omitzero"`
}

func startTimer(now time.Time, repeat bool) Timer {
	if !repeat {
		return Timer{Expires: now.Add(Timeout)}
	}
	return Timer{Next: now.Add(T1), Interval: T1, Expires: now.Add(Timeout)}
}

// Deadline is when the timer next fires; zero for never.
func (t Timer) Deadline() time.Time { return Earliest(t.Next, t.Expires) }

func (t *Timer) tick(now time.Time, ceiling time.Duration) Action {
	switch {
	case Due(t.Expires, now):
		*t = Timer{}
		return TimedOut
	case Due(t.Next, now):
		t.Interval = min(2*t.Interval, ceiling)
		t.Next = now.Add(t.Interval)
		return Resend
	}
	return Wait
}

// Due reports whether a deadline is set and has come.
func Due(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// Earliest returns the first of the deadlines that are set, or zero.
func Earliest(deadlines ...time.Time) time.Time {
	var first time.Time
	for _, deadline := range deadlines {
		if !deadline.IsZero() && (first.IsZero() || deadline.Before(first)) {
			first = deadline
		}
	}
	return first
}

// Latest returns the last of the times.
func Latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// Client is a request that waits for its final response (§17.1). Its user keeps the message, or writes it
// again for each copy, and drops the Client when the final response comes.
type Client struct {
	Method sipgo.RequestMethod `cbor:"1,keyasint"`
	Seq    uint32              `cbor:"2,keyasint"`
	// Proceeding is set once a provisional response has come.
	Proceeding bool `cbor:"3,keyasint,omitempty"`
	Timer      `cbor:"4,keyasint,omitzero"`
}

// Start begins the transaction of a request that is being sent now.
func Start(now time.Time, method sipgo.RequestMethod, seq uint32, transport sip.Transport) Client {
	return Client{Method: method, Seq: seq, Timer: startTimer(now, transport == sip.UDP)}
}

// Insist repeats the request even over a reliable transport, though less eagerly than over UDP. It is for a
// request that reaches its connection through another server, which may die with it.
func (c *Client) Insist(now time.Time, transport sip.Transport) {
	if c.Interval = T1; transport.Reliable() {
		c.Interval = 2 * T1
	}
	c.Next = now.Add(c.Interval)
}

// Matches reports whether a response, already known to have the request's Call-ID and From tag, answers it.
func (c *Client) Matches(res *sipgo.Response) bool {
	return res.CSeq().SeqNo == c.Seq && res.CSeq().MethodName == c.Method
}

// Provisional takes a 1xx. An INVITE is then no longer repeated and has no time limit but the one that its
// user sets (§17.1.1.2); other requests slow down to T2 (§17.1.2.2).
func (c *Client) Provisional() {
	switch {
	case c.Proceeding:
	case c.Method == sipgo.INVITE:
		c.Timer = Timer{}
	default:
		c.Interval = T2
	}
	c.Proceeding = true
}

// Tick says what is due.
func (c *Client) Tick(now time.Time) Action {
	if c.Method == sipgo.INVITE {
		return c.tick(now, Timeout)
	}
	return c.tick(now, T2)
}
