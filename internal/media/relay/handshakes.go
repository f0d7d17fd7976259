package relay

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"net/netip"
	"sync"

	"stayline/internal/base/priority"
	"stayline/internal/media"
	"stayline/internal/media/engine"
	"stayline/internal/media/webrtc"
)

// maxGreetings bounds what forged copies of a ClientHello can draw, since a greeting may be over 20 times their size.
const maxGreetings = 32

// handshake is an anchor's DTLS, until its Spec has the keys. It is under the anchor's lock.
type handshake struct {
	anchor *anchor
	from   netip.AddrPort // Of the end's last datagram.
	latest webrtc.Copy
	// A server has flights and, once its Spec has the ClientHello, a server. A client has neither.
	flights webrtc.Flights
	server  *webrtc.Server
	client  *webrtc.Client

	greetings   int
	busy, ended bool
	agreed      webrtc.Agreement // Zero if it has failed.
}

// handshakes does DTLS's cryptography away from the audio threads, one job of an anchor at a time. What does not fit a
// queue is dropped, and the end's next datagram brings it again.
type handshakes struct {
	jobs chan func(context.Context)
	out  chan engine.Packet
	// cores keeps a crowd of browsers to a quarter of them, so that the call loop does not wait behind it.
	cores chan struct{}
}

func newHandshakes() handshakes {
	return handshakes{make(chan func(context.Context), 8192), make(chan engine.Packet, 8192), make(chan struct{}, max(1, priority.Cores/4))}
}

// takeCore returns the way to give it back.
func (h *handshakes) takeCore() func() {
	h.cores <- struct{}{}
	return func() { <-h.cores }
}

// shakeHands owns the jobs' goroutines, and sends for them.
func (r *Relay) shakeHands(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	sender := sync.OnceValue(func() *worker { return newWorker(r) })
	for {
		select {
		case <-ctx.Done():
			return
		case job := <-r.handshakes.jobs:
			running.Go(func() { r.contain(func() { job(ctx) }) })
		case p := <-r.handshakes.out:
			w := sender()
			w.begin()
			if place := w.routes.place(p.Local.Addr()); place != nil && (place.held || place.yields(w.now)) {
				w.out = p
				w.send()
			}
			w.finish(false)
		}
	}
}

// take returns the reply to a datagram, if that is known already.
func (h *handshake) take(r *Relay, datagram []byte, from netip.AddrPort) []byte {
	if h.from, h.latest = from, max(h.latest, webrtc.CopyOf(datagram)); h.client != nil {
		h.client.Take(datagram)
	} else if h.flights.Take(datagram) && h.server != nil && h.greetings < maxGreetings {
		h.greetings++
		return h.greeting()
	}
	h.advance(r)
	return nil
}

func (h *handshake) greeting() []byte {
	return h.latest.Answer(h.server.Greeting, nil)
}

// advance follows each datagram, check and Install.
func (h *handshake) advance(r *Relay) {
	a := h.anchor
	switch spec := a.spec.WebRTC; {
	case h.busy || h.ended:
	case spec.Client:
		if h.target().IsValid() {
			h.runClient(r, spec.Secret)
		}
	case spec.Hello == "":
		a.hasNews = a.hasNews || h.flights.Hello() != nil
	case h.server == nil:
		h.begin(r, func(context.Context) { h.greet(r, &spec) })
	case h.flights.Complete():
		server, flights := h.server, h.flights
		h.begin(r, func(context.Context) {
			defer r.handshakes.takeCore()()
			agreed, err := server.Finish(&flights)
			h.ifWanted(func() { h.end(r, agreed, err) })
		})
	}
}

func (h *handshake) begin(r *Relay, job func(context.Context)) {
	select {
	case r.handshakes.jobs <- job:
		h.busy = true
	default:
	}
}

func (h *handshake) runClient(r *Relay, secret webrtc.Secret) {
	client := webrtc.NewClient()
	h.client = client
	h.begin(r, func(ctx context.Context) {
		agreed, err := client.Run(ctx, secret, func(datagram []byte) { h.ifWanted(func() { h.send(r, datagram) }) })
		h.ifWanted(func() { h.end(r, agreed, err) })
	})
}

// greet is a job.
func (h *handshake) greet(r *Relay, spec *media.WebRTC) {
	defer r.handshakes.takeCore()()
	server, err := webrtc.NewServer(spec.Secret, decoded(nil, spec.Hello))
	h.ifWanted(func() {
		if err != nil {
			h.end(r, webrtc.Agreement{}, err)
			return
		}
		h.server, h.busy = server, false
		h.send(r, h.greeting())
		h.advance(r)
	})
}

func (h *handshake) end(r *Relay, agreed webrtc.Agreement, err error) {
	a := h.anchor
	if err == nil && !a.spec.WebRTC.Fingerprint.Names(agreed.Certificate) {
		err = errors.New("the end's certificate is not the one that its SDP named")
	}
	h.ended, h.agreed, a.hasNews, a.urgent = true, agreed, true, true
	if r.announce(a); err != nil {
		handshakesEnded.WithLabelValues("failed").Inc()
		r.config.Log.Info("a DTLS handshake failed", "call", a.spec.Call, "error", err)
	} else {
		handshakesEnded.WithLabelValues("completed").Inc()
	}
}

// ifWanted is for a job. It does the work under the anchor's lock, unless the anchor has dropped the handshake.
func (h *handshake) ifWanted(work func()) {
	a := h.anchor
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.browser != nil && a.browser.handshake == h {
		work()
	}
}

func (h *handshake) target() netip.AddrPort {
	source, _ := h.anchor.latch.Source()
	return cmp.Or(h.from, source)
}

func (h *handshake) send(r *Relay, datagram []byte) {
	if to := h.target(); to.IsValid() && len(datagram) > 0 && h.anchor.state == installed {
		select {
		case r.handshakes.out <- engine.Packet{Local: h.anchor.at, Remote: to, Data: datagram}:
		default:
		}
	}
}

// news returns what the call has yet to save or act on, if anything.
func (h *handshake) news() *media.Handshake {
	spec, agreed, encode := &h.anchor.spec.WebRTC, &h.agreed, base64.StdEncoding.EncodeToString
	if spec.Fingerprint == "" || !h.ended && (spec.Hello != "" || h.flights.Hello() == nil) {
		return nil
	}
	news := &media.Handshake{Association: spec.Association()}
	if !h.ended {
		news.Hello = encode(h.flights.Hello())
	} else if spec.Fingerprint.Names(agreed.Certificate) {
		news.SRTP, news.LastFlight = media.SRTP{Suite: agreed.Suite, RemoteKey: agreed.RemoteKey, LocalKey: agreed.LocalKey}, encode(agreed.LastFlight)
		news.KeyBlock = encode(agreed.KeyBlock)
	}
	return news
}

// decoded is for what news has encoded.
func decoded(buffer []byte, text string) []byte {
	data, _ := base64.StdEncoding.AppendDecode(buffer, []byte(text))
	return data
}
