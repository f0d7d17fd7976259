// Package agent is a SIP phone or carrier that writes all it sends and receives to a log. It judges nothing.
package agent

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/icholy/digest"

	"stayline/audit/history"
	"stayline/audit/message"
)

// Timers of RFC 3261 §17.
const (
	t1      = 500 * time.Millisecond
	t2      = 4 * time.Second
	timeout = 64 * t1
)

// Config describes a party.
type Config struct {
	Name                   string // in the log
	User, Domain, Password string
	Carrier                bool
	Local                  netip.Addr
	// Servers are the cluster's addresses; the party sends nowhere else. It uses the first, and the next if Fixed and that is silent.
	Servers []netip.AddrPort
	Fixed   bool
	// NAT makes the party name an address that does not exist, and admit SIP only from its server.
	NAT bool
	// TwoFlows makes it register with both of its first two Servers (RFC 5626), and use no other.
	TwoFlows bool
	TCP      bool
	TLS      *tls.Config // over TCP, unless nil
	// Browser makes it use WebSocket over TLS, and WebRTC for its audio.
	Browser bool
	// Keypad makes it offer RFC 4733, and listen for tones.
	Keypad bool
	// Halting makes it send the end of each write on a connection late.
	Halting  bool
	Suite    string // the SRTP suite that it prefers; "" for plain audio
	Replaces bool
	// CallsBack makes it carry out a REFER.
	CallsBack bool
	// Surging makes it a party of a surge, which is always busy and logs no messages.
	Surging bool
	Log     *history.Log
}

// Agent is one party.
type Agent struct {
	Config
	ctx  context.Context
	conn *net.UDPConn
	// stream is the last connection of a party on TCP, and else nil.
	stream      atomic.Pointer[stream]
	reconnected chan struct{}

	mu       sync.Mutex // also guards the agent's legs
	server   netip.AddrPort
	waiting  map[string]chan *message.Message // by transaction
	replies  map[string]*message.Message      // the last response of each transaction
	legs     map[string]*Leg                  // by Call-ID
	expected map[string]*expectation
	lamps    map[string]bool // the Call-IDs of its subscriptions
	bindings [2]binding      // by flow
}

// New opens the party's socket, until ctx ends.
func New(ctx context.Context, config Config) (*Agent, error) {
	conn, err := listen(config.Local)
	if err != nil {
		return nil, err
	}
	a := &Agent{
		Config: config, ctx: ctx, conn: conn, server: config.Servers[0],
		waiting: map[string]chan *message.Message{}, replies: map[string]*message.Message{},
		legs: map[string]*Leg{}, expected: map[string]*expectation{}, lamps: map[string]bool{},
		bindings: [2]binding{{callID: rand.Text()}, {callID: rand.Text()}}, reconnected: make(chan struct{}, 1),
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if !a.TCP {
		go a.read()
	}
	return a, nil
}

func listen(address netip.Addr) (*net.UDPConn, error) {
	return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
}

// Address is where the party listens.
func (a *Agent) Address() netip.AddrPort { return a.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

// advertised is the address that the party gives for a socket of its own.
func (a *Agent) advertised(conn *net.UDPConn) netip.AddrPort {
	address := conn.LocalAddr().(*net.UDPAddr).AddrPort()
	if a.NAT {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, address.Addr().As4()[3]}), address.Port())
	}
	return address
}

func (a *Agent) transport() string {
	switch {
	case a.Browser:
		return "WSS"
	case a.TLS != nil:
		return "TLS"
	case a.TCP:
		return "TCP"
	}
	return "UDP"
}

func (a *Agent) encrypts() bool { return a.Suite != "" || a.Browser }

func (a *Agent) contact() string {
	outbound := ""
	if a.TwoFlows {
		outbound = ";ob"
	}
	return fmt.Sprintf("<sip:%s@%s;transport=%s%s>", a.User, a.advertised(a.conn), strings.Replace(a.transport(), "WSS", "ws", 1), outbound)
}

// introduce adds what the party says of itself to a request or a response.
func (a *Agent) introduce(m *message.Message) *message.Message {
	if a.Replaces {
		m.Set("Supported", "replaces")
	}
	if a.CallsBack {
		m.Set("Allow", "INVITE, ACK, CANCEL, BYE, OPTIONS, NOTIFY, REFER")
	}
	return m.Set("Contact", a.contact())
}

func (a *Agent) via() string {
	return fmt.Sprintf("SIP/2.0/%s %s;rport;branch=z9hG4bK%s", a.transport(), a.advertised(a.conn), rand.Text())
}

func (a *Agent) isServer(address netip.AddrPort) bool {
	return slices.ContainsFunc(a.Servers, func(s netip.AddrPort) bool { return s.Addr() == address.Addr() })
}

func (a *Agent) currentServer() netip.AddrPort {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.server
}

