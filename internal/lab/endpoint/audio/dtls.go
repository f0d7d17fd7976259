package audio

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/srtp/v3"
)

// Fingerprint returns a certificate's, as SDP has it.
func Fingerprint(certificate []byte) string {
	return "sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
}

// handshake is a browser's side of DTLS, and the net.PacketConn on which that runs. What does not fit a queue is lost.
type handshake struct {
	in, out chan []byte
	keys    chan srtp.SessionKeys // It gets none if the handshake fails.
	done    <-chan struct{}
	stop    context.CancelFunc
}

func startHandshake(session *WebRTC) *handshake {
	ctx, stop := context.WithCancel(context.Background())
	h := &handshake{make(chan []byte, 8), make(chan []byte, 8), make(chan srtp.SessionKeys, 1), ctx.Done(), stop}
	go h.run(ctx, session)
	return h
}

func (h *handshake) run(ctx context.Context, session *WebRTC) {
	conn, err := dtls.ClientWithOptions(h, h.LocalAddr(), dtls.WithCertificates(session.Certificate), dtls.WithInsecureSkipVerify(true),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80), dtls.WithFlightInterval(200*time.Millisecond))
	if err != nil {
		return
	}
	defer conn.Close()
	defer h.stop() // First, so that no alert leaves.
	if conn.HandshakeContext(ctx) != nil {
		return
	}
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAes128CmHmacSha1_80}
	if config.ExtractSessionKeysFromDTLS(&state, true) == nil && Fingerprint(state.PeerCertificates[0]) == session.Fingerprint {
		h.keys <- config.Keys
	}
}

func offer(queue chan []byte, datagram []byte) {
	select {
	case queue <- slices.Clone(datagram):
	default:
	}
}

func (h *handshake) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case datagram := <-h.in:
		return copy(buffer, datagram), h.LocalAddr(), nil
	case <-h.done:
		return 0, nil, net.ErrClosed
	}
}

func (h *handshake) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	select {
	case <-h.done:
	default:
		offer(h.out, datagram)
	}
	return len(datagram), nil
}

func (*handshake) Close() error                     { return nil }
func (*handshake) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (*handshake) SetDeadline(time.Time) error      { return nil }
func (*handshake) SetReadDeadline(time.Time) error  { return nil }
func (*handshake) SetWriteDeadline(time.Time) error { return nil }
