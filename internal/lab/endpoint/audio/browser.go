package audio

import (
	"crypto/tls"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	// Fragment is every browser's own ICE username.
	Fragment = "labs"

	// A browser checks a new path briskly, and one that works at Chromium's pace. It stops sending when no check has been
	// answered for consentTime (RFC 7675).
	briskChecks, steadyChecks, consentTime = 50 * time.Millisecond, 2500 * time.Millisecond, 15 * time.Second

	saveTime = 200 * time.Millisecond
)

// WebRTC is what a browser's session has in place of keys.
type WebRTC struct {
	Certificate tls.Certificate // Our own.
	// The rest is the cluster's.
	Fragment, Password, Fingerprint string
}

// browser is a stream's ICE, as the controlling agent with one path, and its DTLS, as the client.
type browser struct {
	checkAt, consentUntil trace.Time
	onTheWay              []datagram
	handshake             *handshake // Nil until a check has been answered.
}

// datagram reaches the cluster a round trip after it was made, since nothing delays the reply.
type datagram struct {
	data []byte
	due  trace.Time
}

// negotiateWebRTC comes before the stream takes the session, in which it sets the keys that still hold.
func (s *Stream) negotiateWebRTC(next *Session) {
	if s.browser == nil || next.WebRTC.Fingerprint != s.session.WebRTC.Fingerprint {
		s.browser.close()
		s.browser = &browser{}
		return
	}
	if next.SendKey, next.ReceiveKey = s.session.SendKey, s.session.ReceiveKey; next.WebRTC.Fragment == s.session.WebRTC.Fragment {
		next.Remote = s.session.Remote // Only an ICE restart moves a browser.
	} else {
		s.browser.checkAt, s.browser.consentUntil = 0, 0
	}
}

func (b *browser) close() {
	if b != nil && b.handshake != nil {
		b.handshake.stop()
	}
}

// SetupTime is how long a browser that has no keys yet may take to get them: a check, two flights and a save.
func (s *Stream) SetupTime() time.Duration {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	if s.browser == nil || s.ear.cipher != nil {
		return 0
	}
	return 3*(s.owner.RTT+2*PacketTime) + saveTime
}

// maySend reports whether RTP and RTCP may leave.
func (s *Stream) maySend(now trace.Time) bool {
	return s.browser == nil || s.voice.cipher != nil && now < s.browser.consentUntil
}

// browse runs in every packet time.
func (s *Stream) browse(l *lane, now trace.Time) {
	b, far, due := s.browser, s.session.WebRTC, now.Add(s.owner.RTT)
	if now >= b.checkAt {
		check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(far.Fragment+":"+Fragment),
			stun.RawAttribute{Type: stun.AttrUseCandidate}, stun.NewShortTermIntegrity(far.Password), stun.Fingerprint)
		b.onTheWay, b.checkAt = append(b.onTheWay, datagram{check.Raw, due}), due.Add(briskChecks)
	}
	if h := b.handshake; h != nil {
		for len(h.out) > 0 {
			b.onTheWay = append(b.onTheWay, datagram{<-h.out, due})
		}
	}
	s.takeKeys()
	for len(b.onTheWay) > 0 && b.onTheWay[0].due <= now {
		if s.filter.Sent(s.session.Remote, now); !l.loses() {
			l.out.Add(s.port.socket, b.onTheWay[0].data, s.address, s.session.Remote)
		}
		b.onTheWay = slices.Delete(b.onTheWay, 0, 1)
	}
}

// takeKeys leaves a stream whose handshake has failed silent, which the judge then finds.
func (s *Stream) takeKeys() {
	if h := s.browser.handshake; h != nil && len(h.keys) > 0 {
		keys, next := <-h.keys, s.session
		next.SendKey, next.ReceiveKey = slices.Concat(keys.LocalMasterKey, keys.LocalMasterSalt), slices.Concat(keys.RemoteMasterKey, keys.RemoteMasterSalt)
		_ = s.adopt(next) // A handshake's keys fit the suite.
	}
}

// converse takes a packet for a browser, and reports whether it is done with, and not to be heard.
func (s *Stream) converse(packet *udp.Packet) bool {
	b := s.browser
	switch {
	case len(packet.Data) == 0 || packet.Data[0] >= 128: // RFC 7983 §7.
		s.takeKeys()
		return s.ear.cipher == nil
	case packet.From != s.session.Remote:
	case packet.Data[0] < 4:
		response := stun.Message{Raw: slices.Clone(packet.Data)}
		if response.Decode() == nil && response.Type == stun.BindingSuccess && stun.NewShortTermIntegrity(s.session.WebRTC.Password).Check(&response) == nil {
			b.checkAt, b.consentUntil = packet.At.Add(steadyChecks), packet.At.Add(consentTime)
			if b.handshake == nil {
				b.handshake = startHandshake(s.session.WebRTC)
			}
		}
	case b.handshake != nil:
		offer(b.handshake.in, packet.Data)
	}
	return true
}