func (a *Agent) logMessage(text string, remote netip.AddrPort, sent bool) {
	if !a.Surging {
		a.Log.Add(history.History{Packets: []history.Packet{{At: history.Now(), Party: a.Name, Sent: sent, Remote: remote.String(), Text: text}}})
	}
}

func (a *Agent) send(m *message.Message, to netip.AddrPort) {
	text := m.String()
	a.logMessage(text, to, true)
	// A failure is a lost packet.
	if stream := a.stream.Load(); stream != nil {
		_, _ = stream.Write([]byte(text))
	} else if !a.TCP && a.isServer(to) {
		_, _ = a.conn.WriteToUDPAddrPort([]byte(text), to)
	}
}

// reply answers a request, and remembers the answer for its retransmissions. The caller holds mu.
func (a *Agent) reply(response *message.Message, to netip.AddrPort) {
	a.replies[response.Transaction()] = response
	a.send(response, to)
}

func (a *Agent) read() {
	buffer := make([]byte, 8192)
	for {
		n, from, err := a.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if a.isServer(from) && (!a.NAT || from == a.currentServer() || a.TwoFlows && slices.Contains(a.Servers[:2], from)) {
			a.deliver(string(buffer[:n]), from)
		}
	}
}

func (a *Agent) deliver(text string, from netip.AddrPort) {
	a.logMessage(text, from, false)
	if m, err := message.Parse(text); err == nil {
		a.mu.Lock()
		a.receive(m, from)
		a.mu.Unlock()
	}
}

func (a *Agent) receive(m *message.Message, from netip.AddrPort) {
	leg := a.legs[m.Get("Call-ID")]
	switch {
	case m.Status != 0:
		if leg != nil {
			leg.response(m, from)
		} else if a.Surging {
			a.acknowledge(m, from)
		}
		select {
		case a.waiting[m.Transaction()] <- m:
		default: // nobody waits any more
		}
	case a.replies[m.Transaction()] != nil:
		a.send(a.replies[m.Transaction()], from)
	case leg != nil:
		leg.request(m, from)
	case m.Method == "ACK":
	case a.lamps[m.Get("Call-ID")]:
		a.reply(m.Reply(200), from)
	case m.Method == "CANCEL" || message.Param(m.Get("To"), "tag") != "":
		a.send(m.Reply(481), from)
	case m.Method == "INVITE" && a.Surging:
		a.send(m.Reply(486).Set("To", m.Get("To")+";tag=b"), from)
	case m.Method == "INVITE" && m.Get("Replaces") != "":
		a.replace(m, from)
	case m.Method == "INVITE" && m.Get("Require") != "": // RFC 3261 §8.2.2.3
		a.reply(m.Reply(420).Set("To", m.Get("To")+";tag=r").Set("Unsupported", m.Get("Require")), from)
	case m.Method == "INVITE":
		a.ring(m, from)
	case m.Method == "REGISTER":
		a.acceptRegistration(m, from)
	default:
		a.send(m.Reply(200), from)
	}
}

// transact sends a request until it has a final response, which has the status 0 if none came within patience.
func (a *Agent) transact(request *message.Message, to netip.AddrPort, patience time.Duration) *message.Message {
	responses := make(chan *message.Message, 16)
	a.mu.Lock()
	a.waiting[request.Transaction()] = responses
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.waiting, request.Transaction())
	}()
	again, deadline := time.After(0), time.After(patience)
	var sentOn *stream
	for wait := t1; ; {
		select {
		case <-again:
			// Over TCP a request is repeated only on a new connection.
			if stream := a.stream.Load(); !a.TCP || stream != sentOn {
				sentOn = stream
				a.send(request, to)
			}
			again = time.After(wait)
			if wait *= 2; a.TCP {
				wait = t1
			} else if request.Method != "INVITE" {
				wait = min(wait, t2)
			}
		case response := <-responses:
			if response.Status >= 200 {
				return response
			}
			if request.Method == "INVITE" {
				again, deadline = nil, time.After(2*timeout)
			}
		case <-deadline:
			return &message.Message{}
		case <-a.ctx.Done():
			return &message.Message{}
		}
	}
}

// authenticate runs the request that build makes, and again for each challenge that a password can meet.
func (a *Agent) authenticate(build func() *message.Message, to netip.AddrPort, patience time.Duration) *message.Message {
	request := build()
	for tries := 0; ; tries++ {
		response := a.transact(request, to, patience)
		challenge, err := digest.ParseChallenge(response.Get("WWW-Authenticate") + response.Get("Proxy-Authenticate"))
		if err != nil || tries > 0 && !challenge.Stale || tries > 3 {
			return response
		}
		request = build()
		credentials, err := digest.Digest(challenge, digest.Options{Method: request.Method, URI: request.URI, Username: a.User, Password: a.Password})
		if err != nil {
			return response
		}
		request.Set(map[int]string{401: "Authorization", 407: "Proxy-Authorization"}[response.Status], credentials.String())
	}
}

// Sleep waits, and reports whether ctx outlasted the wait.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
