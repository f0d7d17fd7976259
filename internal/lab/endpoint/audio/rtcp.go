package audio

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/pion/srtp/v3"

	"stayline/internal/lab/trace"
)

const reportEvery = 5 * time.Second

// reporter sends the RTCP of an endpoint with the quirk rtcp.
type reporter struct {
	due    trace.Time
	cipher *srtp.Context // Nil for plain RTP.
}

func (r *reporter) rekey(key []byte) (err error) {
	if r.cipher = nil; key != nil {
		r.cipher, err = srtp.CreateContext(key[:masterBytes], key[masterBytes:], srtp.ProtectionProfileAes128CmHmacSha1_80)
	}
	return err
}

// report sends an empty receiver report and a CNAME (RFC 3550 §6.1) when one is due, whatever the session's direction.
// It leaves from the stream's one port, as through a NAT that maps both alike.
func (s *Stream) report(l *lane, now trace.Time) {
	r, to := s.reporter, s.session.Remote
	if now < r.due || to.Port() == 0 || to.Addr().IsUnspecified() {
		return
	}
	r.due = now.Add(reportEvery)
	packet := binary.BigEndian.AppendUint32([]byte{0x80, 201, 0, 1}, s.voice.ssrc)
	packet = append(binary.BigEndian.AppendUint32(append(packet, 0x81, 202, 0, 2), s.voice.ssrc), 1, 1, 'x', 0)
	if r.cipher != nil {
		packet, _ = r.cipher.EncryptRTCP(nil, packet, nil) // It fails only on a packet that is malformed.
	}
	if s.browser == nil {
		to = netip.AddrPortFrom(to.Addr(), to.Port()+1)
	}
	s.transmit(l, packet, to)
}

// isRTCP tells the two protocols apart as RFC 5761 §4 does.
func isRTCP(packet []byte) bool { return len(packet) > 1 && packet[1] >= 192 && packet[1] <= 223 }
