package audio

import (
	"net/netip"
	"slices"
	"time"

	"stayline/internal/lab/endpoint/udp"
	"stayline/internal/lab/trace"
)

const (
	staleAge       = time.Second
	staleOvertaken = 10 // Packets.
	windowPackets  = 64
)

// ear is the receiving half of a stream.
type ear struct {
	cipher   *sealer
	speakers []speaker
	room     [1]speaker // For the first of them, which is then in the same piece of memory.
	from     netip.AddrPort
	oddAt    map[string]trace.Time

	// While listening: whom to, and the last packet accepted.
	source    *Stream
	sourceEnd trace.EndID
	counter   uint32
	at        trace.Time
	transit   time.Duration
	patience  time.Duration
	impatient func()
	attention *attention // In place of a source.
}

// speaker is an end that belongs in the call, and which of its recent packets have come.
type speaker struct {
	end    trace.EndID
	newest uint32
	window uint64
}

// Introduce lets two streams hear each other. Anybody else's audio is in the wrong call.
func Introduce(a, b *Stream) {
	for _, pair := range [][2]*Stream{{a, b}, {b, a}} {
		s := pair[0]
		s.port.mu.Lock()
		s.ear.speakers = append(s.ear.speakers, speaker{end: pair[1].owner.End})
		s.port.mu.Unlock()
	}
}

// HasHeard reports whether any packet has come from a stream that this one was introduced to.
func (s *Stream) HasHeard(other *Stream) bool {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	return slices.ContainsFunc(s.ear.speakers, func(known speaker) bool { return known.end == other.owner.End && known.newest > 0 })
}

// Listen measures silence in what source sends from now on. After a silence as long as patience it calls impatient,
// once, which must not block.
func (s *Stream) Listen(source *Stream, patience time.Duration, impatient func()) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	e := &s.ear
	e.source, e.counter, e.at, e.transit = source, source.counter.Load(), trace.At(time.Now()), 0
	e.sourceEnd, e.patience, e.impatient = source.owner.End, patience, impatient
}

// StopListening ends the measurement, and logs a silence that is still going on.
func (s *Stream) StopListening() {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	e := &s.ear
	if e.attention != nil {
		s.noteSilence(trace.At(time.Now().Add(-PacketTime)), true) // The newest packet may still be on its way.
		e.attention = nil
	}
	if e.source == nil {
		return
	}
	missed := e.source.counter.Load() - e.counter
	// The newest packet may still be on its way.
	if silence := time.Duration(missed) * PacketTime; silence > s.engine.threshold+PacketTime {
		s.logGap(trace.Gap{To: trace.At(time.Now()), Silence: silence, Lost: missed, Open: true, First: s.counts.Accepted+s.counts.Music == 0})
	}
	e.source = nil
}

// checkSilence runs while nothing is heard.
func (s *Stream) checkSilence(now trace.Time) {
	e := &s.ear
	missed := e.source.counter.Load() - e.counter
	if missed == 0 {
		// The far end pauses, so no gap has begun. The margin keeps a gap's span as long as its silence.
		e.at = max(e.at, now.Add(-3*PacketTime))
	}
	if e.impatient != nil && time.Duration(missed)*PacketTime > e.patience {
		e.impatient()
		e.impatient = nil
	}
}

func (s *Stream) receive(l *lane, packet *udp.Packet) {
	if s.browser != nil && s.converse(packet) || isRTCP(packet.Data) {
		return
	}
	payload, ok := s.admit(l, packet)
	if !ok {
		s.counts.Filtered++
		return
	}
	if s.owner.FollowsAnySource && !s.owner.StrictSource {
		s.aim(packet.From, packet.At)
	}
	if l.header.PayloadType != 0 {
		s.counts.DTMF++
		return
	}
	stamp, ok := readStamp(payload)
	if !ok {
		if s.counts.Music++; s.ear.attention != nil {
			s.hearCluster(payload, packet.At)
		}
		return
	}
	if kind, count := s.oddity(stamp, packet.At); count != nil {
		*count++
		s.logOdd(kind, stamp, packet)
		return
	}
	s.counts.Accepted++
	if packet.From != s.ear.from {
		s.ear.from = packet.From
		s.engine.config.Log(trace.Event{At: packet.At, Source: &trace.Source{End: s.owner.End, Call: s.owner.Call, From: packet.From}})
	}
	if e := &s.ear; s.session.Receive && e.source != nil && e.sourceEnd == stamp.speaker && stamp.counter > e.counter {
		s.measure(stamp, packet.At)
	}
}

