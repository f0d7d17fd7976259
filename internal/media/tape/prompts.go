package tape

import (
	"math"

	"github.com/zaf/g711"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// prompts lays what an end is played over the speech that was meant for it, so that a recording has both.
type prompts struct {
	reel
	lasts span // The last run of turns that had a prompt.
	// before is the last turn's chunk, if that had one. The next overlaps it, and must keep its sound there.
	before media.Chunk
}

// Played takes a packet of a prompt for the end.
func (c *Conversation) Played(p packet.RTP) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.played.add(p, c.track.CodecOf(c.far(), p.PayloadType()), c.zero)
}

func (p *prompts) wind(packets backlog) span {
	for _, next := range packets {
		p.add(next)
	}
	if len(p.audio) > 0 {
		if p.lasts.until = p.end(); p.before.Audio == nil {
			p.lasts.from = p.from
		}
	}
	return span{p.from, p.end()}
}

// unload adds what the reel has to one channel of a chunk.
func (p *prompts) unload(to media.Chunk, channel int) {
	for i := channel; i < len(p.before.Audio); i += media.Channels {
		if at := int(p.before.Offset-to.Offset) + i; at >= 0 && at < len(to.Audio) {
			to.Audio[at] = sum(to.Audio[at], p.before.Audio[i])
		}
	}
	for i, code := range p.audio {
		at := int(media.Channels*p.from-to.Offset) + media.Channels*i + channel
		to.Audio[at] = sum(to.Audio[at], code)
	}
	if p.before = (media.Chunk{}); len(p.audio) > 0 {
		p.before = to
	}
	p.audio, p.from = p.audio[:0], 0
}

func sum(a, b byte) byte {
	switch {
	case b == media.Absent:
		return a
	case a == media.Absent:
		return b
	}
	total := int(g711.DecodeUlawFrame(a)) + int(g711.DecodeUlawFrame(b))
	if code := g711.EncodeUlawFrame(int16(min(max(total, -math.MaxInt16), math.MaxInt16))); code != media.Absent {
		return code
	}
	return media.Quiet
}
