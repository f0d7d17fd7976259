package rig

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
	"golang.org/x/sys/unix"

	"stayline/internal/media/engine"
	"stayline/internal/media/engine/ring"
)

const (
	// endsPerThread keeps a speaking thread under half a core, even when it does a relay's kernel work.
	endsPerThread = 1000
	// speakStep is fine enough for packets to reach a relay a few at a time, as they would from a network.
	speakStep  = 100 * time.Microsecond
	listenStep = 2 * time.Millisecond
	headerSize = 12
	// A payload is the speaker's number, the packet's, the time of sending, and filler.
	stampSize = 4 + 4 + 8
)

var filler = bytes.Repeat([]byte("0123456789abcdef"), 10)

// phones speak and listen through packet rings, which keeps their own CPU small beside a relay's.
type phones struct {
	ends      []End
	mouth     *ring.Engine
	ears      []*ring.Engine
	listeners map[netip.AddrPort]*listener
	speakers  []*speaker
}

type speaker struct {
	*End
	number int
	spoken uint32
	silent bool
	cipher *srtp.Context
}

type listener struct {
	speaker int
	from    netip.AddrPort
	cipher  *srtp.Context
	last    uint32
	chair   *int
}

func newCipher(key string) (*srtp.Context, error) {
	if key == "" {
		return nil, nil
	}
	raw, err := base64.StdEncoding.DecodeString(key)
	if err != nil || len(raw) != keySize+saltSize {
		return nil, errors.New("not an SDES key: " + key)
	}
	return srtp.CreateContext(raw[:keySize], raw[keySize:], srtp.ProtectionProfileAes128CmHmacSha1_80)
}

func newRing(name string, lanes int, held ...netip.Addr) (*ring.Engine, error) {
	e, err := ring.New(ring.Config{
		Interface: name, FirstPort: firstPort, LastPort: lastPort, Lanes: lanes,
		Mark: func(uintptr) error { return nil }, Log: slog.Default(),
	})
	for _, ip := range held {
		if err == nil {
			err = e.Hold(ip)
		}
	}
	return e, err
}

func newPhones(r *Run) (*phones, error) {
	p := &phones{ends: r.Ends, listeners: map[netip.AddrPort]*listener{}}
	var addresses []netip.Addr
	for i := range r.Ends {
		e, peer := &r.Ends[i], &r.Ends[i^1]
		at, l, key := peer.At, &listener{speaker: i, from: peer.Anchor, chair: peer.Chair}, peer.ListenKey
		if r.contender == nil {
			at, l.from, key, l.chair = e.Anchor, e.At, e.SpeakKey, nil
		}
		s := &speaker{End: e, number: i, silent: r.contender != nil && e.Chair != nil && *e.Chair != i}
		var speakErr, listenErr error
		s.cipher, speakErr = newCipher(e.SpeakKey)
		l.cipher, listenErr = newCipher(key)
		if err := errors.Join(speakErr, listenErr); err != nil {
			return nil, err
		}
		p.speakers, p.listeners[at], addresses = append(p.speakers, s), l, append(addresses, e.At.Addr())
	}
	var err error
	if p.mouth, err = newRing(phonesInterface, p.threads(), addresses...); err != nil {
		return nil, err
	}
	if r.contender != nil {
		p.ears = append(p.ears, p.mouth)
		return p, nil
	}
	for i, server := range r.servers {
		err = server.Do(func() error {
			ear, err := newRing(Interface, max(1, p.threads()/len(r.servers)), ServiceIPs(i)...)
			if err == nil {
				p.ears = append(p.ears, ear)
			}
			return err
		})
		if err != nil {
			p.close()
			return nil, err
		}
	}
	return p, nil
}

func (p *phones) threads() int { return (len(p.ends) + endsPerThread - 1) / endsPerThread }

func (p *phones) close() {
	p.mouth.Close()
	for _, ear := range p.ears {
		if ear != p.mouth {
			ear.Close()
		}
	}
}

// span is the time in which packets that are sent count.
type span struct{ from, until int64 }

func (s span) has(sent int64) bool { return sent >= s.from && sent < s.until }

