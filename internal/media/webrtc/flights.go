package webrtc

import (
	"slices"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// maxMessage is more than twice a ClientHello with a post-quantum key, or a certificate with an RSA key of 4,096 bits.
const maxMessage = 4096

// clientSends are a client's messages, by their sequence numbers. Its encrypted Finished follows them.
var clientSends = [...]handshake.Type{handshake.TypeClientHello, handshake.TypeCertificate, handshake.TypeClientKeyExchange, handshake.TypeCertificateVerify}

// Flights puts a DTLS client's two flights together from their fragments (RFC 6347 §4.2.3). That takes only copying.
// A message that is whole never changes, so a copy of Complete flights may go to another goroutine.
type Flights struct {
	messages [len(clientSends)]message
	finished []byte // A whole record.
}

// message has the header of an unfragmented one, as the transcript does, and as much of the body as has come in order.
type message struct {
	data []byte
	size int
}

func (m *message) whole() bool { return m.size > 0 && len(m.data) == m.size }

// InHandshake reports whether a datagram is part of a handshake.
func InHandshake(datagram []byte) bool {
	return len(datagram) > recordlayer.FixedHeaderSize && protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake
}

// Take passes over whatever does not fit. It reports whether the datagram ends a copy of the ClientHello.
func (f *Flights) Take(datagram []byte) (hello bool) {
	for header, record := range recordsIn(datagram) {
		switch {
		case header.ContentType != protocol.ContentTypeHandshake:
		case header.Epoch == 0:
			hello = f.takeFragments(record[recordlayer.FixedHeaderSize:]) || hello
		case f.finished == nil:
			f.finished = slices.Clone(record)
		}
	}
	return hello
}

func (f *Flights) takeFragments(data []byte) (hello bool) {
	var h handshake.Header
	for h.Unmarshal(data) == nil && int(h.FragmentLength) <= len(data)-handshake.HeaderLength {
		fragment, end := data[handshake.HeaderLength:][:h.FragmentLength], h.FragmentOffset+h.FragmentLength
		if n := int(h.MessageSequence); n < len(clientSends) && h.Type == clientSends[n] && h.Length <= maxMessage && end <= h.Length {
			f.messages[n].add(h, fragment)
			hello = hello || n == 0 && end == h.Length
		}
		data = data[handshake.HeaderLength+len(fragment):]
	}
	return hello
}

// add leaves a fragment that has overtaken another to the flight's next copy.
func (m *message) add(h handshake.Header, fragment []byte) {
	if m.size == 0 {
		whole := handshake.Header{Type: h.Type, Length: h.Length, MessageSequence: h.MessageSequence, FragmentLength: h.Length}
		m.data, _ = whole.Marshal() // It never fails.
		m.size = handshake.HeaderLength + int(h.Length)
	}
	known := len(m.data) - handshake.HeaderLength - int(h.FragmentOffset)
	if m.size == handshake.HeaderLength+int(h.Length) && known >= 0 && known < len(fragment) {
		m.data = append(m.data, fragment[known:]...)
	}
}

// Hello returns the first flight, or nil until it is whole.
func (f *Flights) Hello() []byte {
	if !f.messages[0].whole() {
		return nil
	}
	return f.messages[0].data
}

// Complete reports whether the second flight is whole.
func (f *Flights) Complete() bool {
	return f.finished != nil && !slices.ContainsFunc(f.messages[1:], func(m message) bool { return !m.whole() })
}
