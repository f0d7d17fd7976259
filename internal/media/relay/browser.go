package relay

import (
	"context"
	"encoding/base64"
	"net/netip"
	"slices"

	"stayline/internal/media"
	"stayline/internal/media/engine"
	"stayline/internal/media/latch"
	"stayline/internal/media/link"
	"stayline/internal/media/webrtc"
)

// browser is an anchor's part in ICE and DTLS. All of it is under the anchor's lock.
type browser struct {
	responder webrtc.Responder
	// checked holds the latest sources of good ICE checks. DTLS is taken only from these, and from the latched one.
	checked [8]netip.AddrPort
	attempt *attempt // Nil before a handshake, and once the Spec has keys.
}

// attempt is a handshake, from its first datagram until the call has acted on its end.
type attempt struct {
	*webrtc.Handshake
	anchor *anchor
	secret webrtc.Secret
	client bool

	to     netip.AddrPort
	cancel context.CancelFunc // Nil until it runs.
	ended  bool
	agreed webrtc.Agreement // Zero if it has failed.
}

// expectBrowser comes before the anchor takes the Spec.
func (a *anchor) expectBrowser(spec *media.Spec) {
	was, now := &a.spec.WebRTC, &spec.WebRTC
	if was.Secret != now.Secret {
		a.dropAttempt()
		if a.browser, a.latch = nil, (latch.Latch{}); now.On() {
			a.browser = &browser{responder: webrtc.NewResponder(now.Secret)}
		}
	}
	if was.Fingerprint != "" && was.Fingerprint != now.Fingerprint || was.Client != now.Client {
		a.dropAttempt()
	}
	a.urgent = a.urgent || was.Fingerprint != now.Fingerprint // A handshake may have waited for it.
	// A browser takes any number of SSRCs, but gives a page only the audio of the newest. So none is used twice.
	if now.On() && a.srtp != nil && spec.SRTP != a.spec.SRTP {
		a.srtp.out.Forgotten()
	}
}

func (a *anchor) dropAttempt() {
	if b := a.browser; b != nil && b.attempt != nil {
		if b.attempt.cancel != nil {
			b.attempt.cancel()
		}
		b.attempt = nil
	}
}

// lacksKeys reports whether the end is a browser with which no audio may pass yet.
func (a *anchor) lacksKeys() bool { return a.srtp == nil && a.browser != nil }

// greet follows each Install. It ends a handshake whose keys have been saved, or begins one that is ours to begin.
func (r *Relay) greet(a *anchor) {
	if !a.spec.WebRTC.On() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if try := a.browser.attempt; try != nil && a.srtp != nil {
		r.handshakes.send(a.lastFlight(nil, try.to))
		a.dropAttempt()
	}
	a.beginAsClient(&r.handshakes)
}

func (a *anchor) lastFlight(buffer []byte, to netip.AddrPort) engine.Packet {
	flight, _ := base64.StdEncoding.AppendDecode(buffer, []byte(a.spec.WebRTC.LastFlight)) // An anchor encoded it.
	return engine.Packet{Local: a.at, Remote: to, Data: flight}
}

func (a *anchor) beginAsClient(all *handshakes) {
	if source, _ := a.latch.Source(); a.spec.WebRTC.Client && a.srtp == nil && a.browser.attempt == nil && source.IsValid() {
		a.begin(all, source)
	}
}

func (a *anchor) begin(all *handshakes, to netip.AddrPort) {
	try := &attempt{Handshake: webrtc.NewHandshake(webrtc.GCM, webrtc.CounterMode), anchor: a, secret: a.spec.WebRTC.Secret, client: a.spec.WebRTC.Client, to: to}
	select {
	case all.begun <- try:
		a.browser.attempt = try
	default:
	}
}

// converse takes a browser's datagram that is no audio, and reports whether w.out is the reply.
func (a *anchor) converse(e *link.Entry, w *worker) bool {
	reply := engine.Packet{Local: a.at, Remote: e.From}
	switch {
	case e.To != a.at || e.From.Port() == 0 || w.routes.own.has(e.From):
		strangers.Inc()
	case webrtc.IsSTUN(e.Data):
		reply.Data = a.answerCheck(e, w)
	case webrtc.IsDTLS(e.Data):
		reply.Data = a.takeDTLS(e, w)
	default:
		notAudio.Inc()
	}
	w.out, w.copyTo = reply, netip.AddrPort{}
	return len(reply.Data) > 0
}

func (a *anchor) answerCheck(e *link.Entry, w *worker) []byte {
	b := a.browser
	response, nominates := b.responder.Answer(w.plain[:], e.Data, e.From)
	if response == nil {
		badChecks.Inc()
		return nil
	}
	if !slices.Contains(b.checked[:], e.From) {
		copy(b.checked[1:], b.checked[:])
		b.checked[0] = e.From
	}
	a.latch.Checked(e.From, nominates, w.now)
	a.learn(w.now)
	a.beginAsClient(&w.relay.handshakes)
	return response
}

func (a *anchor) takeDTLS(e *link.Entry, w *worker) (reply []byte) {
	b := a.browser
	switch source, _ := a.latch.Source(); {
	case e.From != source && !slices.Contains(b.checked[:], e.From):
		strangers.Inc()
		return nil
	case b.attempt != nil || !webrtc.InHandshake(e.Data):
	case a.srtp != nil:
		return a.lastFlight(w.plain[:0], e.From).Data
	case webrtc.Opens(e.Data):
		a.begin(&w.relay.handshakes, e.From)
	default: // The end goes on with one that it began with another holder.
		b.attempt, a.hasNews = &attempt{ended: true}, true
		handshakesEnded.WithLabelValues("interrupted").Inc()
	}
	if try := b.attempt; try != nil && !try.ended {
		try.to = e.From
		try.Take(e.Data)
	}
	return nil
}

// handshakeNews returns the end of a handshake on which the call has yet to act, if there is one.
func (a *anchor) handshakeNews() *media.Handshake {
	expected := &a.spec.WebRTC
	if a.browser == nil || a.browser.attempt == nil || !a.browser.attempt.ended || expected.Fingerprint == "" {
		return nil
	}
	news := &media.Handshake{Association: expected.Association()}
	if agreed := &a.browser.attempt.agreed; expected.Fingerprint.Names(agreed.Certificate) {
		news.SRTP = media.SRTP{Suite: agreed.Suite, RemoteKey: agreed.RemoteKey, LocalKey: agreed.LocalKey}
		news.LastFlight = base64.StdEncoding.EncodeToString(agreed.LastFlight)
	}
	return news
}
