package mixer

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"stayline/internal/media"
)

// MaxSpeakers is how many voices are mixed at once. More would add only their lines' noise, and each needs an encoder of its own.
const MaxSpeakers = 6

// mix is the seats that hear each other.
type mix struct {
	seats    []*seat
	byAnchor map[netip.AddrPort]*seat
	speakers []*seat
	missed   []*seat
	// shared has what the other seats hear, once for each codec and set of channels.
	shared []*output
	sifted output
	out    Frame

	now     int // Counts the frames since it began.
	tallies tallies
}

type seat struct {
	anchor        netip.AddrPort
	speaks, hears media.MixChannels
	play          media.Codec
	keptAt        uint32
	records       bool
	missed        bool // Its anchor cannot explain its silence.
	tally         *tally
	// Its frames tell of the lack until toldUntil. Like since, those are times of the mix.
	lack             stretch
	since, toldUntil int

	voice   *voice // Nil until it has sent speech.
	samples [frameSize]int16
	level   int     // Its recent peak of loudness.
	own     *output // Set while it is a speaker.
}

func (x *mix) hear(from netip.AddrPort, f *Frame, frame uint32) {
	s := x.byAnchor[from]
	if s == nil {
		s = &seat{anchor: from, since: x.now, tally: x.tallies.of(from, x.now)}
		x.byAnchor[from], x.seats = s, append(x.seats, s)
		seats.Inc()
	}
	if f.Speaks != s.speaks { // What was said on one channel must not come out on another.
		s.voice, s.level, s.samples = nil, 0, [frameSize]int16{}
	}
	s.speaks, s.hears, s.play, s.records, s.keptAt = f.Speaks, f.Hears, f.Play, f.Records, frame
	if s.missed = f.Missed && f.Speaks&media.Unrecorded == 0; len(f.Payload) == 0 {
		x.lacks(s, x.tallies.settle(s.tally, f, x.now))
	} else if s.speaks != 0 {
		if s.voice == nil {
			s.voice = newVoice()
		}
		s.voice.add(f)
		s.tally.spoke(x.now, s.voice.size)
	}
}

// lacks tells those who hear a seat of a stretch in which its speech was lost.
func (x *mix) lacks(speaker *seat, lost stretch) {
	if lost.empty() || speaker.speaks&media.Unrecorded != 0 { // No recording would have had that.
		return
	}
	for _, s := range x.seats {
		if s != speaker && speaker.speaks&s.hears != 0 {
			s.lack, s.toldUntil = s.lack.with(lost), x.now+lackRepeats
			s.lack.from = max(s.lack.from, s.since, x.now-longestLack)
		}
	}
}

// lackOf returns what a seat is to be told. Without a loss, that is the time since it has heard a party who is missed.
func (x *mix) lackOf(s *seat) (lack stretch) {
	if x.now < s.toldUntil {
		return s.lack
	}
	s.lack = stretch{}
	for _, other := range x.missed {
		if other != s && other.speaks&s.hears != 0 {
			lack = lack.with(stretch{max(other.tally.spokeAt, s.since, x.now-longestLack), x.now})
		}
	}
	return lack
}

// advance goes on to the next frame, after so many that are left out. In those, no anchor could keep its seat or be told of a lack.
func (x *mix) advance(frames uint32) {
	if x.now += int(frames) + 1; frames == 0 {
		return
	}
	for _, s := range x.seats {
		s.keptAt, s.toldUntil = s.keptAt+frames, s.toldUntil+int(frames)
		if s.voice != nil {
			s.voice.skip(int(frames) * frameSize)
		}
	}
}

