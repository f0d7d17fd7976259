package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/keypad"
	"stayline/internal/media/packet"
	"stayline/internal/media/spoken"
	files "stayline/internal/sounds"
)

// The model of an anchor that plays prompts, collects digits and records. The digits pass through the real listener.

const (
	// provisionedLength is that of every greeting in the directory.
	provisionedLength = 3 * time.Second
	sampleTime        = time.Second / media.SampleRate
	keypadType        = 101
	// A key is down for the first pressedPackets, and its end is sent three times.
	pressedPackets, keyPackets = 4, 7
)

// sounds is what the world knows of prompts, keys and recordings.
type sounds struct {
	// chunks is the store of recordings. It takes none until hungUntil.
	chunks    []media.Chunk
	hungUntil time.Duration
	// By an end's port: the prompts that it has heard any of, and its last sequence number.
	prompts   map[netip.AddrPort][]media.Prompt
	sequences map[netip.AddrPort]uint16
	talks     map[ident.CallID]*talk
}

type answering struct {
	promptEnds time.Duration
	played     bool
	listener   *keypad.Listener
	take       *take
	track      media.Chunk // What it has of its Track, and has not sent.
	tapedUntil time.Duration
	news       bool
	repeatAt   time.Duration // When to report again what the call has not acted on; 0 if there is nothing.
}

// take is one holder's part of a recording.
type take struct {
	media.Taped
	from, until time.Duration // The offsets of the audio that is in no chunk yet.
	pending     int
}

func (r *relay) instant() media.Instant { return media.InstantOf(r.in.loop.Now()) }

// follow acts on what is new in a Spec.
func (r *relay) follow(a *anchor, spec *media.Spec) {
	w, first := r.in.world, !a.Anchor.IsValid()
	if spec.Prompt != a.Prompt {
		if a.promptEnds, a.played = w.now+w.lengthOf(spec.Prompt.Sounds), false; first {
			a.promptEnds -= spec.Prompt.Skipped(r.instant())
		}
	}
	switch {
	case !spec.Keys.On:
		a.listener = nil
	case a.listener == nil || spec.RestartsKeys(&a.Spec):
		a.listener, a.news = keypad.New(w.rand.Uint64()|1, spec.Keys, first && !r.allocated[spec.Anchor], w.now), true
	default:
		a.listener.Follow(spec.Keys)
	}
	delete(r.allocated, spec.Anchor)
	if spec.Track != a.Track {
		r.tape(a)
		r.cutTrack(a)
	}
	if spec.Tap.File != a.Tap.File {
		r.cutChunk(a)
		if a.take = nil; spec.Tap.File != "" {
			a.take = &take{Taped: media.Taped{File: spec.Tap.File}}
		}
	}
}

func (w *world) lengthOf(all media.Sounds) (length time.Duration) {
	for kind, name := range all.All {
		switch kind {
		case media.IsSpoken:
			length += spoken.Length(name)
		case media.IsProvisioned:
			length += provisionedLength
		case media.IsFile:
			end, _ := w.recorded(name)
			length += end
		}
	}
	return length
}

func (a *anchor) prompting(now time.Duration) bool { return a.Prompt.Number != 0 && now < a.promptEnds }

