package audio

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"stayline/internal/lab/endpoint/nat"
	"stayline/internal/lab/trace"
)

// Habits are the ways in which an endpoint and its network treat audio.
type Habits struct {
	RTT                time.Duration
	NATTimeout         time.Duration // 0 for no NAT.
	StrictSource       bool
	FollowsAnySource   bool
	SilenceSuppression bool
	RTCP               bool
	WrapAt             trace.Time // When the RTP sequence should wrap; 0 for any time.
}

// Owner is the end that a stream belongs to.
type Owner struct {
	Habits
	End  trace.EndID
	Call trace.CallID
	Seed uint64
	// Quiet sends only a packet every few seconds, for runs too large to carry all their audio.
	Quiet bool
}

// KeyBytes is the length of an AES_CM_128_HMAC_SHA1_80 master key and salt.
const KeyBytes = 30

// Session is the result of an offer and answer.
type Session struct {
	Remote              netip.AddrPort
	Send, Receive       bool
	EventPayloadType    uint8  // The far side's; 0 for none.
	SendKey, ReceiveKey []byte // Nil for plain RTP.
	WebRTC              *WebRTC
}

// Stream is one end's audio, both ways. Its methods may be called while the engine runs.
type Stream struct {
	engine    *Engine
	port      *port
	address   netip.Addr
	otherPort uint16
	phase     int
	owner     Owner
	counter   atomic.Uint32         // Of the last packet sent. Listeners on other ports read it.
	spurtEnd  atomic.Pointer[stamp] // The packet before the last pause that is over. They read that too.

	// The rest is guarded by port.mu.
	session  Session
	filter   nat.Filter
	counts   trace.Counts
	voice    voice
	ear      ear
	reporter *reporter // Nil without RTCP.
	browser  *browser  // Nil without WebRTC.
}

func newStream(e *Engine, address netip.Addr, owner Owner) *Stream {
	random := rand.New(rand.NewPCG(owner.Seed, uint64(owner.End)))
	s := &Stream{
		engine: e, address: address, owner: owner, filter: nat.Filter{Timeout: owner.NATTimeout},
		voice: voice{random: random, ssrc: random.Uint32(), sequence: uint16(random.Uint32()), timestamp: random.Uint32()},
	}
	s.ear.speakers = s.ear.room[:0]
	if owner.RTCP {
		s.reporter = &reporter{}
	}
	return s
}

// Local is the address that packets really come from.
func (s *Stream) Local() netip.AddrPort { return netip.AddrPortFrom(s.address, s.port.number) }

// HiddenPort is the port that a phone behind NAT believes it has. It is one of the engine's own, so that a server
// which trusts it reaches nobody else's socket.
func (s *Stream) HiddenPort() uint16 { return s.otherPort }

// Negotiate applies a session: at once to what is heard, and a round trip later to what is sent.
func (s *Stream) Negotiate(session Session) error {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	if session.WebRTC != nil {
		s.negotiateWebRTC(&session)
	}
	return s.adopt(session)
}

func (s *Stream) adopt(session Session) (err error) {
	if !bytes.Equal(session.SendKey, s.session.SendKey) {
		if s.voice.cipher, err = newSealer(session.SendKey); err != nil {
			return err
		}
		if s.reporter != nil {
			if err := s.reporter.rekey(session.SendKey); err != nil {
				return err
			}
		}
	}
	if !bytes.Equal(session.ReceiveKey, s.session.ReceiveKey) {
		if s.ear.cipher, err = newSealer(session.ReceiveKey); err != nil {
			return err
		}
	}
	s.session = session
	s.aim(session.Remote, trace.At(time.Now()))
	return nil
}

// Counts returns the packets so far.
func (s *Stream) Counts() trace.Counts {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	return s.counts
}

// Close frees the port. It is called once.
func (s *Stream) Close() {
	s.StopListening()
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	s.leavePort()
	s.browser.close()
}

// joinPort and leavePort need the port's lock.
func (s *Stream) joinPort(p *port) {
	s.port, p.streams[s.address.As16()] = p, s
	p.phases[s.phase] = append(p.phases[s.phase], s)
}

func (s *Stream) leavePort() {
	delete(s.port.streams, s.address.As16())
	if s.port.freed != nil {
		s.port.freed[s.address.As16()] = time.Now()
	}
	s.port.phases[s.phase] = slices.DeleteFunc(s.port.phases[s.phase], func(other *Stream) bool { return other == s })
}
