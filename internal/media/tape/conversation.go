package tape

import (
	"bytes"
	"errors"
	"iter"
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
	// longestMissed bounds the final silence that is marked. A party that is cut off is cleared sooner.
	longestMissed = 2 * time.Minute
	// A loss of leastMarked is worth a mark.
	leastMarked, packetLength = 5 * packetLength, int64(packetTime / sampleTime)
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
	prompts  prompts
	warning  sync.Once
	storing  sync.WaitGroup
	trial    trial

	mu      sync.Mutex
	chunk   media.Chunk // What names its chunks.
	waiting [media.Channels]backlog
	played  backlog // Of prompts.
	lacked  []span  // By a mixer.
	lacking span    // By it, unless a party who is missed turns out to have been silent.
	senders [media.Channels]packet.Presence
	before  [media.Channels]*heard // From Follows, until the next turn.
	mixed   mixed
	keyed   [media.Channels]bool // The last packet was a key's.
}

// Converse records for the Spec's Track until Stop.
func (r *Recorder) Converse(spec *media.Spec, holder ident.Incarnation) *Conversation {
	c := &Conversation{
		recorder: r, track: spec.Track, zero: zeroOf(spec.Track.From), stop: make(chan struct{}),
		chunk: media.Chunk{File: spec.Track.File, Call: spec.Call, Epoch: spec.Epoch, Holder: holder},
	}
	c.trial.begin(&c.track)
	for i := range c.channels {
		c.channels[i].marksHoles = true
	}
	c.prompts.marksHoles = true
	r.group.Go(c.run)
	return c
}

// Records reports whether the Conversation, which may be nil, is the one for a Track. One that runs ends its trial.
func (c *Conversation) Records(track media.Track) bool {
	return c != nil && c.trial.follow(c.track, track)
}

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
func (c *Conversation) Heard(p packet.RTP) { c.hear(c.far(), p, false) }

// HeardIn is Heard for a packet whose payload type is not of the end's own session.
func (c *Conversation) HeardIn(codec media.Codec, p packet.RTP) { c.take(c.far(), codec, p, false) }

// Reported takes the arrival of RTCP, which shows that its sender is there.
func (c *Conversation) Reported(fromEnd bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.senders[c.channelOf(fromEnd)].Sign(time.Since(c.zero))
}

// Follows names a sender's last packet before the recording. Its next one then shows whether it was silent meanwhile.
func (c *Conversation) Follows(fromEnd bool, ssrc uint32, sequence uint16) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.before[c.channelOf(fromEnd)] = &heard{codec: media.PCMU, ssrc: ssrc, sequence: sequence, arrival: int64(time.Since(c.zero) / sampleTime)}
}

func (c *Conversation) channelOf(fromEnd bool) uint8 {
	if fromEnd {
		return c.far() ^ 1
	}
	return c.far()
}

// far is the channel of what the end is sent.
func (c *Conversation) far() uint8 { return c.track.Channel&1 ^ 1 }

func (c *Conversation) hear(channel uint8, p packet.RTP, muted bool) {
	c.take(channel, c.track.CodecOf(channel, p.PayloadType()), p, muted)
}