func (x *mix) expire(frame uint32) {
	x.missed = x.missed[:0]
	for _, s := range x.seats {
		if s.missed && frame-s.keptAt > keptFrames { // It has gone, and nothing will show whether it spoke.
			x.lacks(s, stretch{s.tally.spokeAt, x.now})
		} else if s.missed {
			x.missed = append(x.missed, s)
		}
	}
	x.seats = slices.DeleteFunc(x.seats, func(s *seat) bool {
		if frame-s.keptAt <= keptFrames {
			return false
		}
		delete(x.byAnchor, s.anchor)
		seats.Dec()
		s.voice = nil
		return true
	})
	x.speakers = slices.DeleteFunc(x.speakers, func(s *seat) bool {
		if s.voice == nil {
			s.own = nil
		}
		return s.voice == nil
	})
}

// play sends each seat its next frame, and returns the load of that.
func (x *mix) play(where place, frame uint32, send Send) (load int) {
	for _, s := range x.seats {
		if load += seatLoad; s.voice != nil {
			load += s.listen()
			x.consider(s)
			if cut := s.voice.takeCut() / frameSize; cut >= shortestLack {
				x.lacks(s, stretch{x.now - cut, x.now})
			}
		}
	}
	for _, s := range x.seats {
		if s.hears == 0 {
			continue
		}
		out := x.outputOf(s)
		if out.frame != frame || out.payload == nil {
			samples, speaks := x.sum(s, 0)
			load += out.encode(samples, s.play)
			out.frame, out.speaks = frame, speaks
		}
		x.out = Frame{ID: where.id, Speaks: out.speaks, Hears: s.hears, Codec: s.play, Timestamp: frame, Payload: out.payload}
		if x.out.setLack(x.lackOf(s), x.now); len(out.payload) > 0 {
			send(where.at, s.anchor, &x.out)
		}
		if s.records && out.speaks&media.Unrecorded != 0 {
			samples, speaks := x.sum(s, media.Unrecorded)
			load += seatLoad + x.sifted.encode(samples, media.PCMU)
			x.out.Sifted, x.out.Speaks, x.out.Codec, x.out.Payload = true, speaks, media.PCMU, x.sifted.payload
			send(where.at, s.anchor, &x.out)
		}
	}
	return load
}

// listen takes the seat's next samples, and returns the load of its decoder. Its level falls by half in about 0.2 s.
func (s *seat) listen() (load int) {
	s.voice.read(&s.samples)
	loudness := 0
	for _, sample := range s.samples {
		loudness += max(int(sample), -int(sample))
	}
	if s.level = max(loudness, s.level*15/16); s.voice.codec == media.Opus {
		return decoderLoad
	}
	return 0
}

// consider makes a seat a speaker if there is room, or if it is twice as loud as one. So noise displaces nobody.
func (x *mix) consider(s *seat) {
	if s.own != nil {
		return
	}
	if len(x.speakers) == MaxSpeakers {
		quietest := slices.MinFunc(x.speakers, func(a, b *seat) int { return cmp.Compare(a.level, b.level) })
		if s.level <= 2*quietest.level {
			return
		}
		quietest.own, x.speakers = nil, slices.DeleteFunc(x.speakers, func(other *seat) bool { return other == quietest })
	}
	s.own, x.speakers = &output{}, append(x.speakers, s)
}

func (x *mix) outputOf(s *seat) *output {
	if s.own != nil {
		return s.own
	}
	for _, out := range x.shared {
		if out.hears == s.hears && out.codec == s.play {
			return out
		}
	}
	x.shared = append(x.shared, &output{hears: s.hears, codec: s.play})
	return x.shared[len(x.shared)-1]
}

// sum returns what a seat hears without those who speak on some channels, and the channels of those who say it.
func (x *mix) sum(listener *seat, without media.MixChannels) (samples [frameSize]int16, speaks media.MixChannels) {
	var total [frameSize]int32
	for _, s := range x.speakers {
		if s != listener && s.speaks&listener.hears != 0 && s.speaks&without == 0 {
			speaks |= s.speaks
			for i, sample := range &s.samples {
				total[i] += int32(sample)
			}
		}
	}
	for i, sample := range &total {
		samples[i] = int16(min(max(sample, -math.MaxInt16), math.MaxInt16))
	}
	return samples, speaks
}
