package tape

import (
	"bytes"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

const (
	// conversationTurn leaves half a second for the store, within the second that a crash may cost.
	conversationTurn = 500 * time.Millisecond
	lateTurn         = int64(3 * conversationTurn / sampleTime)
	// maxHush bounds the suppressed silence that is filled in afterwards, and so a chunk.
	maxHush = 30 * media.SampleRate
	// A payload of up to wordless bytes is a key (RFC 4733), or a codec's mark for silence.
	wordless, typeComfortNoise = 4, 13
)

// Conversation is one holder's part of a media.Track. None of its methods blocks.
type Conversation struct {
	recorder *Recorder
	track    media.Track
	zero     time.Time // Of offset 0.
	stop     chan struct{}
	channels [media.Channels]channel
	warning  sync.Once
	storing  sync.WaitGroup

	mu      sync.Mutex
	chunk   media.Chunk // What names its chunks.
	waiting [media.Channels]backlog
	mixed   mixed
	keyed   [media.Channels]bool // The last packet was a key's.
}

// Converse records for the Spec's Track until Stop.
func (r *Recorder) Converse(spec *media.Spec, holder ident.Incarnation) *Conversation {
	c := &Conversation{
		recorder: r, track: spec.Track, zero: zeroOf(spec.Track.From), stop: make(chan struct{}),
		chunk: media.Chunk{File: spec.Track.File, Call: spec.Call, Epoch: spec.Epoch, Holder: holder},
	}
	for i := range c.channels {
		c.channels[i].marksHoles = true
	}
	r.group.Go(c.run)
	return c
}

// Records reports whether the Conversation, which may be nil, is the one for a Track.
func (c *Conversation) Records(track media.Track) bool { return c != nil && c.track == track }

// Stop ends a Conversation, which may be nil. What it has is still stored.
func (c *Conversation) Stop() {
	if c != nil {
		close(c.stop)
	}
}

// Said takes a packet from the end.
func (c *Conversation) Said(p packet.RTP) { c.hear(c.track.Channel&1, p, false) }

// Withheld takes a packet from an end that is muted, and records silence in its place.
func (c *Conversation) Withheld(p packet.RTP) { c.hear(c.track.Channel&1, p, true) }

// Heard takes a packet for the end.
func (c *Conversation) Heard(p packet.RTP) { c.hear(c.track.Channel&1^1, p, false) }

func (c *Conversation) hear(channel uint8, p packet.RTP, muted bool) {
	codecs := media.Codecs{Opus: c.track.Opus[channel]}
	codec := codecs.Of(p.PayloadType())
	if muted || len(p.Payload()) <= wordless || p.PayloadType() == typeComfortNoise {
		codec = media.NoCodec
	} else if codec == media.NoCodec {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keyed[channel] = len(p.Payload()) == wordless && p.PayloadType() != typeComfortNoise && codecs.Of(p.PayloadType()) == media.NoCodec
	if !c.waiting[channel].add(p, codec, c.zero) {
		lostAudio.Add(packetTime.Seconds())
	}
}

func (c *Conversation) run() {
	recordings.Inc()
	defer recordings.Dec()
	timer := time.NewTimer(rand.N(conversationTurn)) // A takeover starts hundreds at once.
	defer timer.Stop()
	for more := true; more; c.turn(more || c.recorder.running.Err() != nil) {
		select {
		case <-timer.C:
			timer.Reset(conversationTurn)
		case <-c.stop:
			more = false
		case <-c.recorder.running.Done():
			more = false
		}
	}
	end := media.Channels * max(int64(time.Since(c.zero)/sampleTime), c.channels[0].covered, c.channels[1].covered)
	mark := c.chunk
	mark.File, mark.Offset = media.PartName(mark.File, end/media.PartBytes), end%media.PartBytes
	c.storing.Wait()
	c.recorder.markEnd(mark)
}

// turn stores all that has come since the last. Its chunk may overlap that one, which has a hole for each late packet.
func (c *Conversation) turn(goesOn bool) {
	c.mu.Lock()
	deaf := len(c.waiting[0])+len(c.waiting[1]) == 0
	for i := range c.channels {
		c.channels[i].packets, c.waiting[i] = c.waiting[i], c.channels[i].packets[:0]
		c.channels[i].keyed = c.keyed[i]
		c.channels[i].unsure = goesOn && len(c.channels[i].packets) == 0 && (deaf || c.channels[i].unsure)
	}
	c.mu.Unlock()
	now, whole := int64(time.Since(c.zero)/sampleTime), span{math.MaxInt64, 0}
	c.recorder.decode(func() {
		for i := range c.channels {
			whole = c.channels[i].wind(now, whole)
		}
	})
	if whole.from >= whole.until {
		return
	}
	chunk := c.chunk
	chunk.Offset, chunk.Audio = media.Channels*whole.from, bytes.Repeat([]byte{media.Absent}, media.Channels*int(whole.until-whole.from))
	for i := range c.channels {
		c.channels[i].unload(chunk.Audio[i:], whole.from)
	}
	for part := range chunk.Parts() {
		c.storing.Add(1)
		c.recorder.store(part, func(err error) {
			defer c.storing.Done()
			if err != nil {
				lostAudio.Add(float64(len(part.Audio)) / media.Channels / media.SampleRate)
				c.warning.Do(func() { c.recorder.warn(part.File, err) })
			}
		})
	}
}

type span struct{ from, until int64 }

func (s span) with(other span) span {
	if other.from >= other.until {
		return s
	}
	return span{min(s.from, other.from), max(s.until, other.until)}
}

// channel is one direction of a Conversation. It tells the silence that a sender has suppressed from audio that was lost.
type channel struct {
	reel
	packets  backlog
	newest   heard
	keyed    bool   // That is a key's, and so does not say that silence follows.
	unsure   bool   // Nothing came either way for a turn since, so only its next packet will show whether speech was lost.
	covered  int64  // Up to where the sender is accounted for.
	presumed int64  // The last turn that took the sender for silent.
	hushed   []span // The suppressed silence that is in no chunk yet.
}

// wind puts the packets on the reel, and widens a span to what the channel then has.
func (c *channel) wind(now int64, whole span) span {
	c.packets.backdate()
	for _, p := range c.packets {
		unbroken := p.ssrc == c.newest.ssrc && p.sequence == c.newest.sequence+1
		placed := span{p.arrival, p.arrival}
		if p.codec != media.NoCodec {
			// A stream that is far behind its timestamps was not silent. As it catches up, it has no room for all its speech.
			unbroken = unbroken && (!p.continues(c.last) || c.lastAt+p.aheadOf(c.last) >= p.arrival-slip)
			c.add(p)
			placed = span{c.lastAt, c.end()}
		}
		if unbroken {
			c.hush(placed.from)
		}
		c.newest, c.covered = p, max(c.covered, placed.until)
	}
	// A turn that is late follows a freeze, in which the sender may have spoken.
	if c.newest.codec == media.NoCodec && !c.keyed && c.covered > 0 && now-max(c.covered, c.presumed) < lateTurn {
		if c.presumed = now; c.unsure {
			c.hush(now - maxHush + lateTurn)
		} else {
			c.hush(now)
		}
	}
	for _, hushed := range c.hushed {
		whole = whole.with(hushed)
	}
	return whole.with(span{c.from, c.end()})
}

func (c *channel) hush(until int64) {
	if until > c.covered {
		c.hushed, c.covered = append(c.hushed, span{max(c.covered, until-maxHush), until}), until
	}
}

// unload moves what the channel has to every other byte of a chunk that begins at the given sample.
func (c *channel) unload(to []byte, from int64) {
	for _, hushed := range c.hushed {
		for at := hushed.from; at < hushed.until; at++ {
			to[media.Channels*(at-from)] = media.Quiet
		}
	}
	for i, code := range c.audio {
		if code != media.Absent {
			to[media.Channels*(int(c.from-from)+i)] = code
		}
	}
	c.hushed, c.audio, c.from = c.hushed[:0], c.audio[:0], 0
}