func (c *Conversation) take(channel uint8, codec media.Codec, p packet.RTP, muted bool) {
	keyed := len(p.Payload()) == wordless && p.PayloadType() != typeComfortNoise && codec == media.NoCodec
	if muted || len(p.Payload()) <= wordless || p.PayloadType() == typeComfortNoise {
		codec = media.NoCodec
	} else if codec == media.NoCodec {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keyed[channel] = keyed
	c.senders[channel].Hear(p, time.Since(c.zero))
	if !c.waiting[channel].add(p, codec, c.zero) {
		lostAudio.Add(packetTime.Seconds())
	}
}

func (c *Conversation) run() {
	recordings.Inc()
	defer recordings.Dec()
	timer := time.NewTimer(rand.N(conversationTurn)) // A takeover starts hundreds at once.
	defer timer.Stop()
	for more := true; more; c.turn(more) {
		select {
		case <-timer.C:
			timer.Reset(conversationTurn)
		case <-c.stop:
			more = false
		case <-c.recorder.running.Done():
			more = false
		}
	}
	if c.recorder.running.Err() == nil { // Otherwise an heir goes on.
		c.markFinalSilence()
	}
	for i := range c.channels {
		c.channels[i].cutOff()
	}
	if c.storeLosses(); !c.endTrial() {
		return
	}
	end := media.Channels * max(int64(time.Since(c.zero)/sampleTime), c.channels[0].covered, c.channels[1].covered, c.prompts.lasts.until)
	mark := c.chunk
	mark.File, mark.Offset = media.PartName(mark.File, end/media.PartBytes), end%media.PartBytes
	c.storing.Wait()
	c.recorder.markEnd(mark)
}

// turn stores all that has come since the last. Its chunk may overlap that one, which has a hole for each late packet.
func (c *Conversation) turn(more bool) {
	goesOn := more || c.recorder.running.Err() != nil // At an heir, then.
	c.mu.Lock()
	deaf := len(c.waiting[0])+len(c.waiting[1]) == 0
	for i := range c.channels {
		c.channels[i].packets, c.waiting[i] = c.waiting[i], c.channels[i].packets[:0]
		if p := c.before[i]; p != nil {
			c.channels[i].newest, c.channels[i].covered, c.channels[i].reached, c.before[i] = *p, p.arrival, p.arrival, nil
		}
		c.channels[i].keyed = c.keyed[i]
		c.channels[i].unsure = goesOn && len(c.channels[i].packets) == 0 && (deaf || c.channels[i].unsure)
	}
	far, played := &c.channels[c.far()], c.played
	far.lost, c.lacked, c.played = c.lacked, nil, nil
	c.mu.Unlock()
	now, whole := int64(time.Since(c.zero)/sampleTime), span{math.MaxInt64, 0}
	c.recorder.decode(func() {
		whole = whole.with(c.prompts.wind(played))
		far.prompted = c.prompts.lasts
		for i := range c.channels {
			whole = c.channels[i].wind(now, whole, more)
		}
	})
	if c.storeLosses(); whole.from >= whole.until {
		return
	}
	chunk := c.chunk
	chunk.Offset, chunk.Audio = media.Channels*whole.from, bytes.Repeat([]byte{media.Absent}, media.Channels*int(whole.until-whole.from))
	for i := range c.channels {
		c.channels[i].unload(chunk.Audio[i:], whole.from)
	}
	c.prompts.unload(chunk, int(c.far()))
	c.store(chunk.Parts())
}

// markFinalSilence marks what no later packet will tell from a loss, where presumed silence or other voices fill its place.
func (c *Conversation) markFinalSilence() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Since(c.zero)
	for i := range c.channels {
		last := func(length time.Duration) span {
			return span{int64((now - min(length, longestMissed)) / sampleTime), int64(now / sampleTime)}
		}
		switch missed := c.senders[i].Missed(now); {
		case c.channels[i].covered <= c.channels[i].reached:
		case missed > 0:
			c.channels[i].mark(last(missed))
		default:
			doubted := last(c.senders[i].Unproved(now))
			c.store(c.chunk.DoubtMarks(i, doubted.from, doubted.until))
		}
	}
	c.channels[c.far()].mark(c.lacking)
}

func (c *Conversation) storeLosses() {
	for i := range c.channels {
		for _, lost := range c.channels[i].lost {
			c.store(c.chunk.LossMarks(i, lost.from, lost.until))
		}
		c.channels[i].lost = nil
	}
}

func (c *Conversation) store(chunks iter.Seq[media.Chunk]) {
	if c.holdBack(chunks) {
		return
	}
	for part := range chunks {
		c.storing.Add(1)
		c.recorder.store(part, func(err error) {
			defer c.storing.Done()
			if err != nil && !errors.Is(err, errSpooled) {
				lostAudio.Add(float64(len(part.Audio)) / media.Channels / media.SampleRate)
				c.warning.Do(func() { c.recorder.warn(part.File, err) })
			}
		})
	}
}
