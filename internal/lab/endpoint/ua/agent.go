// Package ua is the user agent that simulated phones and carriers share: RFC 3261's transactions, dialogs and
// registration, with its timers and a scenario's quirks. All of it runs on one loop.
package ua

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"stayline/internal/base/loop"
	"stayline/internal/lab/endpoint/audio"
	"stayline/internal/lab/scenario"
	"stayline/internal/lab/trace"
)

// MaxShares bounds the number of shares, whose index is the top byte of every id.
const MaxShares = 256

// World is what the agents of one share have in common.
type World struct {
	Loop   loop.Loop
	Random *rand.Rand
	Audio  *audio.Engine
	Log    func(trace.Event)
	Share  int
	Seed   uint64
	// Provisioned are the addresses from which strict_source endpoints take SIP.
	Provisioned map[netip.Addr]bool
	// Virtual makes a run repeatable: times come from Loop, and tags and branches from Random.
	Virtual bool

	ids      uint32
	farewell int
}

// NextID returns an id that no other share uses, and never 0.
func (w *World) NextID() uint32 {
	w.ids++
	return uint32(w.Share)<<24 | w.ids
}

// Now is the time for events.
func (w *World) Now() trace.Time {
	if w.Virtual {
		return trace.At(w.Loop.Now())
	}
	return trace.At(time.Now()) // The clock of the kernel's timestamps.
}

// Between draws a duration.
func (w *World) Between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Float64()*float64(high-low))
}

// Leaving says whether any BYE still waits for its answer.
func (w *World) Leaving() bool { return w.farewell > 0 }

// token returns a tag, branch or Call-ID. A second real run against one cluster must repeat none.
func (w *World) token() string {
	random := rand.Uint64
	if w.Virtual {
		random = w.Random.Uint64
	}
	return fmt.Sprintf("%02x%s", w.Share, strconv.FormatUint(random(), 36))
}

// ShareOf returns the share whose transaction or dialog a message belongs to, if it names one.
func ShareOf(m *Message) (int, bool) {
	token := m.ToTag
	if m.Status == 0 && token == "" {
		_, token, _ = m.Replaced()
	} else if m.Status != 0 {
		token = strings.TrimPrefix(m.Branch, sip.RFC3261BranchMagicCookie)
	}
	share, err := strconv.ParseUint(token[:min(2, len(token))], 16, 8)
	return int(share), err == nil
}

// Flow is one way from an agent to the cluster.
type Flow interface {
	// Send sends a message. A connection ignores to.
	Send(data []byte, to netip.AddrPort)
	Transport() scenario.Transport
	// SentBy is the address that the agent believes it has.
	SentBy() netip.AddrPort
	// Server is the agent's outbound proxy.
	Server() netip.AddrPort
	// Up is false while a connection is being made.
	Up() bool
}

// Agent is a phone, or one share's part of a carrier. Its exported fields are set before it is used.
type Agent struct {
	World                  *World
	Party                  trace.Party
	Quirks                 scenario.Quirks
	Habits                 audio.Habits
	User, Domain, Password string
	Flows                  []Flow
	// AudioHost gives the address for a new stream. Behind NAT, SDP names Hidden in its place.
	AudioHost func() *audio.Host
	Hidden    netip.Addr
	// Incoming gets each new INVITE's leg, and must Accept or Reject it at once.
	Incoming func(*Leg)
	// Challenger, if set, challenges each request that can be.
	Challenger *Challenger
	// Rebind, if set, has the agent's NAT give its SIP another port.
	Rebind func()

	clients map[string]*client
	servers map[string]*server
	legs    map[string]*Leg // By local tag.
	// ended has the dialogs that ended lately, and endedTags their keys, oldest first.
	ended     map[string]*numbering
	endedTags []string
}

// Receive takes a datagram or a framed message. What is not SIP, such as a keep-alive, is ignored.
func (a *Agent) Receive(data []byte, peer netip.AddrPort, flow Flow) {
	if m, err := Parse(data, peer, flow); err == nil {
		a.Handle(m)
	}
}

