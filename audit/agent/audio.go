package agent

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtp"

	"stayline/audit/history"
	"stayline/audit/sound"
)

const (
	frame = 20 * time.Millisecond
	// runPause is the longest pause within one history.Audio.
	runPause history.Time = 0.06
)

// openAudio gives the leg a new socket for audio, and with SRTP a new key. The caller holds mu.
func (l *Leg) openAudio() (err error) {
	if old := l.keys.offered; old != nil {
		l.keys.offered, err = newKey(old.Tag, old.Suite)
	} else if l.agent.Suite != "" {
		l.keys.offered, err = newKey("1", l.agent.Suite)
	} else if l.agent.Browser {
		l.webRTC, err = newWebRTC()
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

// speak sends marked audio, or a tone or a key, until the leg ends.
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
		packet.Timestamp += sound.Frame
		l.agent.mu.Lock()
		conn, to, mute := l.sockets[l.speaking], l.anchors[len(l.anchors)-1], l.holding && l.ID%2 == 0
		if key != l.keys.sending { // a new key starts a new stream, so its rollover counter is 0 by any reading
			key, packet = l.keys.sending, newStream()
		}
		next, tone, pressed := packet, l.seen.Tone, l.pressed
		if pressed != nil {
			if next = pressed.next(packet); pressed.sent == pressPackets {
				l.pressed = nil
				close(pressed.done)
			}
		}
		l.agent.mu.Unlock()
		switch {
		case mute || key == nil && l.agent.encrypts() || !l.agent.isServer(to):
			continue
		case pressed != nil:
		case tone != 0:
			next.Payload = sound.Hum(tone)
		default:
			next.Payload = sound.Mark{Speaker: l.ID, Count: count, Sent: history.Now()}.Payload()
		}
		data, _ := next.Marshal() // it has no extension that could be wrong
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
		if l.divert(arrived) {
			continue
		}
		data, authentic, known := l.open(arrived, from)
		var packet rtp.Packet
		if !known || !l.agent.isServer(from) || packet.Unmarshal(data) != nil || packet.PayloadType != 0 {
			continue
		}
		next := history.Audio{Span: history.Span{From: now, To: now}, Leg: l.ID, Source: from.String(), Port: port, SSRC: packet.SSRC, Seq: packet.SequenceNumber, Packets: 1, Forged: !authentic}
		if mark, found := sound.ReadMark(packet.Payload); found {
			next.Speaker, next.Count, next.Delay = mark.Speaker, mark.Count, now-mark.Sent
		} else if l.agent.Keypad {
			next.Tones = sound.Tones(packet.Payload)
			l.tones.Or(uint64(next.Tones))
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
// Nor is anything known of one that overtakes the end of a browser's handshake.
func (l *Leg) open(packet []byte, from netip.AddrPort) (plain []byte, authentic, known bool) {
	if !l.agent.encrypts() {
		return packet, true, true
	}
	l.agent.mu.Lock()
	defer l.agent.mu.Unlock()
	plain, authentic = l.keys.open(packet)
	if !authentic && l.keys.underRefused(packet, time.Now()) || l.agent.Browser && l.seen.Keyed == 0 && !sound.InTheClear(packet) {
		return packet, false, false
	}
	return plain, authentic, authentic || slices.Contains(l.anchors, from) || sound.InTheClear(packet)
}

func continues(run, next history.Audio) bool {
	return next.From-run.To < runPause && next.Speaker == run.Speaker && next.Source == run.Source && next.SSRC == run.SSRC && next.Forged == run.Forged && next.Tones == run.Tones &&
		next.Seq == run.Seq+uint16(run.Packets) && (next.Speaker == 0 || next.Count == run.Count+run.Packets)
}