// admit applies the NAT, the source check and SRTP, and leaves the packet's header in the lane.
func (s *Stream) admit(l *lane, packet *udp.Packet) (payload []byte, ok bool) {
	if !s.filter.Admits(packet.From, packet.At) || s.owner.StrictSource && packet.From != s.session.Remote {
		return nil, false
	}
	n, err := l.header.Unmarshal(packet.Data)
	if err != nil {
		return nil, false
	}
	if s.ear.cipher != nil {
		return s.ear.cipher.open(l.scratch, packet.Data, n)
	}
	return packet.Data[n:], true
}

// oddity notes a packet as seen, and returns what is wrong with it and the count of such packets, if anything is.
func (s *Stream) oddity(stamp stamp, at trace.Time) (kind string, count *uint64) {
	for i := range s.ear.speakers {
		known := &s.ear.speakers[i]
		if known.end != stamp.speaker {
			continue
		}
		if stamp.counter > known.newest {
			known.window <<= stamp.counter - known.newest
			known.newest = stamp.counter
		}
		behind := known.newest - stamp.counter
		if behind < windowPackets && known.window&(1<<behind) != 0 {
			return trace.DuplicateAudio, &s.counts.Duplicate
		}
		known.window |= 1 << behind
		if behind >= staleOvertaken || at.Sub(stamp.sent) > staleAge {
			return trace.StaleAudio, &s.counts.Stale
		}
		return "", nil
	}
	return trace.WrongCallAudio, &s.counts.WrongCall
}

// measure takes the silence before a packet as the sender's talk time since the last one, plus the growth in transit
// time. That is the time between their arrivals, less whatever time the sender was not sending.
func (s *Stream) measure(stamp stamp, at trace.Time) {
	e := &s.ear
	steps, transit := stamp.counter-e.counter, at.Sub(stamp.sent)
	s.counts.Lost += uint64(steps - 1)
	if silence := time.Duration(steps)*PacketTime + transit - e.transit; silence > s.engine.threshold {
		to := at
		if end := e.source.spurtEnd.Load(); end != nil && end.counter+1 == stamp.counter && PacketTime+transit-e.transit <= s.engine.threshold {
			// The far end has paused since the last packet that was lost, and no fault in that pause has cost anything.
			to = min(at, max(end.sent.Add(PacketTime+transit), e.at.Add(silence)))
		}
		s.logGap(trace.Gap{To: to, Silence: silence, Lost: steps - 1, First: s.counts.Accepted+s.counts.Music == 1})
	}
	e.counter, e.at, e.transit = stamp.counter, at, transit
}

func (s *Stream) logGap(gap trace.Gap) {
	gap.End, gap.Call, gap.From = s.owner.End, s.owner.Call, s.ear.at
	s.engine.config.Log(trace.Event{At: gap.To, Gap: &gap})
}

func (s *Stream) logOdd(kind string, stamp stamp, packet *udp.Packet) {
	if packet.At.Sub(s.ear.oddAt[kind]) < time.Second {
		return
	}
	if s.ear.oddAt == nil {
		s.ear.oddAt = map[string]trace.Time{}
	}
	s.ear.oddAt[kind] = packet.At
	s.engine.config.Log(trace.Event{At: packet.At, OddAudio: &trace.OddAudio{
		End: s.owner.End, Call: s.owner.Call, Kind: kind, From: packet.From, Age: packet.At.Sub(stamp.sent),
	}})
}
