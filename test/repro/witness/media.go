package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	packetInterval = 20 * time.Millisecond
	samples        = 160                    // PCMU bytes in a packet
	rtpHeaderSize  = 12                     // without CSRCs or an extension
	lanes          = 20                     // senders, spread evenly over the packet interval
	lateAfter      = 200 * time.Millisecond // a one-way delay that a jitter buffer would not absorb
)

var epoch = time.Now()

// clock is the monotonic time since the witness started.
func clock() time.Duration { return time.Since(epoch) }

// A stamp is what the witness writes at the start of each payload.
type stamp struct {
	run     uint64 // random, so that other audio is not mistaken for ours
	call    uint32
	side    byte // 0 from the caller, 1 from the callee
	counter uint32
	sent    time.Duration
}

const stampSize = 25

func (s stamp) put(b []byte) {
	binary.BigEndian.PutUint64(b, s.run)
	binary.BigEndian.PutUint32(b[8:], s.call)
	b[12] = s.side
	binary.BigEndian.PutUint32(b[13:], s.counter)
	binary.BigEndian.PutUint64(b[17:], uint64(s.sent))
}

func readStamp(packet []byte) (s stamp, ok bool) {
	if len(packet) < rtpHeaderSize || packet[0]>>6 != 2 || packet[1]&0x7f != 0 {
		return s, false
	}
	at := rtpHeaderSize + 4*int(packet[0]&0x0f)
	if hasExtension := packet[0]&0x10 != 0; hasExtension && len(packet) >= at+4 {
		at += 4 + 4*int(binary.BigEndian.Uint16(packet[at+2:]))
	}
	if len(packet) < at+stampSize {
		return s, false
	}
	b := packet[at:]
	return stamp{
		run: binary.BigEndian.Uint64(b), call: binary.BigEndian.Uint32(b[8:]), side: b[12],
		counter: binary.BigEndian.Uint32(b[13:]), sent: time.Duration(binary.BigEndian.Uint64(b[17:])),
	}, true
}

// media opens streams and paces their packets.
type media struct {
	local    netip.Addr
	nextPort int
	run      uint64
	opened   int
	lanes    [lanes]lane
}

type lane struct {
	mu        sync.Mutex
	streams   []*stream
	worstLate time.Duration
}

func startMedia(local netip.Addr, firstPort int) *media {
	m := &media{local: local, nextPort: firstPort, run: rand.Uint64()}
	for i := range m.lanes {
		go m.lanes[i].pace(clock() + time.Duration(i)*packetInterval/lanes)
	}
	return m
}

// pace sends one packet per stream per tick. Lateness is taken after the tick's last send.
func (l *lane) pace(due time.Duration) {
	packet := bytes.Repeat([]byte{0xff}, rtpHeaderSize+samples)
	for ; ; due += packetInterval {
		time.Sleep(due - clock())
		l.mu.Lock()
		active := false
		for _, s := range l.streams {
			active = s.send(packet) || active
		}
		if active {
			l.worstLate = max(l.worstLate, clock()-due)
		}
		l.mu.Unlock()
	}
}

func (m *media) worstLateness() (worst time.Duration) {
	for i := range m.lanes {
		l := &m.lanes[i]
		l.mu.Lock()
		worst = max(worst, l.worstLate)
		l.mu.Unlock()
	}
	return worst
}

// open binds the next free even port for one side of a call.
func (m *media) open(call uint32, side byte) (*stream, error) {
	for ; m.nextPort < 65535; m.nextPort += 2 {
		addr := netip.AddrPortFrom(m.local, uint16(m.nextPort))
		conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addr))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("RTP port: %w", err)
		}
		m.nextPort += 2
		s := &stream{conn: conn, addr: addr, ssrc: rand.Uint32(), next: stamp{run: m.run, call: call, side: side}}
		go s.receive()
		l := &m.lanes[m.opened%lanes]
		m.opened++
		l.mu.Lock()
		l.streams = append(l.streams, s)
		l.mu.Unlock()
		return s, nil
	}
	return nil, errors.New("out of RTP ports")
}

// A stream is one phone's RTP port: what it sends, and a meter of what it hears.
type stream struct {
	conn *net.UDPConn
	addr netip.AddrPort
	ssrc uint32

	mu               sync.Mutex
	to               netip.AddrPort
	started, stopped bool
	next             stamp
	meter            meter
}

