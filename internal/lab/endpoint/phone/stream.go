package phone

import (
	"bytes"
	"net/netip"
	"time"

	"stayline/internal/lab/endpoint/link"
	"stayline/internal/lab/endpoint/ua"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

const (
	// answerTimeout is how long a keep-alive or request may go unanswered before the connection is given up.
	answerTimeout = 10 * time.Second
	// Linphone and twinkle connect again this soon after a reset. Each further failure doubles the wait.
	firstReconnect, lastReconnect = 100 * time.Millisecond, 30 * time.Second
	maxWaiting                    = 16 // Messages that wait for a connection; more are dropped.
	// Other phones, once they have registered on a connection, take this long (RFC 5626 §4.5).
	slowReconnectFrom, slowReconnectTo = 30 * time.Second, 90 * time.Second
)

// stream is a TCP, TLS or WebSocket flow, through all its connections.
type stream struct {
	phone     *Phone
	server    netip.AddrPort
	transport scenario.Transport

	registration *ua.Registration
	reason       trace.Reason
	connection   *link.Connection
	up           bool
	port         uint16
	grantBefore  time.Time // When the registration ran out, as the connection was opened.
	waiting      [][]byte
	backoff      time.Duration
	cancelTimer  func() // Of the wait for an answer or, while down, for the next attempt.
}

func (s *stream) Transport() scenario.Transport { return s.transport }
func (s *stream) Server() netip.AddrPort        { return s.server }
func (s *stream) Up() bool                      { return s.up }

func (s *stream) SentBy() netip.AddrPort {
	site := s.phone.site
	if site.Hidden.IsValid() {
		return netip.AddrPortFrom(site.Hidden.Addr(), s.port)
	}
	return netip.AddrPortFrom(site.Host.Address, s.port)
}

func (s *stream) open(registration *ua.Registration) {
	s.registration, s.reason, s.backoff = registration, trace.Boot, firstReconnect
	s.connect()
}

func (s *stream) connect() {
	p := s.phone
	dialling := link.Dialling{
		From: p.site.Host.Address, To: s.server, RTT: p.Habits.RTT, Opened: s.opened, Receive: s.receive, Broken: s.broken,
	}
	if s.transport != scenario.TCP {
		dialling.TLS, dialling.WebSocket = p.site.TLS(s.server.Addr()), s.transport == scenario.WSS
	}
	s.connection = p.site.Network.Dial(dialling)
}

func (s *stream) opened(local netip.AddrPort) {
	s.up, s.port, s.grantBefore = true, local.Port(), s.registration.Until
	s.registration.Register(s.reason)
	for _, data := range s.waiting {
		s.Send(data, s.server)
	}
	s.waiting = nil
}

func (s *stream) receive(message []byte) {
	s.stopTimer()
	s.reason, s.backoff = trace.Reconnect, firstReconnect
	if message != nil {
		s.phone.Receive(message, s.server, s)
	}
}

func (s *stream) Send(data []byte, _ netip.AddrPort) {
	if !s.up {
		if s.phone.on && len(s.waiting) < maxWaiting {
			s.waiting = append(s.waiting, data)
		}
		return
	}
	s.connection.Send(data)
	if s.cancelTimer == nil && !bytes.HasPrefix(data, []byte("SIP/")) && !bytes.HasPrefix(data, []byte("ACK ")) {
		s.cancelTimer = s.phone.World.Loop.After(answerTimeout, s.broken)
	}
}

func (s *stream) keepAlive() {
	if s.up {
		s.Send(ping, s.server)
	}
}

func (s *stream) stopTimer() {
	if s.cancelTimer != nil {
		s.cancelTimer()
		s.cancelTimer = nil
	}
}

func (s *stream) broken() {
	world := s.phone.World
	wait := world.Between(s.backoff, s.backoff*3/2)
	if s.phone.Quirks.SlowReconnect && s.up && s.registration.Until != s.grantBefore {
		wait = world.Between(slowReconnectFrom, slowReconnectTo)
	}
	s.connection.Close()
	s.registration.Stop()
	s.down()
	s.cancelTimer = world.Loop.After(wait, func() {
		s.cancelTimer = nil
		s.connect()
	})
	s.backoff = min(2*s.backoff, lastReconnect)
}

func (s *stream) close() {
	s.connection.Vanish()
	s.down()
}

func (s *stream) down() {
	s.stopTimer()
	s.up, s.waiting = false, nil
	s.phone.FlowFailed(s)
}