// play speaks from now, and gives the tally of the packets sent between two times.
func (p *phones) play(from, until time.Time) <-chan *tally {
	const afterwards = 300 * time.Millisecond
	counted, start := span{from.UnixNano(), until.UnixNano()}, time.Now()
	var group sync.WaitGroup
	var tallies []*tally
	for share := range slices.Chunk(p.speakers, (len(p.speakers)+p.threads()-1)/p.threads()) {
		t := new(tally)
		tallies = append(tallies, t)
		group.Go(func() { t.sent = p.speak(share, start, until.Add(period), counted) })
	}
	var lanes []engine.Lane
	for _, ear := range p.ears {
		lanes = append(lanes, ear.Lanes()...)
	}
	// The same threads listen whatever the number of lanes, so that their wake-ups cost the same.
	for thread := range p.threads() {
		t := new(tally)
		tallies = append(tallies, t)
		group.Go(func() {
			for ; time.Since(until) < afterwards; sleep(listenStep) {
				for i := thread; i < len(lanes); i += p.threads() {
					p.listen(lanes[i], counted, t)
				}
			}
		})
	}
	done := make(chan *tally, 1)
	go func() {
		group.Wait()
		done <- merge(tallies)
	}()
	return done
}

func sleep(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }

func (p *phones) speak(share []*speaker, start, until time.Time, counted span) (sent int) {
	slices.SortFunc(share, func(a, b *speaker) int { return cmp.Compare(a.phase, b.phase) })
	out := p.mouth.NewSender(func() bool { return true })
	var buffer [engine.MaxPayload]byte
	var header rtp.Header
	for frame := 0; time.Now().Before(until); frame++ {
		for _, s := range share {
			if s.cycle > 0 && (frame+s.offset)%s.cycle < s.pause {
				continue
			}
			due, now := start.Add(time.Duration(frame)*period+s.phase), time.Now()
			for ; now.Before(due); now = time.Now() {
				out.Flush()
				sleep(max(time.Until(due), speakStep))
			}
			data := s.next(buffer[:0], frame, now.UnixNano())
			if s.cipher != nil {
				data, _ = s.cipher.EncryptRTP(data, data, &header) // A failure shows as a lost packet.
			}
			out.Send(engine.Packet{Local: s.At, Remote: s.Anchor, Data: data})
			if counted.has(now.UnixNano()) {
				sent++
			}
		}
	}
	out.Flush()
	return sent
}

func (s *speaker) next(b []byte, frame int, now int64) []byte {
	s.spoken++
	b = binary.BigEndian.AppendUint16(append(b, 0x80, s.payloadType), uint16(s.sequence+s.spoken))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(frame)*160), s.ssrc)
	if s.silent {
		return append(b, silence...)
	}
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(s.number)), s.spoken)
	return append(binary.BigEndian.AppendUint64(b, uint64(now)), filler[:s.payloadSize-stampSize]...)
}

func (p *phones) listen(lane engine.Lane, counted span, t *tally) {
	for packets, drained := lane.Receive(); !drained; packets, drained = lane.Receive() {
		for _, packet := range packets {
			if packet.Local.Port()%2 == 1 {
				continue // rtpengine's own RTCP.
			}
			switch sent, ok := p.check(packet, &t.header); {
			case !ok:
				t.wrong++
			case counted.has(sent):
				t.add(time.Duration(packet.Arrived - sent))
			}
		}
	}
}

// check returns when a packet was sent, if it is whole, at the right listener, and not a repeat.
func (p *phones) check(packet engine.Packet, header *rtp.Header) (sent int64, ok bool) {
	l, data := p.listeners[packet.Local], packet.Data
	if l == nil || packet.Remote != l.from {
		return 0, false
	}
	if l.cipher != nil {
		data, _ = l.cipher.DecryptRTP(data, data, header) // A failure leaves nothing.
	}
	from := &p.ends[l.speaker]
	if len(data) != headerSize+from.payloadSize || data[1]&0x7f != from.payloadType {
		return 0, false
	}
	payload := data[headerSize:]
	if l.chair != nil {
		whole, ok := checkMix(payload, l.speaker^1, *l.chair)
		if whole {
			sent = packet.Arrived
		}
		return sent, ok
	}
	number := binary.BigEndian.Uint32(payload[4:])
	ok = binary.BigEndian.Uint32(payload) == uint32(l.speaker) && number != l.last && bytes.HasPrefix(filler, payload[stampSize:])
	l.last = number
	return int64(binary.BigEndian.Uint64(payload[8:])), ok
}
