package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/media"
	"stayline/internal/media/music"
	"stayline/internal/media/playback"
)

// cue starts or stops an installed anchor's music or tone, given what it had before. It runs under Relay.mu.
func (r *Relay) cue(a *anchor, before media.Music) {
	m, now := a.spec.Music, r.now()
	_, played := r.playing[a]
	plays := m.On || m.Tone != media.NoTone
	starts := plays && (!played || m.On != before.On || m.Name != before.Name || m.Tone != before.Tone)
	var samples []int16
	if starts {
		samples = r.samplesOf(m)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ringing.order(m.Tone != media.NoTone, m.PayloadType, now)
	if plays || a.isAnswered() {
		if r.playing[a] = struct{}{}; a.player == nil {
			a.player = music.NewPlayer()
		}
		select {
		case r.cued <- struct{}{}:
		default:
		}
	} else if !a.ringing.insists(now) {
		delete(r.playing, a)
	}
	if plays {
		a.player.SetDynamic(m.Dynamic)
	}
	if starts {
		a.player.Cue(samples)
	}
	if a.answering != nil {
		r.cueOpus(a, starts)
	}
}

// samplesOf returns nil for the built-in music.
func (r *Relay) samplesOf(m media.Music) []int16 {
	switch {
	case m.Tone != media.NoTone:
		return music.Ringing(m.Tone)
	case m.Name != "" && r.config.Music != nil:
		return r.config.Music(m.Name)
	}
	return nil
}

// playMusic sends each listener a packet every frame. After a stall it skips what it missed.
func (r *Relay) playMusic(ctx context.Context) {
	music.BuiltIn() // Made now, so that no hold waits for it.
	playback.Silence(media.Opus)
	ticker := time.NewTicker(music.FrameTime)
	defer ticker.Stop()
	w, start := r.musician, r.now()
	var listeners []*anchor
	var last int64
	for cued := r.cued; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-cued:
			// Each tick must fall early in its frame, or a late one would skip the next.
			clock.Pause(ctx, music.FrameTime-(r.now()-start)%music.FrameTime)
			ticker.Reset(music.FrameTime)
			cued = nil
		}
		r.mu.Lock()
		listeners = slices.AppendSeq(listeners[:0], maps.Keys(r.playing))
		r.mu.Unlock()
		if len(listeners) == 0 {
			ticker.Stop()
			cued = r.cued
		}
		w.begin()
		if frame := int64((w.now - start) / music.FrameTime); frame > last {
			last = frame
			for _, a := range listeners {
				w.playTo(a, frame)
			}
		}
		w.finish(false)
	}
}

func (w *worker) playTo(a *anchor, frame int64) {
	ready := false
	if w.relay.contain(func() { ready = a.play(frame, w) }); !ready {
		return
	}
	if arrival, inward := w.send(); inward {
		w.step(&arrival, &lot{}) // Music is not worth parking.
	}
}

// play makes w.out the end's next packet of a prompt, a tone, music or silence, if it is to have one.
func (a *anchor) play(frame int64, w *worker) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.relays(w) || a.player == nil || a.lacksKeys() { // So a browser hears a prompt from its start.
		return false
	}
	if p := w.routes.place(a.at.Addr()); p == nil || !p.held && (!p.confirmed || !p.yields(w.now)) {
		return false // Music is not handed back, so the next holder's would play over it.
	}
	if a.seat != nil && !a.keepSeat(frame, w) {
		return false
	}
	news := a.news()
	prompt, prompting := a.nextOfPrompt() // It takes its time though the end is muted.
	ready := false
	if !a.spec.Mute {
		p := a.compose(prompt, prompting, frame, w)
		if prompting && p != nil && a.conversation != nil {
			a.conversation.Played(p)
		}
		ready = p != nil && a.prepare(p, fromMusic, w)
	}
	if ready && a.seat != nil {
		a.seat.played = frame
	}
	if a.news() != news {
		w.relay.announce(a)
	}
	return ready
}

func (a *anchor) compose(prompt []byte, prompting bool, frame int64, w *worker) (p []byte) {
	buffer, m := w.plain[:], &a.spec.Music
	switch {
	case prompting:
		p = a.carry(buffer, frame, prompt)
	case a.rings(w.now):
		p = a.player.Next(buffer, frame, a.ringing.payloadType)
	case a.answering != nil && a.answering.music != nil:
		payload, _ := a.answering.music.Next()
		p = a.carry(buffer, frame, payload)
	case m.On && m.Tone == media.NoTone:
		p = a.player.Next(buffer, frame, m.PayloadType)
	case a.answering != nil && !a.spec.Peer.IsValid() && !a.mixedWithin(unfedAfter, w.now):
		p = a.carry(buffer, frame, nil)
	default:
		return nil
	}
	if p == nil {
		return a.player.KeepAlive(buffer, frame)
	}
	return p
}

// carry sends silence in place of no payload.
func (a *anchor) carry(buffer []byte, frame int64, payload []byte) []byte {
	if payload == nil {
		payload = playback.Silence(a.spec.Codecs.Play)
	}
	return a.player.Carry(buffer, frame, &a.spec.Codecs, payload)
}
