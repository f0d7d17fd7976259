package audio

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"strings"
	"time"

	"stayline/internal/lab/trace"
)

const (
	shortestSpurt, longestSpurt = 2 * time.Second, 12 * time.Second
	shortestPause, longestPause = 200 * time.Millisecond, 8 * time.Second
	quietPause                  = 5 * time.Second

	digitPackets, digitEndPackets = 8, 3 // RFC 4733 §2.5.1.4 repeats the end.
)

// voice is the sending half of a stream.
type voice struct {
	random    *rand.Rand
	cipher    *sealer
	ssrc      uint32
	sequence  uint16
	timestamp uint32

	decided course   // What the endpoint does now.
	onWire  course   // What the cluster sees.
	delayed []course // In between.

	paused  bool
	until   trace.Time // The end of this talk spurt or pause.
	spoke   bool       // In the packet time before this one.
	last    stamp      // Of the last packet sent.
	digit   int        // Packets of a key press still to send.
	digitAt uint32     // Its timestamp.
	event   byte
	marks   Marks
}

// course is where audio goes from a time on. An invalid address means nowhere.
type course struct {
	to   netip.AddrPort
	from trace.Time
}

func (s *Stream) aim(to netip.AddrPort, now trace.Time) {
	if !s.session.Send {
		to = netip.AddrPort{}
	}
	if v := &s.voice; to != v.decided.to {
		v.decided = course{to, now.Add(s.owner.RTT)}
		v.delayed = append(v.delayed, v.decided)
	}
}

// PressKey sends one RFC 4733 event.
func (s *Stream) PressKey(key byte) {
	s.port.mu.Lock()
	defer s.port.mu.Unlock()
	if s.session.EventPayloadType != 0 {
		s.voice.digit, s.voice.digitAt, s.voice.event = digitPackets, s.voice.timestamp, byte(strings.IndexByte("0123456789*#", key))
	}
}

func (s *Stream) speak(l *lane, now trace.Time) {
	v := &s.voice
	v.timestamp += samples
	for len(v.delayed) > 0 && v.delayed[0].from <= now {
		v.onWire, v.delayed = v.delayed[0], v.delayed[1:]
	}
	if s.ear.source != nil && now.Sub(s.ear.at) > 2*PacketTime { // Else spare a look at the far stream.
		s.checkSilence(now)
	}
	if s.ear.attention != nil {
		s.checkCluster(now)
	}
	if s.browser != nil {
		s.browse(l, now)
	}
	if s.reporter != nil && s.maySend(now) {
		s.report(l, now)
	}
	if !v.onWire.to.IsValid() {
		v.spoke = false
		return
	}
	if v.digit > 0 {
		s.sendDigit(l, now)
	}
	if v.marks != 0 {
		s.sendMarks(l, now)
		return
	}
	if s.pauses(now) {
		v.spoke = false
		return
	}
	if s.counter.Load() == 0 && s.owner.WrapAt > now {
		v.sequence = -uint16(s.owner.WrapAt.Sub(now) / PacketTime)
	}
	if !v.spoke {
		s.spurtEnd.Store(new(v.last))
	}
	v.last = stamp{s.owner.Call, s.owner.End, s.counter.Add(1), now}
	v.last.write(l.packet[headerBytes:])
	s.counts.Sent++
	s.send(l, l.packet, 0, !v.spoke, v.timestamp, now)
	v.spoke = true
}

// talksOn says whether the stream speaks now, and plans no pause before the given time.
func (s *Stream) talksOn(until trace.Time) bool {
	return s.voice.spoke && s.session.Send && (s.voice.until == 0 || s.voice.until > until)
}

// pauses alternates talk and silence, starting with talk.
func (s *Stream) pauses(now trace.Time) bool {
	v := &s.voice
	if now < v.until || !s.owner.SilenceSuppression && !s.owner.Quiet {
		return v.paused
	}
	v.paused = !v.paused && v.until != 0
	var length time.Duration
	switch {
	case s.owner.Quiet && v.paused:
		length = quietPause
	case s.owner.Quiet:
		length = PacketTime / 2
	case v.paused:
		length = shortestPause + time.Duration(v.random.Int64N(int64(longestPause-shortestPause)))
	default:
		length = shortestSpurt + time.Duration(v.random.Int64N(int64(longestSpurt-shortestSpurt)))
	}
	v.until = now.Add(length)
	return v.paused
}

func (s *Stream) sendDigit(l *lane, now trace.Time) {
	const volume, endBit = 10, 0x80
	v := &s.voice
	event := l.packet[:headerBytes+4]
	event[headerBytes], event[headerBytes+1] = v.event, volume
	if v.digit <= digitEndPackets {
		event[headerBytes+1] |= endBit
	}
	binary.BigEndian.PutUint16(event[headerBytes+2:], uint16(digitPackets+1-max(v.digit, digitEndPackets))*samples)
	s.send(l, event, s.session.EventPayloadType, v.digit == digitPackets, v.digitAt, now)
	v.digit--
}

func (s *Stream) send(l *lane, packet []byte, payloadType uint8, marker bool, timestamp uint32, now trace.Time) {
	const version2 = 0x80
	v := &s.voice
	if v.sequence++; !s.maySend(now) {
		if s.counts.Unconnected+1 == s.counts.Sent {
			s.counts.Unconnected++
		}
		return
	}
	packet[0], packet[1] = version2, payloadType
	if marker {
		packet[1] |= markerBit
	}
	binary.BigEndian.PutUint16(packet[2:], v.sequence)
	binary.BigEndian.PutUint32(packet[4:], timestamp)
	binary.BigEndian.PutUint32(packet[8:], v.ssrc)
	if v.cipher != nil {
		packet = v.cipher.seal(l.scratch, packet)
	}
	// The NAT is beside the phone, so it opens to a new address before the cluster sees a packet there.
	s.filter.Sent(v.decided.to, now)
	s.transmit(l, packet, v.onWire.to)
}

func (s *Stream) transmit(l *lane, packet []byte, to netip.AddrPort) {
	l.sent++
	if !l.loses() && (l.link == nil || !l.link.Add(packet, s.Local(), to)) {
		l.out.Add(s.port.socket, packet, s.address, to)
	}
}
