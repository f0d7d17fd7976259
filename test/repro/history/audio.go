package main

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	magic = 0x68697374
	music = -1
	// gap is the longest pause within a spell.
	gap = 0.12
)

// spell is an unbroken run of one speaker's packets.
type spell struct {
	Speaker int     `json:"speaker"`
	From    float64 `json:"from"`
	To      float64 `json:"to"`
	Packets int     `json:"packets"`
	Twice   int     `json:"twice,omitempty"`
	Late    int     `json:"late,omitempty"` // Over 300 ms on their way.
}

type audio struct {
	mu       sync.Mutex
	conn     *net.UDPConn
	anchor   netip.AddrPort
	ssrc     uint32
	sequence uint16
	count    uint32
	seen     map[uint64]bool
	ssrcs    map[uint32]bool

	ours, theirs, former *srtp // Nil without SRTP.
}

var talkers sync.Map

func (l *leg) port() netip.AddrPort {
	if *surgeRate > 0 {
		return netip.AddrPortFrom(l.agent.ip, uint16(2000+l.ID%10000*2))
	}
	if l.conn == nil {
		l.openAudio()
	}
	return l.conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// openAudio starts a new stream on a new port.
func (l *leg) openAudio() {
	l.closeAudio()
	conn := listen(l.agent.ip, false)
	l.mu.Lock()
	l.conn, l.ssrc, l.sequence = conn, rand.Uint32(), uint16(rand.IntN(60000))
	if l.has("wrap") {
		l.sequence = -uint16(250 + rand.IntN(600))
	}
	l.mu.Unlock()
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, err := conn.Read(buffer)
			if err != nil {
				return
			}
			if n == 172 || n == 182 {
				l.hear(buffer[:n])
			}
		}
	}()
}

// newStream changes the SSRC and the numbers, and keeps the port.
func (l *leg) newStream() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ssrc, l.sequence = rand.Uint32(), uint16(rand.IntN(30000))
}

// forgetRollovers has SRTP go on in rollover 0 both ways, as linphone does.
func (l *leg) forgetRollovers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ours != nil && l.theirs != nil {
		clear(l.ours.highest)
		clear(l.theirs.highest)
	}
}

func (l *leg) closeAudio() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seen = nil; l.conn != nil {
		l.conn.Close()
	}
}

func extend(spells *[]*spell, speaker int, now float64) *spell {
	for i := len(*spells) - 1; i >= max(0, len(*spells)-3); i-- {
		if s := (*spells)[i]; s.Speaker == speaker && now-s.To < gap {
			s.To, s.Packets = now, s.Packets+1
			return s
		}
	}
	*spells = append(*spells, &spell{Speaker: speaker, From: now, To: now, Packets: 1})
	return (*spells)[len(*spells)-1]
}

func (l *leg) hear(packet []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ours != nil || len(packet) != 172 {
		refusal := l.theirs.open(packet)
		if refusal == unreadable {
			refusal = l.former.open(packet)
		}
		if refusal != 0 {
			extend(&l.Heard, refusal, stamp())
			return
		}
		if l.ssrcs == nil {
			l.ssrcs = map[uint32]bool{}
		}
		l.ssrcs[binary.BigEndian.Uint32(packet[8:])] = true
		l.SSRCs = len(l.ssrcs)
	}
	payload := packet[12:]
	if binary.BigEndian.Uint32(payload) != magic {
		extend(&l.Heard, music, stamp())
		return
	}
	s, name := extend(&l.Heard, int(binary.BigEndian.Uint32(payload[4:])), stamp()), binary.BigEndian.Uint64(payload[4:])
	if l.seen == nil {
		l.seen = map[uint64]bool{}
	}
	if l.seen[name] {
		s.Twice++
	}
	if l.seen[name] = true; time.Now().UnixMilli()-int64(binary.BigEndian.Uint64(payload[12:])) > 300 {
		s.Late++
	}
}

func (l *leg) aim(anchor netip.AddrPort) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.anchor = anchor
}

func (l *leg) talk(on bool) {
	if on && !l.over && *surgeRate == 0 {
		l.port()
		talkers.Store(l, nil)
	} else {
		talkers.Delete(l)
	}
}

// speak sends every talker's packet each 20 ms.
func speak() {
	packet, tick := make([]byte, 172), uint32(0)
	packet[0] = 0x80
	binary.BigEndian.PutUint32(packet[12:], magic)
	for range time.Tick(20 * time.Millisecond) {
		tick++
		talkers.Range(func(key, _ any) bool {
			l := key.(*leg)
			l.mu.Lock()
			defer l.mu.Unlock()
			if l.anchor.IsValid() {
				l.sequence++
				l.count++
				binary.BigEndian.PutUint16(packet[2:], l.sequence)
				binary.BigEndian.PutUint32(packet[4:], tick*160)
				binary.BigEndian.PutUint32(packet[8:], l.ssrc)
				binary.BigEndian.PutUint32(packet[16:], uint32(l.ID))
				binary.BigEndian.PutUint32(packet[20:], l.count)
				binary.BigEndian.PutUint64(packet[24:], uint64(time.Now().UnixMilli()))
				out := packet
				if l.ours != nil {
					out = l.ours.protect(packet)
				}
				_, _ = l.conn.WriteToUDPAddrPort(out, l.anchor)
				extend(&l.Spoke, l.ID, stamp())
			}
			return true
		})
	}
}
