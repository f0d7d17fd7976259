package relay

import (
	"context"
	"sync"

	"stayline/internal/media/engine"
)

// handshakes runs browsers' DTLS away from the audio threads. An anchor has one at most. What does not fit a queue is
// dropped, and DTLS repeats it.
type handshakes struct {
	begun chan *attempt
	out   chan engine.Packet
}

func newHandshakes() handshakes {
	return handshakes{make(chan *attempt, 4096), make(chan engine.Packet, 4096)}
}

func (h *handshakes) send(p engine.Packet) {
	if len(p.Data) > 0 {
		select {
		case h.out <- p:
		default:
		}
	}
}

// shakeHands owns the handshakes' goroutines, and sends for them.
func (r *Relay) shakeHands(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	sender := sync.OnceValue(func() *worker { return newWorker(r) })
	for {
		select {
		case <-ctx.Done():
			return
		case try := <-r.handshakes.begun:
			running.Go(func() { r.contain(func() { r.shake(ctx, try) }) })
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

func (r *Relay) shake(ctx context.Context, try *attempt) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := try.anchor
	if !try.ifWanted(func() { try.cancel = cancel }) {
		return
	}
	agreed, err := try.Run(ctx, try.secret, try.client, func(datagram []byte) {
		try.ifWanted(func() { r.handshakes.send(engine.Packet{Local: a.at, Remote: try.to, Data: datagram}) })
	})
	try.ifWanted(func() {
		try.ended, try.agreed, a.hasNews, a.urgent = true, agreed, true, true
		r.announce(a)
		if err != nil {
			handshakesEnded.WithLabelValues("failed").Inc()
			r.config.Log.Debug("a DTLS handshake failed", "call", a.spec.Call, "error", err)
		} else {
			handshakesEnded.WithLabelValues("completed").Inc()
		}
	})
}

// ifWanted does the work under the anchor's lock, unless the anchor has dropped the attempt.
func (try *attempt) ifWanted(work func()) bool {
	a := try.anchor
	a.mu.Lock()
	defer a.mu.Unlock()
	wanted := a.browser != nil && a.browser.attempt == try
	if wanted {
		work()
	}
	return wanted
}
