package transport

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/sip/connection"
)

// claimLimit is how long a peer may keep a call from being claimed. It allows TCP three tries, and a call with
// SRTP cannot send for much longer without an owner (journal/bugs/old-request-reaches-an-end-late.md).
const claimLimit = 4 * time.Second

// Undelivered calls done with those of the calls that have messages, queued or inherited, which a peer at the
// address has not acknowledged. Such a message can be withdrawn only with its connection. If the questions are urgent, that is reset
// once it has been asked about for claimLimit, in which the delay was the peer's or the address could not be drawn.
// Undelivered waits for the last holder's marks. It never calls done for an address that
// is not held, or is leaving. Several callers may get one map, which they must not change.
func (t *Transport) Undelivered(ip netip.Addr, of []ident.CallID, urgent bool, done func(calls map[ident.CallID]bool)) {
	s := t.site(ip)
	if s == nil {
		return
	}
	if s.claims.add(question{of, urgent, done}) {
		t.group.Go(s.answerClaims)
	}
}

// answerClaims goes through the connections once for all the questions that came during the last round. After a site's
// loss each survivor asks about each lost server, and asks again while it has no answer (journal/where-the-time-goes.md).
func (s *site) answerClaims() {
	if !finished(s.ctx, s.arrivals.decided) {
		return
	}
	for questions := s.claims.take(); len(questions) > 0; questions = s.claims.take() {
		calls, urgent := map[ident.CallID]bool{}, map[ident.CallID]bool{}
		for _, q := range questions {
			for _, call := range q.of {
				calls[call], urgent[call] = false, urgent[call] || q.urgent
			}
		}
		s.findUndelivered(calls, urgent)
		s.mu.Lock()
		stays := !s.leaving && s.ctx.Err() == nil
		s.mu.Unlock()
		for _, q := range questions {
			if stays {
				q.done(calls)
			}
		}
	}
}

// findUndelivered sets each of the calls to true of which a connection holds a message.
func (s *site) findUndelivered(calls, urgent map[ident.CallID]bool) {
	for _, c := range s.claims.debtors() {
		for _, call := range c.undelivered() {
			if _, asked := calls[call]; !asked {
				continue
			}
			stuck := s.stranded() || s.reaches() && c.isOpen() && !ask(c, (*connection.Machine).AwaitsBackup)
			if calls[call] = true; stuck && urgent[call] && s.claims.waited(call, time.Now()) >= claimLimit {
				s.t.cfg.Log.Info("resetting a connection that holds a lost owner's message", "remote", c.flow.Remote, "call", call)
				c.end(connection.Abandoned)
			}
		}
	}
}

func (c *stream) undelivered() []ident.CallID {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteAcknowledged()
	calls := c.state.Undelivered()
	c.setMayOwe(len(calls) > 0)
	return calls
}

// setMayOwe is called with the lock held, and with true whenever the stream may have been given a call's message.
func (c *stream) setMayOwe(may bool) {
	if may = may && c.state.Phase() != connection.Closed; may == c.mayOwe {
		return
	}
	claims := &c.site.claims
	claims.mu.Lock()
	defer claims.mu.Unlock()
	if c.mayOwe = may; may {
		claims.mayOwe[c] = struct{}{}
	} else {
		delete(claims.mayOwe, c)
	}
}

// claims are the calls that wait for a site's connections.
type claims struct {
	mu        sync.Mutex
	asked     map[ident.CallID]span
	questions []question
	answering bool
	// mayOwe has the streams that may hold a call's message. Only the first search of a takeover need look at many.
	mayOwe map[*stream]struct{}
}

func (c *claims) debtors() []*stream {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(make([]*stream, 0, len(c.mayOwe)), maps.Keys(c.mayOwe))
}

type question struct {
	of     []ident.CallID
	urgent bool
	done   func(calls map[ident.CallID]bool)
}

// add reports whether the caller must begin to answer.
func (c *claims) add(q question) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.questions, first, c.answering = append(c.questions, q), !c.answering, true
	return first
}

// take returns the questions that wait. If there are none, the caller answers no more.
func (c *claims) take() (questions []question) {
	c.mu.Lock()
	defer c.mu.Unlock()
	questions, c.questions, c.answering = c.questions, nil, len(c.questions) > 0
	return questions
}

// waited notes a question about a call, and returns for how long they have kept coming.
func (c *claims) waited(call ident.CallID, now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.asked, func(_ ident.CallID, asked span) bool { return now.Sub(asked.last) > connection.WatchEvery })
	asked, known := c.asked[call]
	if asked.last = now; !known {
		asked.first = now
	}
	c.asked[call] = asked
	return now.Sub(asked.first)
}

type span struct{ first, last time.Time }