// attend is called every listenEvery. It reports whether a report is due.
func (r *relay) attend(a *anchor, sending bool) bool {
	w := r.in.world
	if heard := w.sounds.prompts[a.Remote]; a.prompting(w.now) && r.reaches(a) && !slices.Contains(heard, a.Prompt) {
		w.note("%v hears %q", a.Remote, a.Prompt.Sounds)
		put(&w.sounds.prompts, a.Remote, append(heard, a.Prompt))
	}
	if a.Prompt.Number != 0 && !a.prompting(w.now) && !a.played {
		a.played, a.news = true, true
	}
	if source, sends := w.street.senderTo(a.Anchor); a.listener != nil && sends && sending {
		a.news = a.listener.Hear(w.nextPacket(source, media.TypePCMU, false, 0), false, w.now) || a.news
	}
	if a.take != nil {
		r.record(a, sending && !a.prompting(w.now))
	}
	return a.news || a.repeatAt != 0 && w.now >= a.repeatAt && r.complete(a, &media.Report{})
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// reaches reports whether what the anchor plays gets to its end.
func (r *relay) reaches(a *anchor) bool {
	return !a.Mute && a.Codecs.Play != media.NoCodec && r.in.world.routes[a.Anchor.Addr()].forwarding(a.Anchor) == a
}

// complete adds to a report, and reports whether the call has to act on that.
func (r *relay) complete(a *anchor, report *media.Report) bool {
	if a.played {
		report.Played = a.Prompt.Number
	}
	if a.listener != nil {
		report.Keyed = a.listener.Keyed()
	}
	if a.take != nil {
		report.Taped = new(a.take.Taped)
	}
	if a.news, a.repeatAt = false, 0; report.Pressing() {
		a.repeatAt = r.in.world.now + media.RepeatEvery
	}
	return report.Pressing()
}

func (r *relay) record(a *anchor, sending bool) {
	t, now := a.take, r.instant()
	over := a.Tap.Until != 0 && now >= a.Tap.Until
	if over {
		now = a.Tap.Until
	}
	if offset := now.Sub(a.Tap.From); sending && offset > t.until {
		if t.from == t.until {
			t.from = max(t.until, offset-listenEvery)
		}
		t.until, t.Spoke = offset, offset
	}
	if over || !sending || t.until-t.from > media.ChunkTime-listenEvery {
		r.cutChunk(a)
	}
	if over && t.pending == 0 && !t.Done {
		t.Done, a.news = true, true
	}
}

// cutChunk sends an anchor's audio to the store.
func (r *relay) cutChunk(a *anchor) {
	r.cutTrack(a)
	t := a.take
	if t == nil || t.from == t.until {
		return
	}
	length := t.until - t.from
	chunk := media.Chunk{
		Tenant: a.Tap.Tenant, File: a.Tap.File, Call: a.Call, Epoch: a.Epoch, Holder: r.in.self.Incarnation,
		Offset: int64(t.from / sampleTime), Audio: bytes.Repeat([]byte{0x20}, int(length/sampleTime)),
	}
	t.from, t.pending = t.until, t.pending+1
	r.store(chunk, func(stored bool) {
		if t.pending--; stored {
			t.Stored += length
		} else {
			t.Lost, a.news = t.Lost+length, true
		}
	})
}

func (r *relay) store(chunk media.Chunk, done func(stored bool)) {
	w := r.in.world
	giveUp := w.now + media.StoreTime
	var offer func()
	offer = func() {
		switch {
		case w.now >= w.sounds.hungUntil && !r.in.node.cut() && w.store.hasMajority():
			w.sounds.chunks = append(w.sounds.chunks, chunk)
			done(true)
		case w.now >= giveUp:
			done(false)
		default:
			r.in.renewer.later(listenEvery, offer)
		}
	}
	r.in.renewer.later(w.delay(lateCommit), offer)
}

// recorded returns where a file ends, and how much of it is in stored chunks.
func (w *world) recorded(file string) (end, audio time.Duration) {
	if sealed, is := files.ParseName(file); is {
		file = sealed.ID.String()
	}
	chunks := slices.DeleteFunc(slices.Clone(w.sounds.chunks), func(c media.Chunk) bool { return c.File != file })
	slices.SortFunc(chunks, func(a, b media.Chunk) int { return int(a.Offset - b.Offset) })
	for _, c := range chunks {
		from := time.Duration(c.Offset) * sampleTime
		until := max(end, from+time.Duration(len(c.Audio))*sampleTime)
		audio, end = audio+until-max(from, end), until
	}
	return end, audio
}

func (w *world) nextPacket(source netip.AddrPort, payloadType uint8, marked bool, timestamp uint32) packet.RTP {
	put(&w.sounds.sequences, source, w.sounds.sequences[source]+1)
	return packet.NewRTP(nil, payloadType, marked, w.sounds.sequences[source], timestamp, uint32(source.Port()))
}

// keyIn has an end press keys by RFC 4733, each for 80 ms and with a pause as long. It goes on whether or not anybody listens.
func (s *stage) keyIn(e *end, keys string) {
	w := s.world
	for _, key := range []byte(keys) {
		w.note("%v presses %c", e, key)
		began := uint32(w.now / sampleTime)
		for i := range keyPackets {
			p := w.nextPacket(e.Stream.Local(), keypadType, i == 0, began)
			p = append(p, keypad.Event(key, uint16(min(i+1, pressedPackets)*int(packetTime/sampleTime)), i >= pressedPackets)...)
			in := w.routes[e.anchor.Addr()]
			if a := in.forwarding(e.anchor); a != nil && a.listener != nil && !e.Over() && !slices.Contains(w.faults.unhearing, in.node) &&
				a.listener.Hear(p, a.Codecs.IsKeypad(keypadType), w.now) {
				in.relay.report(a)
			}
			s.wait()
		}
		s.wait()
	}
}

// playedTo returns the prompts of which an end has heard any part, in order.
func (w *world) playedTo(e *end) []media.Prompt { return w.sounds.prompts[e.Stream.Local()] }

// playingTo returns the prompt that an end hears now, and whether the cluster sends it any audio of its own, be it silence.
func (w *world) playingTo(e *end) (_ media.Sounds, fed bool) {
	in := w.routes[e.anchor.Addr()]
	a := in.forwarding(e.anchor)
	if a == nil || a.Remote != e.Stream.Local() || !in.relay.reaches(a) {
		return "", false
	}
	if a.prompting(w.now) {
		return a.Prompt.Sounds, true
	}
	return "", a.Music.On || !a.Peer.IsValid()
}