func (s *stream) start() { s.mu.Lock(); s.started = true; s.mu.Unlock() }
func (s *stream) stop()  { s.mu.Lock(); s.stopped = true; s.mu.Unlock() }

// endRamp sets aside the gaps so far, so that set-up load is not blamed on a later fault.
func (s *stream) endRamp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.meter.rampGap, s.meter.longestGap = s.meter.longestGap, 0
}

func (s *stream) redirect(to netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.to = to
	s.meter.readmit(to)
}

// snapshot gives the number of packets sent and the meter's readings.
func (s *stream) snapshot() (sent int, r readings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(s.next.counter), s.meter.readings
}

func (s *stream) send(packet []byte) bool {
	s.mu.Lock()
	st, to := s.next, s.to
	sending := s.started && !s.stopped && to.IsValid() && !to.Addr().IsUnspecified()
	if sending {
		s.next.counter++
	}
	s.mu.Unlock()
	if !sending {
		return false
	}
	packet[0], packet[1] = 0x80, 0 // RTP version 2, PCMU
	binary.BigEndian.PutUint16(packet[2:], uint16(st.counter))
	binary.BigEndian.PutUint32(packet[4:], st.counter*samples)
	binary.BigEndian.PutUint32(packet[8:], s.ssrc)
	st.sent = clock()
	st.put(packet[rtpHeaderSize:])
	_, _ = s.conn.WriteToUDPAddrPort(packet, to) // a failed send counts as a lost packet
	return true
}

func (s *stream) receive() {
	buf := make([]byte, 1500)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		now := clock()
		st, ok := readStamp(buf[:n])
		s.mu.Lock()
		switch {
		case !ok || st.run != s.next.run || time.Duration(st.counter) > now/packetInterval+1:
			s.meter.unrecognised++
		case st.call != s.next.call || st.side == s.next.side:
			s.meter.wrongCall++
		default:
			s.meter.hear(st, from, now)
		}
		s.mu.Unlock()
	}
}

// readings describe the audio that one phone heard.
type readings struct {
	received, duplicated, late, wrongCall, unrecognised int
	first, last                                         time.Duration // arrivals that moved the audio forward
	longestGap, longestGapFrom                          time.Duration
	rampGap                                             time.Duration // the longest gap that ended before "steady"
	sourceChanges, oldSource                            int
	oldSourceWorst                                      time.Duration
}

type meter struct {
	readings
	seen    []bool // by counter
	sources []source
}

type source struct {
	addr  netip.AddrPort
	began time.Duration
}

func (m *meter) hear(st stamp, from netip.AddrPort, now time.Duration) {
	m.noteSource(from, now)
	n := int(st.counter)
	if n < len(m.seen) && m.seen[n] {
		m.duplicated++
		return
	}
	if n >= len(m.seen) { // only audio newer than any heard so far ends a silence
		m.seen = append(m.seen, make([]bool, n+1-len(m.seen))...)
		if m.received == 0 {
			m.first = now
		} else if now-m.last > m.longestGap {
			m.longestGap, m.longestGapFrom = now-m.last, m.last
		}
		m.last = now
	}
	m.seen[n] = true
	m.received++
	if now-st.sent > lateAfter {
		m.late++
	}
}

func (m *meter) noteSource(from netip.AddrPort, now time.Duration) {
	switch i := m.indexOf(from); {
	case i < 0:
		if len(m.sources) > 0 {
			m.sourceChanges++
		}
		m.sources = append(m.sources, source{from, now})
	case i < len(m.sources)-1:
		m.oldSource++
		m.oldSourceWorst = max(m.oldSourceWorst, now-m.sources[i+1].began)
	}
}

// readmit lets an earlier source count as new again, because signalling moved the call back to it.
func (m *meter) readmit(addr netip.AddrPort) {
	if i := m.indexOf(addr); i >= 0 && i < len(m.sources)-1 {
		m.sources = slices.Delete(m.sources, i, i+1)
	}
}

func (m *meter) indexOf(addr netip.AddrPort) int {
	return slices.IndexFunc(m.sources, func(s source) bool { return s.addr == addr })
}
