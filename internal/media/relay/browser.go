package relay

import (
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
	checked   [8]netip.AddrPort
	handshake *handshake // Nil once the Spec has keys.
	// repeats counts the last flights that were given new numbers. Those are bounded, since an end may answer each.
	repeats int
	// closed is the KeyBlock under which the end has sent close_notify.
	closed string
}

// expectBrowser comes before the anchor takes the Spec.
func (a *anchor) expectBrowser(spec *media.Spec) {
	was, now := &a.spec.WebRTC, &spec.WebRTC
	if was.Secret != now.Secret {
		if a.browser, a.latch = nil, (latch.Latch{}); now.On() {
			a.browser = &browser{responder: webrtc.NewResponder(now.Secret)}
		}
	}
	changed := was.Fingerprint != "" && was.Fingerprint != now.Fingerprint || was.Client != now.Client
	if a.lacksKeys() && (changed || a.browser.handshake == nil) {
		a.browser.handshake = &handshake{anchor: a}
	}
	a.urgent = a.urgent || was.Fingerprint != now.Fingerprint // A handshake may have waited for it.
	// A browser takes any number of SSRCs, but gives a page only the audio of the newest. So none is used twice.
	if now.On() && a.srtp != nil && spec.SRTP != a.spec.SRTP {
		a.srtp.out.Forgotten()
	}
}

// lacksKeys reports whether the end is a browser with which no audio may pass yet.
func (a *anchor) lacksKeys() bool { return a.srtp == nil && a.browser != nil }

// followHandshake follows each Install.
func (r *Relay) followHandshake(a *anchor) {
	if !a.spec.WebRTC.On() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if b := a.browser; a.srtp == nil {
		b.handshake.advance(r)
	} else if b.handshake != nil {
		b.handshake.send(r, a.lastFlight(b.handshake.latest))
		b.handshake = nil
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
	if b.handshake != nil {
		b.handshake.advance(w.relay)
	}
	return response
}

func (a *anchor) takeDTLS(e *link.Entry, w *worker) (reply []byte) {
	b := a.browser
	switch source, _ := a.latch.Source(); {
	case e.From != source && !slices.Contains(b.checked[:], e.From):
		strangers.Inc()
	case b.handshake != nil:
		return b.handshake.take(w.relay, e.Data, e.From)
	case webrtc.InHandshake(e.Data):
		return a.lastFlight(webrtc.CopyOf(e.Data))
	case a.keyBlock().Closes(e.Data):
		b.closed = a.spec.WebRTC.KeyBlock
	}
	return nil
}

func (a *anchor) keyBlock() webrtc.KeyBlock { return decoded(nil, a.spec.WebRTC.KeyBlock) }

func (a *anchor) lastFlight(asked webrtc.Copy) []byte {
	flight := decoded(nil, a.spec.WebRTC.LastFlight)
	if a.browser.repeats++; a.browser.repeats > maxGreetings {
		return flight
	}
	return asked.Answer(flight, a.keyBlock())
}

func (a *anchor) handshakeNews() *media.Handshake {
	switch b := a.browser; {
	case a.lacksKeys():
		return b.handshake.news()
	case b != nil && b.closed != "" && b.closed == a.spec.WebRTC.KeyBlock:
		return &media.Handshake{Association: a.spec.WebRTC.Association(), Closed: true}
	}
	return nil
}
