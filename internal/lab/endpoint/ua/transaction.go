package ua

import (
	"fmt"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"

	"stayline/internal/lab/scenario"
)

// RFC 3261 §17.
const (
	t1 = 500 * time.Millisecond
	t2 = 4 * time.Second
	// TransactionTimeout is timers B, D, F, H and J.
	TransactionTimeout = 64 * t1

	maxChallenges = 3 // The first, and stale nonces.
)

// repeat calls send after T1 and then at doubling intervals of at most ceiling, until stopped or timed out.
func (w *World) repeat(ceiling time.Duration, send func()) (stop func()) {
	var cancel func()
	var wait func(interval, elapsed time.Duration)
	wait = func(interval, elapsed time.Duration) {
		cancel = w.Loop.After(interval, func() {
			send()
			if next := min(2*interval, ceiling); elapsed+next < TransactionTimeout {
				wait(next, elapsed+next)
			}
		})
	}
	wait(t1, t1)
	return func() { cancel() }
}

// reply is a response, or a failure that stands for one: then Message is nil and status is 0 for a timeout.
type reply struct {
	*Message
	status int
}

// client is a request of ours, through its challenges, until its final response.
type client struct {
	agent   *Agent
	request *outgoing
	replied func(reply)

	challenges    int
	proceeding    bool
	finished      bool
	stopRepeating func()
	stopTimeout   func()
	// acknowledge repeats the ACK of a final response. For a 2xx the dialog sets it.
	acknowledge func()
}

// send starts a transaction. replied gets provisional responses and then exactly one final one, with its transaction.
func (a *Agent) send(request *outgoing, replied func(*client, reply)) {
	a.start(request, 0, replied)
}

func (a *Agent) start(request *outgoing, challenges int, replied func(*client, reply)) {
	if request.method != "CANCEL" {
		a.stamp(request)
	}
	c := &client{agent: a, request: request, challenges: challenges, stopRepeating: nothing, acknowledge: nothing}
	c.replied = func(r reply) {
		if next := c.answerChallenge(r); next != nil {
			a.start(next, challenges+1, replied)
		} else {
			replied(c, r)
		}
	}
	put(&a.clients, c.key(), c)
	data := request.bytes()
	if request.method == "INVITE" {
		data = a.enlarge(data)
	}
	send := func() { request.flow.Send(data, request.next) }
	send()
	if request.flow.Transport() == scenario.UDP {
		ceiling := t2
		if request.method == "INVITE" {
			ceiling = TransactionTimeout
		}
		c.stopRepeating = a.World.repeat(ceiling, send)
	}
	c.stopTimeout = a.World.Loop.After(TransactionTimeout, func() { c.fail(0) })
}

// stamp gives a request a new branch.
func (a *Agent) stamp(request *outgoing) {
	request.branch = sip.RFC3261BranchMagicCookie + a.World.token()
	request.via = fmt.Sprintf("SIP/2.0/%s %s;rport;branch=%s",
		strings.ToUpper(string(request.flow.Transport())), request.flow.SentBy(), request.branch)
}

func (c *client) key() string { return c.request.branch + c.request.method }

func (c *client) receive(m *Message) {
	invite := c.request.method == "INVITE"
	switch {
	case c.finished && m.Status >= sip.StatusOK:
		c.acknowledge()
		return
	case c.finished:
		return
	case m.Status < sip.StatusOK:
		if invite && !c.proceeding {
			c.stopRepeating()
			// A call may ring for ever, but real phones give up on a re-INVITE after 32 s all the same.
			if !strings.Contains(c.request.to, ";tag=") {
				c.stopTimeout()
			}
		}
		c.proceeding = true
	case invite:
		c.finish()
		c.agent.World.Loop.After(TransactionTimeout, c.forget)
		if m.Status >= 300 {
			ack := c.request.companion("ACK", m.To().Value()).bytes()
			c.acknowledge = func() { c.request.flow.Send(ack, c.request.next) }
			c.acknowledge()
		}
	default:
		c.finish()
		c.forget()
	}
	c.replied(reply{m, m.Status})
}

func (c *client) finish() {
	c.finished = true
	c.stopRepeating()
	c.stopTimeout()
}

func (c *client) forget() { delete(c.agent.clients, c.key()) }

func (c *client) fail(status int) {
	if !c.finished {
		c.finish()
		c.forget()
		c.replied(reply{status: status})
	}
}

// answerChallenge returns the request again with credentials, or nil if the reply is final (RFC 3261 §22).
func (c *client) answerChallenge(r reply) *outgoing {
	asked, given := "WWW-Authenticate", "Authorization"
	if r.status == sip.StatusProxyAuthRequired {
		asked, given = "Proxy-Authenticate", "Proxy-Authorization"
	} else if r.status != sip.StatusUnauthorized {
		return nil
	}
	if c.challenges == maxChallenges || c.request.method == "CANCEL" {
		return nil
	}
	for _, header := range r.GetHeaders(asked) {
		challenge, err := digest.ParseChallenge(header.Value())
		if err != nil || c.challenges > 0 && !challenge.Stale {
			continue
		}
		credentials, err := digest.Digest(challenge, digest.Options{
			Method: c.request.method, URI: c.request.uri, Count: 1, Username: c.agent.User, Password: c.agent.Password,
		})
		if err != nil {
			continue
		}
		next := *c.request
		next.sequence, next.credentials = next.nextSequence(), given+": "+credentials.String()
		return &next
	}
	return nil
}

// server is a request of the cluster's.
type server struct {
	agent         *Agent
	request       *Message
	tag           string
	status        int
	response      []byte
	stopRepeating func()
}

// serve starts a transaction, or repeats the last response of a known one.
func (a *Agent) serve(m *Message) (s *server, repeated bool) {
	key := m.Branch + m.Method
	if s := a.servers[key]; s != nil && s.request.Sequence == m.Sequence {
		s.request.Peer, s.request.Flow = m.Peer, m.Flow
		s.send()
		return s, true
	}
	s = &server{agent: a, request: m, tag: a.World.token(), stopRepeating: nothing}
	put(&a.servers, key, s)
	return s, false
}

func (s *server) send() {
	if s.response != nil {
		s.agent.usable(s.request.Flow).Send(s.response, s.request.Peer)
	}
}

func (s *server) respond(status int, sdp string, headers ...string) {
	s.status, s.response = status, Response(s.request, status, s.tag, sdp, headers...)
	if status == sip.StatusOK && s.request.Method == "INVITE" {
		s.response = s.agent.enlarge(s.response)
	}
	s.send()
	if status < sip.StatusOK {
		return
	}
	s.stopRepeating() // A reliable provisional response.
	world := s.agent.World
	// An INVITE's 2xx is repeated on any transport (§13.3.1.4), its failures only on UDP (§17.2.1).
	if s.request.Method == "INVITE" && (status < 300 || s.request.Flow.Transport() == scenario.UDP) {
		s.stopRepeating = world.repeat(t2, s.send)
	}
	world.Loop.After(TransactionTimeout, func() { delete(s.agent.servers, s.request.Branch+s.request.Method) })
}
