package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"stayline/internal/media/music"
)

// cue starts or stops an installed anchor's music. It runs under Relay.mu.
func (r *Relay) cue(a *anchor, restart bool) {
	if !a.spec.Music.On {
		delete(r.playing, a)
		return
	}
	if _, plays := r.playing[a]; plays && !restart {
		return
	}
	var samples []int16
	if r.config.Music != nil && a.spec.Music.Name != "" {
		samples = r.config.Music(a.spec.Music.Name)
	}
	r.playing[a] = struct{}{}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.player == nil {
		a.player = music.NewPlayer()
	}
	a.player.Cue(samples)
}

// playMusic sends each listener a packet every frame. After a stall it skips what it missed.
func (r *Relay) playMusic(ctx context.Context) {
	music.BuiltIn() // Made now, so that no hold waits for it.
	ticker := time.NewTicker(music.FrameTime)
	defer ticker.Stop()
	w, start := r.musician, r.now()
	var listeners []*anchor
	var last int64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		r.mu.Lock()
		listeners = slices.AppendSeq(listeners[:0], maps.Keys(r.playing))
		r.mu.Unlock()
		w.begin()
		if frame := int64((w.now - start) / music.FrameTime); frame > last {
			last = frame
			for _, a := range listeners {
				if a.play(frame, w) {
					w.send()
				}
			}
		}
		w.finish(false)
	}
}

// play makes w.out the end's next packet of music, if it is to have one.
func (a *anchor) play(frame int64, w *worker) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.relays(w) || !a.spec.Music.On || a.spec.Mute || a.player == nil {
		return false
	}
	if p := w.routes.place(a.at.Addr()); p == nil || !p.held && (!p.confirmed || !p.yields(w.now)) {
		return false // Music is not handed back, so the next holder's would play over it.
	}
	p, news := []byte(a.player.Next(w.plain[:], frame, a.spec.Music.PayloadType)), a.news()
	if p == nil {
		p = a.player.KeepAlive(w.plain[:], frame)
	}
	ready := p != nil && a.prepare(p, fromMusic, w)
	if a.news() != news {
		w.relay.announce(a)
	}
	return ready
}
