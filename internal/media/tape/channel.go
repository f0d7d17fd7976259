package tape

import (
	"math"

	"stayline/internal/media"
)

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
	lag      lag
	newest   heard
	keyed    bool   // That is a key's, and so does not say that silence follows.
	unsure   bool   // Nothing came either way for a turn since, so only its next packet will show whether speech was lost.
	covered  int64  // Up to where the sender is accounted for.
	presumed int64  // The last turn that took the sender for silent.
	hushed   []span // The suppressed silence that is in no chunk yet.
	reached  int64  // Where the newest packet ends.
	prompted span   // The last prompt that was played over it.
	lost     []span // The losses that other sound would hide, and that no chunk marks yet.
}

// wind puts the packets on the reel, and widens a span to what the channel then has.
func (c *channel) wind(now int64, whole span, more bool) span {
	packets := c.lag.pass(&c.reel, c.packets, now, more)
	packets.backdate()
	for _, p := range packets {
		unbroken := p.ssrc == c.newest.ssrc && p.sequence == c.newest.sequence+1
		placed := span{p.arrival, p.arrival}
		if p.codec != media.NoCodec {
			// A stream that is far behind its timestamps was not silent.
			unbroken = unbroken && (c.catchingUp || !p.continues(c.last) || c.lastAt+p.aheadOf(c.last) >= p.arrival-slip)
			placed = c.place(p, unbroken)
		}
		if unbroken {
			c.hush(placed.from)
		} else {
			c.noteBreak(p, placed.from)
		}
		c.newest, c.covered, c.reached = p, max(c.covered, placed.until), max(c.reached, placed.until)
	}
	// A turn that is late follows a freeze, in which the sender may have spoken.
	if c.newest.codec == media.NoCodec && !c.keyed && len(c.lag.held) == 0 && c.covered > 0 && now-max(c.covered, c.presumed) < lateTurn {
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

// place puts speech on the reel. If a stream begins anew, it marks the earlier speech that it will overwrite.
func (c *channel) place(p heard, unbroken bool) span {
	if unbroken {
		c.catchUp(p)
	}
	late, before := p.continues(c.last) && int16(p.sequence-c.last.sequence) < 0, c.lastAt+c.needed
	if c.add(p); !late {
		c.mark(span{c.lastAt, before})
	}
	return span{c.lastAt, c.end()}
}

// cutOff marks the speech that lies ahead of its time as the recording stops here, both where it was said and where it lies.
func (c *channel) cutOff() {
	now := c.last.arrival // The next holder may have had the packets since.
	if lead := c.lastAt + c.needed - now; lead >= leastMarked {
		c.mark(span{now - lead, now + lead})
	}
}

func (c *channel) mark(lost span) {
	if lost.until-lost.from >= leastMarked {
		c.lost = append(c.lost, lost)
	}
}

// noteBreak marks what was lost before a packet, where a prompt or presumed silence has filled its place.
func (c *channel) noteBreak(p heard, at int64) {
	hidden := span{math.MaxInt64, 0}.with(span{max(c.covered, c.prompted.from), min(at, c.prompted.until)})
	missed := int64(int16(p.sequence-c.newest.sequence)) - 1
	if from := max(c.reached, at-min(missed*packetLength, maxHush)); p.ssrc == c.newest.ssrc && from < c.covered {
		hidden = hidden.with(span{from, at})
	}
	c.mark(hidden)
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
