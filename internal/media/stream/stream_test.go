package stream

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
)

var (
	anchor = netip.MustParseAddrPort("192.0.2.1:10000")
	peer   = Origin{Peer: netip.MustParseAddrPort("192.0.2.1:10002")}
)

type speaker struct {
	Origin
	ssrc, timestamp uint32
	sequence        uint16
}

func (s *speaker) next() packet.RTP {
	s.sequence, s.timestamp = s.sequence+1, s.timestamp+160
	p := packet.RTP{0x80, 11: 0}
	p.SetSSRC(s.ssrc)
	p.SetSequence(s.sequence)
	p.SetTimestamp(s.timestamp)
	return p
}

func (s *speaker) report() packet.RTCP {
	return append(binary.BigEndian.AppendUint32([]byte{0x80, 200, 0, 6}, s.ssrc), make([]byte, 20)...)
}

func TestEverySourceGoesOnWhereTheLastStopped(t *testing.T) {
	random, s, now := rand.New(rand.NewPCG(1, 1)), New(1, &Names{Holder: 1}), time.Hour
	speakers := []*speaker{{Origin: peer, ssrc: 7}, {ssrc: 7}, {Origin: peer, ssrc: 8}}
	var last packet.RTP
	for turn := range 300 {
		from := speakers[turn%len(speakers)]
		from.sequence, from.timestamp = uint16(random.Uint32()), random.Uint32()
		for range 1 + random.IntN(600) {
			now += packetTime
			p := from.next()
			_, sent := s.RTP(p, from.Origin, now+time.Duration(random.IntN(9))*time.Millisecond)
			if !sent || last != nil && (p.SSRC() != last.SSRC() || p.Sequence() != last.Sequence()+1 || p.Timestamp() != last.Timestamp()+160) {
				t.Fatalf("turn %d: %x follows %x", turn, p, last)
			}
			last = p
		}
		report := speakers[0].report()
		if s.RTCP(report, peer, now+packetTime); report.SSRC() != last.SSRC() || binary.BigEndian.Uint32(report[16:])-last.Timestamp() > 160 {
			t.Fatalf("turn %d: the report %x follows %x", turn, report, last)
		}
	}
}

func TestADigitUnderASecondSSRCKeepsOneTimestamp(t *testing.T) {
	s, now, voice, keypad := New(1, &Names{Holder: 1}), time.Hour, &speaker{Origin: peer, ssrc: 7}, &speaker{Origin: peer, ssrc: 8}
	stamps := map[uint32]bool{}
	for n := range uint32(50) {
		now, keypad.timestamp = now+packetTime, 1<<31
		speech, digit := voice.next(), keypad.next()
		s.RTP(speech, peer, now)
		s.RTP(digit, peer, now)
		if stamps[digit.Timestamp()] = true; len(stamps) > 1 || speech.Timestamp() != 160*(n+1) || digit.Sequence() != speech.Sequence()+1 {
			t.Fatalf("packet %d: speech is %x, and the digit %x", n, speech, digit)
		}
	}
}

// history is one end's holders, its call's owner and their store. Earlier holders go on sending, reports and orders come
// late, twice or never, and owners lose what they had not saved.
type history struct {
	*rand.Rand
	now            time.Duration
	speaker        speaker
	holders        []*holder
	names          *Names
	inherited      ident.Epoch // As a relay remembers it.
	sending, saved media.Sending
	epoch          ident.Epoch
	prompt         bool
	reports        []media.Sent
	orders         []media.Sending
	used           map[use]bool
	repeated       []use
}

type holder struct {
	Stream
	tenure ident.Epoch
}

type use struct {
	rtcp  bool
	ssrc  uint32
	index uint64
}

// recent mostly picks the last.
func recent[T any](h *history, all []T) T {
	return all[len(all)-1-min(len(all)-1, h.IntN(2)*int(3*h.ExpFloat64()))]
}

func (h *history) open() {
	x := &holder{New(1, h.names), ident.Epoch(h.names.Holder)}
	h.holders = append(h.holders, x)
	h.order(x, recent(h, h.orders))
}

func (h *history) order(x *holder, sending media.Sending) {
	if x.Follow(sending); h.inherited < x.tenure && x.Inherit(media.Seat{Anchor: anchor, Tenure: x.tenure}) {
		h.inherited = x.tenure
	}
}

func (h *history) take(sent media.Sent) {
	if h.sending.Take(sent, h.epoch) {
		h.saved = h.sending
	}
	h.reports, h.orders = append(h.reports, sent), append(h.orders, h.sending)
}

func (h *history) report(x *holder) {
	sent := x.Sent()
	sent.Heir = media.Seat{Anchor: anchor, Tenure: x.tenure + 1}
	h.take(sent)
	h.order(x, h.sending)
}

func (h *history) note(x *holder, u use, sent bool) {
	if sent && h.used[u] {
		h.repeated = append(h.repeated, u)
	} else if sent {
		h.used[u] = true
	}
	if x.HasNews() && h.prompt {
		h.report(x)
	}
}

func (h *history) talk(x *holder, packets int) {
	for range packets {
		h.now += packetTime
		p := h.speaker.next()
		index, sent := x.RTP(p, peer, h.now)
		h.note(x, use{false, p.SSRC(), index}, sent)
	}
	p := h.speaker.report()
	index, sent := x.RTCP(p, peer, h.now)
	h.note(x, use{true, p.SSRC(), uint64(index)}, sent)
}

func (h *history) step() {
	x := recent(h, h.holders)
	move := func() { h.names = &Names{Holder: h.names.Holder + 1}; h.open() }
	talk := func() { h.talk(x, []int{0, 1, 3, 20, 80, 600}[h.IntN(6)]) }
	steps := []func(){
		talk, talk, talk, move, move, h.open,
		func() { h.talk(x, int(min(x.lane.limit-x.lane.window.Highest, 2*media.GrantAhead))*(h.IntN(12)/11)) },
		func() { h.speaker.ssrc = h.Uint32N(3) },
		func() { h.speaker.sequence += uint16(h.IntN(400) - 200) },
		func() { h.speaker.sequence = uint16(h.Uint32()) },
		func() { h.sending, h.epoch = h.saved, h.epoch+1 },
		func() { h.prompt = h.IntN(3) > 0 },
		func() { h.sending.Renegotiated(); h.order(x, h.sending) },
		func() { h.report(x) },
		func() { h.take(recent(h, h.reports)) },
		func() { h.order(x, recent(h, h.orders)) },
	}
	steps[h.IntN(len(steps))]()
}

func TestNoIndexIsUsedTwice(t *testing.T) {
	reserves := 0
	for seed := range uint64(200) {
		h := &history{
			Rand: rand.New(rand.NewPCG(seed, 0)), names: &Names{Holder: 1}, epoch: 1, prompt: true,
			reports: []media.Sent{{}}, orders: []media.Sending{{}}, used: map[use]bool{},
		}
		h.open()
		for step := range 250 {
			if h.step(); len(h.repeated) > 0 {
				t.Fatalf("seed %d, step %d: %+v was used twice", seed, step, h.repeated[0])
			}
		}
		reserves += min(int(h.inherited), 1)
	}
	if reserves < 150 {
		t.Errorf("an heir took up a reserve in only %d histories", reserves)
	}
}
