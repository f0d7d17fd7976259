package session

import (
	"math/rand/v2"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/sip"
	"stayline/internal/sip/txn"
)

const maxRetryAfter = 10 * time.Second

// Schedule says whether the end is to get a re-INVITE, and when it may.
type Schedule struct {
	// Wanted says that it must get one even if nothing changes. None is sent before NotBefore.
	Wanted    bool      `cbor:"1,keyasint,omitempty"`
	NotBefore time.Time `cbor:"2,keyasint,omitzero"`
	// NeedsTurn says that from NotBefore on it has still to take its turn among its carrier's re-INVITEs.
	NeedsTurn bool `cbor:"3,keyasint,omitempty"`
	// Refusals counts those in a row.
	Refusals int `cbor:"4,keyasint,omitempty"`
	// Turn is the carrier's turn that the next one has taken, or about when that will come.
	Turn time.Time `cbor:"5,keyasint,omitzero"`
}

// Hurry wants a re-INVITE that cannot wait for its carrier's turn. It still keeps to a wait that the end asked for.
func (s *Schedule) Hurry() {
	if s.Wanted, s.NeedsTurn = true, false; s.NotBefore.Equal(s.Turn) {
		s.NotBefore = time.Time{}
	}
	s.Turn = time.Time{}
}

// Waiting reports whether no re-INVITE may be sent yet.
func (s *Schedule) Waiting() bool { return !s.NotBefore.IsZero() }

// InLine reports whether the wait is for a carrier's turn.
func (s *Schedule) InLine() bool { return s.Waiting() && s.NotBefore.Equal(s.Turn) }

// Tick ends a wait that is over. turn takes one of the carrier's turns and returns now, or else about when there will be one.
// Tick reports whether it has put the re-INVITE off until then.
func (s *Schedule) Tick(now time.Time, turn func() time.Time) (putOff bool) {
	inLine, over := s.InLine(), txn.Expired(&s.NotBefore, now)
	if !s.NeedsTurn || !inLine && !over {
		return false
	}
	at := turn()
	if !at.After(now) {
		s.NeedsTurn, s.NotBefore, s.Turn = false, time.Time{}, now
	} else if over {
		s.NotBefore, s.Turn = at, at
	}
	return over && s.NeedsTurn
}

// GlareWait is the wait after a 491 (RFC 3261 §14.1), which is longer for the side that made the Call-ID. It is short
// for an urgent re-INVITE, without which the end has no audio or is about to lose its address.
func (s *Schedule) GlareWait(ownCallID, urgent bool, random *rand.Rand) time.Duration {
	const unit = 10 * time.Millisecond
	switch {
	case urgent:
		return unit * time.Duration(10*min(s.Refusals, 10)+random.IntN(20))
	case ownCallID:
		return unit * time.Duration(210+random.IntN(190))
	}
	return unit * time.Duration(1+random.IntN(200))
}

// Backoff is the wait after a request that did not find the end. It doubles, unless the re-INVITE is urgent.
func (s *Schedule) Backoff(urgent bool) time.Duration {
	if urgent {
		return time.Second
	}
	return time.Second << min(max(s.Refusals-1, 0), 3)
}

// RetryWait is the wait after a passing refusal. It has a random part, so that the calls which a carrier refused
// together do not return together.
func RetryWait(res *sipgo.Response, random *rand.Rand) time.Duration {
	wait := time.Second
	if asked, found := sip.RetryAfter(res); found {
		wait = min(asked, maxRetryAfter)
	}
	return wait + time.Duration(1+random.IntN(500))*time.Millisecond
}
