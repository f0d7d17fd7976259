package agent

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtp"

	"stayline/audit/history"
)

// A payload is 20 ms of PCMU that starts with a mark:
//
//	"MARK" | speaker (4 bytes) | packets sent before (4) | time of sending (8)
const (
	mark        = "MARK"
	payloadSize = 160
	frame       = 20 * time.Millisecond
	// runPause is the longest pause within one history.Audio.
	runPause history.Time = 0.06
)

// openAudio gives the leg a new socket for audio, and with SRTP a new key. The caller holds mu.
func (l *Leg) openAudio() (err error) {
	if old := l.keys.offered; old != nil {
		l.keys.offered, err = newKey(old.Tag, old.Suite)
	} else if l.agent.Suite != "" {
		l.keys.offered, err = newKey("1", l.agent.Suite)
	}
	if err != nil {
		return err
	}
	conn, err := listenForAudio(l.agent.Local)
	if err != nil {
		return err
	}
	l.sockets = append(l.sockets, conn)
	l.sdpVersion++
	l.running.Go(func() { l.hear(conn) })
	return nil
}

// retire stops hearing a socket. Its port rests, since the cluster may send to it until it learns that the leg is over.
func retire(conn *net.UDPConn) {
	_ = conn.SetReadDeadline(time.Now()) // it fails only if the socket is closed
	time.AfterFunc(4*timeout, func() { conn.Close() })
}

// newStream starts a stream whose sequence number, half the time, wraps after 2 to 12 s. SRTP has to count that.
func newStream() rtp.Packet {
	seq := []uint16{rand.N[uint16](1 << 15), -(100 + rand.N[uint16](500))}[rand.N(2)]
	return rtp.Packet{Header: rtp.Header{Version: 2, SSRC: rand.Uint32(), SequenceNumber: seq}}
}

// speak sends marked audio until the leg ends.
func (l *Leg) speak() {
	var key *key
	packet := newStream()
	ticker := time.NewTicker(frame)
	defer ticker.Stop()
	for count := uint32(0); ; {
		select {
		case <-l.ended:
			return
		case <-ticker.C:
		}
		packet.Timestamp += payloadSize
		l.agent.mu.Lock()
		conn, to, mute := l.sockets[l.speaking], l.anchors[len(l.anchors)-1], l.holding && l.ID%2 == 0
		if key != l.keys.sending { // a new key starts a new stream, so its rollover counter is 0 by any reading
			key, packet = l.keys.sending, newStream()
		}
		l.agent.mu.Unlock()
		if mute || key == nil && l.agent.Suite != "" || !l.agent.isServer(to) {
			continue
		}
		packet.Payload = make([]byte, payloadSize)
		copy(packet.Payload, mark)
		binary.BigEndian.PutUint32(packet.Payload[4:], uint32(l.ID))
		binary.BigEndian.PutUint32(packet.Payload[8:], count)
		binary.BigEndian.PutUint64(packet.Payload[12:], math.Float64bits(float64(history.Now())))
		data, _ := packet.Marshal() // it has no extension that could be wrong
		if key != nil {
			data, _ = key.EncryptRTP(nil, data, nil) // nor can this fail for it
		}
		_, _ = conn.WriteToUDPAddrPort(data, to) // a failure is a lost packet
		packet.SequenceNumber++
		count++
	}
}

// hear logs what arrives on a socket, as runs, until it is retired.
func (l *Leg) hear(conn *net.UDPConn) {
	var run history.Audio
	flush := func() {
		if run.Packets > 0 {
			l.agent.Log.Add(history.History{Audio: []history.Audio{run}})
		}
	}
	defer flush()
	buffer, port := make([]byte, 1500), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	for {
		arrived, from, now, err := readAudio(conn, buffer)
		if err != nil {
			return
		}
		data, authentic, known := l.open(arrived, from)
		var packet rtp.Packet
		if !known || !l.agent.isServer(from) || packet.Unmarshal(data) != nil || packet.PayloadType != 0 {
			continue
		}
		next := history.Audio{Span: history.Span{From: now, To: now}, Leg: l.ID, Source: from.String(), Port: port, SSRC: packet.SSRC, Seq: packet.SequenceNumber, Packets: 1, Forged: !authentic}
		if p := packet.Payload; len(p) == payloadSize && string(p[:4]) == mark {
			next.Speaker = history.LegID(binary.BigEndian.Uint32(p[4:]))
			next.Count = binary.BigEndian.Uint32(p[8:])
			next.Delay = now - history.Time(math.Float64frombits(binary.BigEndian.Uint64(p[12:])))
		}
		if continues(run, next) {
			run.To, run.Packets, run.Delay = now, run.Packets+1, max(run.Delay, next.Delay)
			continue
		}
		flush()
		run = next
	}
}

// open decrypts a packet if the leg has SRTP. Nothing is known of an encrypted one that comes before the description
// of its anchor, since a new anchor brings a new key (RFC 4568 §7.1.4), nor of one under the key of an offer that was refused.
func (l *Leg) open(packet []byte, from netip.AddrPort) (plain []byte, authentic, known bool) {
	if l.agent.Suite == "" {
		return packet, true, true
	}
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	plain, authentic = l.keys.open(packet)
	if !authentic && l.keys.underRefused(packet, time.Now()) {
		return packet, false, false
	}
	return plain, authentic, authentic || slices.Contains(l.anchors, from) || bytes.Contains(packet, []byte(mark))
}

func continues(run, next history.Audio) bool {
	return next.From-run.To < runPause && next.Speaker == run.Speaker && next.Source == run.Source && next.SSRC == run.SSRC && next.Forged == run.Forged &&
		next.Seq == run.Seq+uint16(run.Packets) && (next.Speaker == 0 || next.Count == run.Count+run.Packets)
}
