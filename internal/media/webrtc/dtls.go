package webrtc

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/logging"
	"github.com/pion/srtp/v3"
)

const (
	// handshakeTime allows for five losses of one flight.
	handshakeTime = 10 * time.Second
	firstRepeat   = 200 * time.Millisecond
	// A browser's part of a handshake is about four datagrams. One that has sent maxDatagrams is refused.
	maxDatagrams = 48
)

var errTooLong = errors.New("the DTLS handshake has too many datagrams")

// Suite is one of SRTP that a handshake can agree on.
type Suite = dtls.SRTPProtectionProfile

// The suites. GCM costs less.
const (
	GCM         = dtls.SRTP_AEAD_AES_128_GCM
	CounterMode = dtls.SRTP_AES128_CM_HMAC_SHA1_80
)

var suiteNames = map[Suite]string{GCM: "AEAD_AES_128_GCM", CounterMode: "AES_CM_128_HMAC_SHA1_80"}

// InHandshake reports whether a datagram is part of a handshake, and Opens whether it is part of its first message.
func InHandshake(datagram []byte) bool {
	return len(datagram) > recordlayer.FixedHeaderSize && protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake
}

// Opens is described with InHandshake.
func Opens(datagram []byte) bool {
	var header recordlayer.Header
	return InHandshake(datagram) && header.Unmarshal(datagram) == nil && header.Epoch == 0 &&
		handshake.Type(datagram[recordlayer.FixedHeaderSize]) == handshake.TypeClientHello
}

// Agreement is all that remains of a handshake.
type Agreement struct {
	// Suite and the keys are written as SDES has them (RFC 4568).
	Suite, RemoteKey, LocalKey string
	// Certificate is the other side's. Nothing else may be used until it has been checked against a Fingerprint.
	Certificate []byte
	// LastFlight is a server's, and has not been sent. The client uses no key until it has it.
	LastFlight []byte
}

// Handshake is one side of one DTLS handshake.
type Handshake struct {
	in     chan []byte
	suites []Suite
}

// NewHandshake returns one that keeps datagrams until it is Run.
func NewHandshake(suites ...Suite) *Handshake {
	return &Handshake{make(chan []byte, maxDatagrams), suites}
}

// Take copies a datagram from the other side, or drops it if too many wait.
func (h *Handshake) Take(datagram []byte) {
	select {
	case h.in <- slices.Clone(datagram):
	default:
	}
}

// Run returns within handshakeTime. It gives send each datagram for the other side, to keep.
func (h *Handshake) Run(ctx context.Context, secret Secret, client bool, send func([]byte)) (Agreement, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	wire := &wire{in: h.in, done: ctx.Done(), stop: cancel, send: send, server: !client}
	conn, err := h.open(wire, secret)
	if err != nil {
		return Agreement{}, err
	}
	defer conn.Close()
	err = conn.HandshakeContext(ctx)
	lastFlight := wire.cut() // Or Close would tell the other side that the keys are void.
	if err != nil {
		return Agreement{}, err
	}
	profile, _ := conn.SelectedSRTPProtectionProfile() // Without one, no keys are extracted.
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(&state, client); err != nil {
		return Agreement{}, err
	}
	if len(state.PeerCertificates) == 0 {
		return Agreement{}, errors.New("the other side of the DTLS handshake has no certificate")
	}
	keys, encode := &config.Keys, base64.StdEncoding.EncodeToString
	return Agreement{
		Suite: suiteNames[profile], Certificate: state.PeerCertificates[0], LastFlight: lastFlight,
		RemoteKey: encode(slices.Concat(keys.RemoteMasterKey, keys.RemoteMasterSalt)), LocalKey: encode(slices.Concat(keys.LocalMasterKey, keys.LocalMasterSalt)),
	}, nil
}

func (h *Handshake) open(w *wire, secret Secret) (*dtls.Conn, error) {
	certificate, repeats := dtls.WithCertificates(secret.certificate()), dtls.WithFlightInterval(firstRepeat)
	profiles := dtls.WithSRTPProtectionProfiles(h.suites...)
	quiet := dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard})
	if !w.server {
		return dtls.ClientWithOptions(w, w.LocalAddr(), certificate, repeats, profiles, quiet, dtls.WithInsecureSkipVerify(true))
	}
	// ICE has shown who the client is, so no cookie is needed.
	return dtls.ServerWithOptions(w, w.LocalAddr(), certificate, repeats, profiles, quiet,
		dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true))
}

// wire is the net.PacketConn of a Handshake.
type wire struct {
	in     <-chan []byte
	done   <-chan struct{}
	stop   func()
	server bool
	read   int

	mu         sync.Mutex
	send       func([]byte) // Nil once it is cut.
	lastFlight []byte
}

func (w *wire) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if w.read++; w.read > maxDatagrams {
		w.stop()
		return 0, nil, errTooLong
	}
	select {
	case datagram := <-w.in:
		return copy(buffer, datagram), w.LocalAddr(), nil
	case <-w.done:
		return 0, nil, net.ErrClosed
	}
}

func (w *wire) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.send == nil:
	case w.server && protocol.ContentType(datagram[0]) == protocol.ContentTypeChangeCipherSpec:
		w.lastFlight, w.send = slices.Clone(datagram), nil
	default:
		w.send(slices.Clone(datagram))
	}
	return len(datagram), nil
}

// cut lets nothing more be sent.
func (w *wire) cut() (lastFlight []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.send = nil
	return w.lastFlight
}

func (w *wire) Close() error                   { w.stop(); return nil }
func (*wire) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (*wire) SetDeadline(time.Time) error      { return nil }
func (*wire) SetReadDeadline(time.Time) error  { return nil }
func (*wire) SetWriteDeadline(time.Time) error { return nil }
