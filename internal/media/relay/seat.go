package relay

import (
	"cmp"
	"net/netip"
	"time"

	"stayline/internal/base/level"
	"stayline/internal/media"
	"stayline/internal/media/link"
	"stayline/internal/media/mixer"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
)

const (
	// An end whose mixer has sent nothing for unmixedAfter hears its peer again. One without a peer is sent silence after unfedAfter.
	unmixedAfter, unfedAfter = 5 * music.FrameTime, time.Second
	// eagerTime is how long after a change of the routes a silent seat shows itself at every frame, since its mixer may be new.
	eagerTime = time.Second
	// maxSlip is how many frames a mixer's count may be off the anchor's before it is taken for another's.
	maxSlip = 10
)

// seat is an anchor's part in a mix. All of it runs under the anchor's lock.
type seat struct {
	// mixer is the mix's address according to routes.
	mixer  netip.Addr
	routes *routes

	since           time.Duration // When it had its first frame.
	sentAt, mixedAt time.Duration
	keptAt          time.Duration // When it last sent its account.
	voicedAt        time.Duration // When its mix last had anybody's audio.
	allowance       allowance
	// Frames are counted as the anchor's own sounds count them. Offset is added to the mixer's count.
	tick, played int64
	offset       uint32
	press        press
	account      mixer.Account
	presence     packet.Presence
	lack         [2]uint32 // The last that was recorded.
}

func (s *seat) locate(mix *media.Mix, w *worker) netip.Addr {
	if s.routes != w.routes {
		s.mixer, s.routes = mix.Address(w.routes.view), w.routes
	}
	return s.mixer
}

// followMix comes before the anchor's Spec is replaced.
func (a *anchor) followMix(spec *media.Spec) {
	switch {
	case !spec.Mix.Seated():
		a.seat = nil
	case a.seat == nil:
		party := string(spec.Call) // It stays the same at another anchor.
		if spec.Peer.IsValid() {
			party += a.at.String() // Both of the call's ends have a seat.
		}
		a.seat = &seat{account: mixer.NewAccount(party, !a.spec.Anchor.IsValid() && (!a.allocated || spec.Epoch > 1))}
	default:
		a.seat.routes = nil
	}
}

// speak passes an RTP packet of the end's to its mixer.
func (a *anchor) speak(p packet.RTP, w *worker) {
	codec := a.spec.Codecs.Of(p.PayloadType())
	if len(p.Payload()) == 0 { // A keep-alive, which the mixer would take for an account.
		codec = media.NoCodec
	}
	audible := a.spec.Mix.Speaks != 0 && !a.orders.holds && (!a.prompting() || a.orders.peer.IsValid())
	if a.seat.presence.Hear(p, w.now); a.seat.account.Follow(p, audible, codec != media.NoCodec) {
		a.renderAccount(w)
	}
	if codec == media.NoCodec || !audible {
		return
	}
	if a.seat.account.Spoke(); a.seat.allowance.take(w.now) {
		a.tellMixer(mixer.Frame{Codec: codec, SSRC: p.SSRC(), Timestamp: p.Timestamp(), Payload: p.Payload()}, w)
	}
}

func (a *anchor) renderAccount(w *worker) {
	s, f := a.seat, a.seat.account.Frame()
	if s.presence.Sign(a.heard); a.orders.holds || a.spec.Mix.Speaks == 0 {
		s.presence = packet.Presence{}
	}
	s.keptAt, f.Missed = w.now, s.presence.Missed(w.now) > 0 && w.routes.view.Level >= level.Four
	a.tellMixer(f, w)
}

func (a *anchor) tellMixer(f mixer.Frame, w *worker) {
	mix := &a.spec.Mix
	at := a.seat.locate(mix, w)
	own, to := w.routes.place(a.at.Addr()), w.routes.place(at)
	if own == nil || to == nil {
		return
	}
	f.ID, f.Speaks, f.Hears, f.Play, a.seat.sentAt = mix.ID, mix.Speaks, mix.Hears, a.spec.Codecs.Play, w.now
	f.Records = mix.Hears != 0 && a.recordsMix()
	w.voiceEntry = link.Entry{ // The port keeps the seats apart wherever their packets wait.
		Kind: link.Voice, From: a.at, To: netip.AddrPortFrom(at, a.at.Port()), FromEpoch: cmp.Or(own.released, own.epoch), Data: f.AppendTo(w.voiceFrame[:0]),
	}
	w.toMixer(&w.voiceEntry, to)
}

// keepSeat is called for each frame of the anchor's own sounds. It reports false if the mixer's sound has filled that one.
func (a *anchor) keepSeat(frame int64, w *worker) (free bool) {
	s, every := a.seat, mixer.KeepEvery
	if s.since = cmp.Or(s.since, w.now); w.now-w.routes.made < eagerTime {
		every = music.FrameTime / 2
	}
	if s.tick = frame; a.spec.Mix.Hears != 0 && w.now-s.sentAt >= every || a.spec.Mix.Speaks != 0 && w.now-s.keptAt >= mixer.KeepEvery {
		a.renderAccount(w)
	}
	return frame > s.played
}

// mixedWithin reports whether the end has lately been sent a mixer's sound.
func (a *anchor) mixedWithin(span, now time.Duration) bool {
	return a.seat != nil && a.spec.Mix.Hears != 0 && a.seat.mixedAt != 0 && now-a.seat.mixedAt < span
}

// deliverMixed is deliver for a mixer's frame. It must be of the end's present mix, mixer and channels.
func (a *anchor) deliverMixed(e *link.Entry, w *worker) bool {
	s, mix := a.seat, &a.spec.Mix
	f, ok := mixer.Parse(e.Data)
	switch {
	case !ok || s == nil || f.ID != mix.ID || f.Hears&^mix.Hears != 0 || f.Codec != a.spec.Codecs.Play && !f.Sifted || e.From.Addr() != s.locate(mix, w):
		return false
	case w.leftBehind(e):
		olderEpoch.Inc()
		return false
	case s.tick == 0 || a.player == nil:
		return false
	}
	if a.recordMixed(&f, w); f.Sifted {
		return false
	}
	if f.Speaks != 0 {
		s.voicedAt = w.now
	}
	if s.mixedAt = w.now; a.orders.deaf || a.prompting() || a.rings(w.now) {
		return false
	}
	frame := s.tick + int64(int32(f.Timestamp+s.offset-uint32(s.tick)))
	if max(frame-s.tick, s.tick-frame) > maxSlip {
		frame = max(s.tick, s.played+1)
		s.offset = uint32(frame) - f.Timestamp
	}
	if frame <= s.played {
		return false
	}
	s.played = frame
	return a.prepare(a.carry(w.plain[:], frame, f.Payload), fromMusic, w)
}