// Handle takes a parsed message.
func (a *Agent) Handle(m *Message) {
	if a.Quirks.StrictSource && !a.World.Provisioned[m.Peer.Addr()] {
		return
	}
	if m.Status != 0 {
		if c := a.clients[m.Branch+m.Method]; c != nil {
			if leg := a.legs[m.FromTag]; leg != nil {
				leg.hear(m.Flow)
			}
			a.noteReply(m, m.FromTag)
			c.receive(m)
		}
		return
	}
	leg := a.legs[m.ToTag]
	if leg != nil && (leg.callID != m.SIPCallID || leg.remoteTag != m.FromTag) {
		leg = nil
	}
	if leg != nil {
		leg.hear(m.Flow)
	}
	invite := a.servers[m.Branch+"INVITE"]
	if m.Method == "ACK" {
		a.noteReply(m, m.ToTag)
		if invite != nil && invite.status >= 300 {
			invite.stopRepeating()
		} else if leg != nil {
			leg.receiveAck(m)
		}
		return
	}
	if a.noteRequest(m); m.Method == string(sip.OPTIONS) && a.Quirks.IgnoresOptions {
		return
	}
	s, repeated := a.serve(m)
	switch {
	case repeated:
	case a.Challenger != nil && m.Method != "CANCEL" && !a.Challenger.Authentic(m, "Proxy-Authorization"):
		s.respond(sip.StatusProxyAuthRequired, "", "Proxy-Authenticate: "+a.Challenger.Challenge.String())
	case m.Method == "CANCEL" && invite != nil:
		s.tag = invite.tag
		s.respond(sip.StatusOK, "")
		if leg := a.legs[invite.tag]; leg != nil && leg.state == ringing {
			leg.Reject(sip.StatusRequestTerminated)
		}
	case leg != nil:
		leg.receive(s)
	case m.ToTag != "" || m.Method == "CANCEL" || m.Method == "BYE":
		s.respond(sip.StatusCallTransactionDoesNotExists, "")
	case m.Method == "INVITE" && a.unsupported(m) != "":
		s.respond(sip.StatusBadExtension, "", "Unsupported: "+a.unsupported(m))
	case m.Method == "INVITE" && m.Refusal != 0:
		s.respond(m.Refusal, "")
	case m.Method == "INVITE" && m.Header("Replaces") != "":
		a.replace(s)
	case m.Method == "INVITE":
		a.Incoming(a.invited(s))
	default:
		s.respond(otherStatus(m.Method), "", allow)
	}
}

// unsupported returns an extension that a request requires and we lack, or "" (RFC 3261 §8.2.2.3).
func (a *Agent) unsupported(m *Message) string {
	supported := map[string]bool{"replaces": !a.Quirks.NoReplaces, "timer": a.Quirks.SessionTimer, "100rel": a.Quirks.ReliableProvisional}
	for _, header := range m.GetHeaders("Require") {
		if !supported[header.Value()] {
			return header.Value()
		}
	}
	return ""
}

const allow = "Allow: INVITE, ACK, CANCEL, BYE, OPTIONS, INFO, NOTIFY"

// otherStatus answers the methods that change no dialog. UPDATE gets 501, as from baresip and twinkle.
func otherStatus(method string) int {
	if method == "OPTIONS" || method == "INFO" || method == "NOTIFY" {
		return sip.StatusOK
	}
	return sip.StatusNotImplemented
}

// FlowFailed ends the requests that wait on a broken connection, as if with 503 (RFC 3261 §8.1.3.1).
func (a *Agent) FlowFailed(flow Flow) {
	a.failRequests(sip.StatusServiceUnavailable, func(request *outgoing) bool { return request.flow == flow })
}

func (a *Agent) failRequests(status int, match func(*outgoing) bool) {
	for _, key := range slices.Sorted(maps.Keys(a.clients)) { // A copy, since a failure may start another request.
		if c := a.clients[key]; c != nil && match(c.request) {
			c.fail(status)
		}
	}
}

// Leaving says whether a BYE of this agent still waits for its answer.
func (a *Agent) Leaving() bool {
	for _, c := range a.clients {
		if c.request.method == "BYE" {
			return true
		}
	}
	return false
}

// usable returns preferred, unless it is down and another flow is up.
func (a *Agent) usable(preferred Flow) Flow {
	for _, flow := range a.Flows {
		if !preferred.Up() && flow.Up() {
			return flow
		}
	}
	return preferred
}

func (a *Agent) contactURI(flow Flow) string {
	uri := "sip:" + a.User + "@" + flow.SentBy().String()
	if flow.Transport() != scenario.UDP {
		uri += ";transport=" + string(flow.Transport())
	}
	return uri
}

// put adds to a map that is made on first use, since most agents are idle.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

func nothing() {}
