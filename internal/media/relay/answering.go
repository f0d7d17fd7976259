package relay

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"stayline/internal/base/clock"
	"stayline/internal/media"
	"stayline/internal/media/keypad"
	"stayline/internal/media/packet"
	"stayline/internal/media/playback"
	"stayline/internal/media/tape"
)

// answering is what an anchor has while the cluster itself talks with its end. An ordinary call's has none.
type answering struct {
	spec      media.Spec         // The last that it followed.
	prompt    *playback.Playback // Nil once the prompt has ended.
	unplayed  bool               // The prompt that has ended lacked a file.
	music     *playback.Playback // For an end that has only Opus.
	listener  *keypad.Listener
	recording *tape.Recording
	repeatAt  time.Duration
}

// answer has an installed anchor follow its Spec's prompt, keys and tap. Opens says that the Spec is its first.
func (r *Relay) answer(a *anchor, opens bool) {
	spec := &a.spec
	wanted := spec.Codecs != media.Codecs{} || spec.Prompt.Number != 0 || spec.Keys.On || spec.Tap.File != ""
	if !wanted && a.answering == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !wanted {
		a.stopAnswering()
		return
	}
	if a.answering == nil {
		a.answering = &answering{}
	}
	r.followPrompt(a.answering, spec, opens)
	r.followKeys(a, opens)
	r.followTap(a)
	a.answering.spec = *spec
}

func (r *Relay) followPrompt(s *answering, spec *media.Spec, opens bool) {
	recoded := spec.Codecs.Play != s.spec.Codecs.Play && s.prompt != nil
	if spec.Prompt == s.spec.Prompt && !recoded {
		return
	}
	var skip time.Duration
	if opens || spec.Prompt == s.spec.Prompt {
		skip = spec.Prompt.Skipped(media.InstantOf(clock.Now()))
	}
	s.prompt.Stop()
	if s.prompt, s.unplayed = nil, false; spec.Prompt.Number != 0 {
		s.prompt = r.library.Play(spec.Prompt, spec.Codecs.Play, skip)
	}
}

func (r *Relay) followKeys(a *anchor, opens bool) {
	switch s := a.answering; {
	case !a.spec.Keys.On:
		s.listener = nil
	case s.listener == nil || a.spec.RestartsKeys(&s.spec):
		s.listener, a.hasNews = keypad.New(rand.Uint64()|1, a.spec.Keys, opens && !a.allocated, r.now()), true
		r.announce(a)
	default:
		s.listener.Follow(a.spec.Keys)
	}
}

func (r *Relay) followTap(a *anchor) {
	s := a.answering
	if a.spec.Tap.File == s.spec.Tap.File {
		if s.recording != nil {
			s.recording.Follow(&a.spec)
		}
		return
	}
	s.recording.Stop()
	if s.recording = nil; a.spec.Tap.File != "" {
		s.recording = r.recorder.Start(&a.spec, r.config.Incarnation, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.hasNews, a.urgent = true, true
			r.announce(a)
		})
	}
}

// cueOpus plays music to an end without G.711.
func (r *Relay) cueOpus(a *anchor, starts bool) {
	s, m := a.answering, &a.spec.Music
	wanted := m.On && m.PayloadType == media.Silence && a.spec.Codecs.Play == media.Opus
	if starts || !wanted {
		s.music.Stop()
		s.music = nil
	}
	if wanted && s.music == nil {
		s.music = r.library.Loop(a.player.Samples(), media.Opus)
	}
}

// The rest runs under the anchor's lock.

func (a *anchor) stopAnswering() {
	if s := a.answering; s != nil {
		s.prompt.Stop()
		s.music.Stop()
		s.recording.Stop()
		a.answering = nil
	}
}

// isAnswered reports whether the end may be played a prompt, a mix or silence.
func (a *anchor) isAnswered() bool {
	return a.prompting() || a.seat != nil || a.answering != nil && !a.spec.Peer.IsValid()
}

func (a *anchor) prompting() bool { return a.answering != nil && a.answering.prompt != nil }

func (a *anchor) nextOfPrompt() (payload []byte, prompting bool) {
	if !a.prompting() {
		return nil, false
	}
	payload, over := a.answering.prompt.Next()
	if over {
		a.answering.unplayed = a.answering.prompt.LacksFile()
		a.answering.prompt.Stop()
		a.answering.prompt, a.hasNews, a.urgent = nil, true, true
	}
	return payload, !over
}

// overhear takes each RTP packet from the end of an anchor that is answering.
func (a *anchor) overhear(p packet.RTP, now time.Duration) {
	s, codecs := a.answering, &a.spec.Codecs
	if s.listener != nil && s.listener.Hear(p, codecs.IsKeypad(p.PayloadType()), now) {
		a.hasNews = true
	}
	if codec := codecs.Of(p.PayloadType()); s.recording != nil && codec != media.NoCodec && !a.prompting() {
		s.recording.Hear(p, codec)
	}
}

// leaveKeys has the anchors of a released address report how far they have listened, for as long as they still do.
// Only a report of flowing audio leaves such an anchor, so this cannot wait for the sweep.
func (r *Relay) leaveKeys(ip netip.Addr) {
	time.AfterFunc(media.StoppedAfter/4, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.closed || r.tenures[ip].released == 0 {
			return
		}
		if r.routes.Load().place(ip).yields(r.now()) {
			r.leaveKeys(ip)
		}
		for a := range r.anchors.On(ip) {
			if a.leaveKeys() {
				r.announce(a)
			}
		}
	})
}

// leaveKeys reports whether there is news.
func (a *anchor) leaveKeys() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	news := a.answering != nil && a.answering.listener != nil && a.answering.listener.Leave()
	a.hasNews, a.urgent = a.hasNews || news, a.urgent || news
	return news
}

// fill adds to a report, and reports whether the call has to act on that.
func (s *answering) fill(report *media.Report) bool {
	if s.prompt == nil {
		report.Played, report.Unplayed = s.spec.Prompt.Number, s.unplayed
	}
	if s.listener != nil {
		report.Keyed = s.listener.Keyed()
	}
	if s.recording != nil {
		report.Taped = new(s.recording.Taped())
	}
	return report.Pressing()
}
