package agent

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"

	"stayline/audit/history"
	"stayline/audit/message"
)

const (
	wssPort = 7443
	// A browser repeats a check until one is answered, and then asks for consent now and then (RFC 7675).
	checkEvery   = 50 * time.Millisecond
	consentEvery = 2500 * time.Millisecond
)

// webSocket sends each write as a message (RFC 7118), and reads the messages as one stream.
type webSocket struct {
	net.Conn
	unread bytes.Reader
}

func upgrade(conn net.Conn, server netip.AddrPort) (net.Conn, error) {
	_ = conn.SetDeadline(time.Now().Add(t2)) // it fails only if the socket is closed
	_, _, err := ws.Dialer{Protocols: []string{"sip"}}.Upgrade(conn, &url.URL{Host: server.String(), Path: "/"})
	return &webSocket{Conn: conn}, errors.Join(err, conn.SetDeadline(time.Time{}))
}

func (w *webSocket) Write(data []byte) (int, error) {
	_, err := w.Conn.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(data))))
	return len(data), err
}

func (w *webSocket) Read(buffer []byte) (int, error) {
	for w.unread.Len() == 0 {
		data, _, err := wsutil.ReadServerData(w.Conn)
		if err != nil {
			return 0, err
		}
		w.unread.Reset(data)
	}
	return w.unread.Read(buffer)
}

type credentials struct{ user, password string }

// webRTC is a browser's side of ICE and DTLS for one leg. It is always the DTLS client. The agent's mutex guards it.
type webRTC struct {
	certificate  tls.Certificate
	ours, theirs credentials
	fingerprint  string    // of the cluster's certificate
	answered     time.Time // a check of ours; zero until ICE has connected
	// DTLS talks to inner, and outer is joined to the leg's socket.
	inner, outer net.Conn
}

func newWebRTC() (w *webRTC, err error) {
	w = &webRTC{ours: credentials{rand.Text()[:8], rand.Text()}}
	w.inner, w.outer = net.Pipe()
	w.certificate, err = selfsign.GenerateSelfSigned()
	return w, err
}

func fingerprint(certificate []byte) string {
	return strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate)), " ", ":")
}

// attributes are its lines of an SDP.
func (w *webRTC) attributes() string {
	role := "active"
	if w.fingerprint == "" {
		role = "actpass"
	}
	return fmt.Sprintf("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=fingerprint:sha-256 %s\r\na=setup:%s\r\na=rtcp-mux\r\n",
		w.ours.user, w.ours.password, fingerprint(w.certificate.Certificate[0]), role)
}

// agreeWebRTC takes the cluster's description. The first begins ICE, and one with other credentials restarts it.
func (l *Leg) agreeWebRTC(sdp string) {
	value := func(prefix string) string { return strings.Join(message.SDPLine(sdp, prefix), "") }
	w, theirs := l.webRTC, credentials{value("a=ice-ufrag:"), value("a=ice-pwd:")}
	switch w.theirs {
	case theirs:
		return
	case credentials{}:
		go l.keepChecking()
	default:
		w.ours = credentials{rand.Text()[:8], rand.Text()}
	}
	w.theirs, w.fingerprint, w.answered = theirs, value("a=fingerprint:sha-256"), time.Time{}
}

func (l *Leg) keepChecking() {
	w, tieBreaker := l.webRTC, []byte(rand.Text()[:8])
	defer w.outer.Close()
	for l.Seen().Ending == "" {
		l.agent.mu.Lock()
		due, ours, theirs := l.seen.Answered != 0 && time.Since(w.answered) > consentEvery, w.ours, w.theirs
		l.agent.mu.Unlock()
		if due {
			l.toAnchor(stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(theirs.user+":"+ours.user),
				stun.RawAttribute{Type: stun.AttrICEControlling, Value: tieBreaker}, stun.RawAttribute{Type: stun.AttrUseCandidate},
				stun.RawAttribute{Type: stun.AttrPriority, Value: []byte{110, 0, 0, 255}}, stun.NewShortTermIntegrity(theirs.password), stun.Fingerprint).Raw)
		}
		time.Sleep(checkEvery)
	}
}

func (l *Leg) toAnchor(packet []byte) {
	l.agent.mu.Lock()
	conn, anchor := l.sockets[0], l.anchors[len(l.anchors)-1]
	l.agent.mu.Unlock()
	if l.agent.isServer(anchor) {
		_, _ = conn.WriteToUDPAddrPort(packet, anchor) // a failure is a lost packet
	}
}

// divert takes the packets of STUN and DTLS out of a browser's audio (RFC 7983), and reports whether this was one.
func (l *Leg) divert(packet []byte) bool {
	const firstDTLS, firstRTP = 20, 128
	w := l.webRTC
	if w == nil || len(packet) == 0 || packet[0] >= firstRTP {
		return false
	}
	if packet[0] >= firstDTLS {
		_ = w.outer.SetWriteDeadline(time.Now().Add(t1)) // both fail once the handshake is over
		_, _ = w.outer.Write(packet)
		return true
	}
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	var answer stun.Message
	if stun.Decode(packet, &answer) == nil && answer.Type == stun.BindingSuccess && stun.NewShortTermIntegrity(w.theirs.password).Check(&answer) == nil {
		w.answered = time.Now()
		if w.inner != nil {
			go l.shakeHands(w.inner, w.fingerprint)
		}
		w.inner = nil
	}
	return true
}

// shakeHands gives the leg its keys (RFC 5764). If that fails, the checker finds the silence.
func (l *Leg) shakeHands(pipe net.Conn, announced string) {
	w := l.webRTC
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, err := w.outer.Read(buffer)
			if err != nil {
				return
			}
			l.toAnchor(buffer[:n])
		}
	}()
	conn, err := dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(pipe), pipe.RemoteAddr(), dtls.WithCertificates(w.certificate),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM), dtls.WithFlightInterval(t1/2), dtls.WithDisableRetransmitBackoff(true),
		dtls.WithInsecureSkipVerify(true), dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
			if !strings.EqualFold(fingerprint(chain[0]), announced) {
				return errors.New("the certificate is not the one that was announced")
			}
			return nil
		}))
	if err != nil {
		return
	}
	defer conn.Close()
	defer w.outer.Close()                                   // first, so that the cluster gets no close_notify
	if conn.HandshakeContext(context.Background()) != nil { // the leg's end closes the pipe
		return
	}
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	unexported := config.ExtractSessionKeysFromDTLS(&state, true)
	ours, badOurs := srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile)
	theirs, badTheirs := srtp.CreateContext(config.Keys.RemoteMasterKey, config.Keys.RemoteMasterSalt, config.Profile)
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	if errors.Join(unexported, badOurs, badTheirs) == nil {
		l.keys.sending, l.keys.theirs, l.seen.Keyed = &key{Context: ours}, []*key{{Context: theirs}}, history.Now()
	}
}
