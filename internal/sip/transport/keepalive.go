package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"net/netip"
	"strings"
	"time"

	sipgo "github.com/emiago/sipgo/sip"

	"stayline/internal/base/clock"
	"stayline/internal/sip"
)

var (
	ping = []byte("\r\n\r\n")
	pong = []byte("\r\n")
)

// A STUN message starts with (RFC 5389 §6):
//
//	0      2        4              8                20
//	| type | length | magic cookie | transaction id |
const (
	stunHeader         = 20
	stunCookie         = 0x2112A442
	stunBindingRequest = 0x0001
	stunBindingSuccess = 0x0101
	stunXORMapped      = 0x0020
)

// answerKeepAlive reports whether a datagram is a keep-alive, and returns its answer if it needs one.
func answerKeepAlive(data []byte, from netip.AddrPort) (answer []byte, is bool) {
	be := binary.BigEndian
	if len(data) < stunHeader || be.Uint32(data[4:]) != stunCookie {
		if bytes.Equal(data, ping) {
			return pong, true
		}
		return nil, len(bytes.Trim(data, "\r\n \x00")) == 0
	}
	if be.Uint16(data) != stunBindingRequest {
		return nil, true
	}
	address := from.Addr().AsSlice()
	subtle.XORBytes(address, address, data[4:stunHeader]) // With the cookie, and for IPv6 the transaction's id too.
	attribute, family := uint16(4+len(address)), uint16(1+len(address)/16)
	answer = be.AppendUint16(be.AppendUint16(nil, stunBindingSuccess), 4+attribute)
	answer = append(answer, data[4:stunHeader]...)
	answer = be.AppendUint16(be.AppendUint16(answer, stunXORMapped), attribute)
	answer = be.AppendUint16(be.AppendUint16(answer, family), from.Port()^(stunCookie>>16))
	return append(answer, address...), true
}

const (
	// A flow is probed after this much quiet, and again quickly until the shortest common NAT timeout has passed.
	probeAfter = 20 * time.Second
	probeAgain = 3 * time.Second
	natTimeout = 30 * time.Second

	probeBranch = "z9hG4bK.keepalive."
)

// KeepAlive keeps a NAT's mapping open for a phone on UDP, and returns when to call it again. It sends OPTIONS,
// and only if the phone has been quiet: many NATs count only what leaves, so the phone must be made to answer.
func (t *Transport) KeepAlive(flow sip.Flow, contact string) time.Duration {
	s := t.siteOf(flow)
	if s == nil {
		return probeAfter
	}
	quiet := s.quietFor(flow.Remote)
	if quiet < probeAfter {
		return probeAfter - quiet
	}
	id := rand.Text()[:12]
	s.sendDatagram(flow.Remote, sip.Lone{
		Method: sipgo.OPTIONS, Target: contact, SentBy: flow.Local, Branch: probeBranch + id,
		From: "sip:keepalive@" + flow.Local.String(), To: contact, CallID: id, Seq: 1,
	}.Bytes(), maxOutgoing)
	if quiet < natTimeout {
		return probeAgain
	}
	return probeAfter
}

// Silent reports whether a phone on UDP has sent nothing for so long that its NAT may have given up the mapping.
func (t *Transport) Silent(flow sip.Flow) bool {
	s := t.siteOf(flow)
	return s != nil && s.quietFor(flow.Remote) >= natTimeout
}

func (s *site) quietFor(remote netip.AddrPort) time.Duration {
	s.mu.Lock()
	last, heard := s.heard.Get(remote)
	s.mu.Unlock()
	if !heard {
		last = s.since.Add(-probeAfter) // An heir cannot know how long the phone had been quiet.
	}
	return clock.Now().Sub(last)
}

func answersKeepAlive(message sipgo.Message) bool {
	_, isResponse := message.(*sipgo.Response)
	return isResponse && strings.HasPrefix(message.Via().Params.GetOr("branch", ""), probeBranch)
}
