package secure

import (
	"time"
	"unsafe"

	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

// Sender encrypts an end's stream. The zero Sender has no key, and sends nothing.
type Sender struct {
	session
	stream.Stream
}

// SenderPerPacket is the size of the fields that every packet needs.
const SenderPerPacket = unsafe.Offsetof(Sender{}.Stream) + stream.PerPacket

// SetKey takes our key for the end.
func (s *Sender) SetKey(key Key, names *stream.Names) {
	if key == s.key {
		return
	}
	if *s = (Sender{session: session{key: key}}); key != (Key{}) {
		s.Stream = stream.New(key.digest(), names)
	}
}

// RTP encrypts into buffer, and changes p. It returns nil for a packet that must not be sent. Times are monotonic.
func (s *Sender) RTP(buffer []byte, p packet.RTP, from stream.Origin, now time.Duration) []byte {
	if !s.readyForRTP() {
		return nil
	}
	index, ok := s.Stream.RTP(p, from, now)
	if !ok {
		return nil
	}
	return s.transform.seal(buffer, p, index)
}

// RTCP is RTP for RTCP.
func (s *Sender) RTCP(buffer []byte, p packet.RTCP, from stream.Origin, now time.Duration) []byte {
	if !s.readyForRTCP() {
		return nil
	}
	index, ok := s.Stream.RTCP(p, from, now)
	if !ok {
		return nil
	}
	s.noteSSRC(p.SSRC())
	s.control.SetIndex(p.SSRC(), index-1)
	sealed, err := s.control.EncryptRTCP(buffer[:0], p, nil)
	if err != nil {
		return nil
	}
	return sealed
}
