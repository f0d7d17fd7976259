package secure

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/srtp/v3"
	"pgregory.net/rapid"

	"stayline/internal/base/ident"
	"stayline/internal/media"
	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

// leg is an end's SRTP as its holders, its call's owner and the end itself deal with it.
type leg struct {
	t        *testing.T
	sender   *Sender
	holder   ident.Incarnation
	sending  media.Sending
	now      time.Duration
	end      *srtp.Context
	ssrcs    map[uint32]bool // That the end has seen.
	sequence int
}

func newLeg(t *testing.T) *leg {
	l := &leg{t: t, end: phone(usual), ssrcs: map[uint32]bool{}}
	l.move()
	return l
}

func (l *leg) move() {
	l.holder++
	l.sender = new(Sender)
	l.sender.SetKey(usual, &stream.Names{Holder: l.holder})
	l.sender.Follow(l.sending)
}

func seatOf(holder ident.Incarnation) media.Seat {
	return media.Seat{Anchor: netip.MustParseAddrPort("192.0.2.1:10000"), Tenure: ident.Epoch(holder)}
}

func (l *leg) report() {
	sent := l.sender.Sent()
	sent.Heir = seatOf(l.holder + 1)
	l.sending.Take(sent, 1)
	l.sender.Follow(l.sending)
}

func (l *leg) renegotiate() {
	l.sending.Renegotiated()
	l.sender.Follow(l.sending)
}

// hears sends a stream, of which the end must get all but the first two packets.
func (l *leg) hears(ssrc uint32, packets int) {
	l.t.Helper()
	for n := range packets {
		l.sequence++
		l.now += 20 * time.Millisecond
		if n%250 == 0 {
			l.reportOf(ssrc)
		}
		sealed := l.sender.RTP(nil, audio(ssrc, l.sequence), origin, l.now)
		if sealed != nil || n > 1 {
			plain, err := l.end.DecryptRTP(nil, sealed, nil)
			if err != nil || !bytes.Equal(plain[12:], audio(ssrc, l.sequence)[12:]) {
				l.t.Fatalf("holder %d, packet %d became %q: %v", l.holder, n, plain, err)
			}
			l.ssrcs[packet.RTP(plain).SSRC()] = true
		}
		if l.sender.HasNews() || n%250 == 249 {
			l.report()
		}
	}
}

func (l *leg) reportOf(ssrc uint32) {
	l.t.Helper()
	if sealed := l.sender.RTCP(nil, report(ssrc, 9), origin, l.now); sealed != nil {
		l.ssrcs[packet.RTCP(must(l.end.DecryptRTCP(nil, sealed, nil))).SSRC()] = true
	}
	if l.sender.HasNews() {
		l.report()
	}
}

// baresip keeps eight streams for a call, and never forgets one.
func TestAnEndGetsFewerThanEightSSRCs(t *testing.T) {
	l := newLeg(t)
	for move := range uint32(60) {
		l.hears(100+move, 10) // A transfer.
		l.renegotiate()
		l.hears(1, 10) // Music.
		l.renegotiate()
		l.sequence += 20_000
		l.hears(100+move, 10+int(move%4)*3000)
		l.move()
	}
	for range 40 { // The end holds, and gets only reports.
		l.reportOf(7)
		l.reportOf(7)
		l.move()
	}
	if l.hears(7, 10); len(l.ssrcs) >= 8 {
		t.Errorf("the end got %d SSRCs", len(l.ssrcs))
	}
}

// linphone starts its SRTP afresh at each hold and resume.
func TestAnEndThatForgetsItsCountersHearsOn(t *testing.T) {
	for _, test := range []struct {
		moves, holds int
		seen         bool // Its own packets show that it has.
	}{{0, 4, false}, {10, 1, false}, {10, 6, true}} {
		l := newLeg(t)
		for range test.moves {
			l.hears(7, 10)
			l.move()
		}
		for range test.holds {
			l.hears(7, rollover+10)
			l.renegotiate()
			if l.end = phone(usual); test.seen {
				l.sender.Forgotten()
			}
			l.hears(7, 10)
		}
	}
}

func TestWhatAnEndMissedOnHoldIsNotCounted(t *testing.T) {
	l := newLeg(t)
	l.hears(7, media.LateIndex-100)
	l.sequence += 30_000
	l.renegotiate()
	l.end = phone(usual)
	l.hears(7, 10)
}

func TestASenderWithoutAGrantMakesDo(t *testing.T) {
	l := newLeg(t)
	for range 10 {
		l.hears(7, 10)
		l.move()
	}
	began := l.now
	for l.sender.RTP(nil, audio(7, 1), origin, l.now) == nil {
		if l.now += 20 * time.Millisecond; l.now-began > 3*time.Second {
			t.Fatal("it waits on")
		}
	}
}

// A new holder has timestamps of its own, which only a change of SSRC tells the end.
func TestAnHeirSendsAtOnceUnderAnotherSSRCBeforeItsCallIsClaimed(t *testing.T) {
	for _, from := range []stream.Origin{origin, {}} { // Speech and music.
		l := newLeg(t)
		var last packet.RTP
		for range 40 {
			l.move()
			l.sender.Inherit(seatOf(l.holder))
			for n := range 600 {
				if n == 250 { // The claim.
					l.report()
				}
				l.sequence++
				l.now += 20 * time.Millisecond
				plain, err := l.end.DecryptRTP(nil, l.sender.RTP(nil, audio(7, l.sequence), from, l.now), nil)
				if err != nil {
					t.Fatalf("holder %d, packet %d: %v", l.holder, n, err)
				}
				p := packet.RTP(plain)
				if last != nil && (p.SSRC() == last.SSRC()) == (n == 0) || n > 0 && p.Sequence() != last.Sequence()+1 {
					t.Fatalf("holder %d, packet %d is %x after %x", l.holder, n, p[:12], last[:12])
				}
				last, l.ssrcs[p.SSRC()] = p, true
			}
		}
		if l.hears(7, 2*media.GrantAhead); len(l.ssrcs) > 6 {
			t.Errorf("the end got %d SSRCs", len(l.ssrcs))
		}
	}
}

func TestAReserveGoesToOneHeirAlone(t *testing.T) {
	l := newLeg(t)
	for range 6 {
		l.move()
		l.hears(7, 10)
	}
	l.report()
	reserve, heir := l.sending.Lanes[l.sending.Idle()], seatOf(l.holder+1)
	for n := range 3 * media.GrantAhead { // Its owner grants no more.
		if p := packet.RTP(l.sender.RTP(nil, audio(7, l.sequence+1+n), origin, l.now)); p != nil && p.SSRC() == reserve.SSRC {
			t.Fatalf("the sender used index %d of %+v", p.Sequence(), reserve)
		}
	}
	elsewhere := media.Seat{Anchor: origin.Peer, Tenure: heir.Tenure}
	for _, seat := range []media.Seat{seatOf(l.holder), seatOf(l.holder + 2), elsewhere, {}, heir} {
		if l.move(); l.sender.Inherit(seat) != (seat == heir) {
			t.Errorf("the sender at %v gets the reserve of %v: %t", seat, heir, seat != heir)
		}
	}
}

// Every plaintext is zeros, so each ciphertext is its keystream. Earlier holders go on sending, and reports and orders
// come late, twice or never.
func TestNoKeystreamIsUsedTwice(t *testing.T) {
	peers := []stream.Origin{{}, origin, {Peer: netip.MustParseAddrPort("192.0.2.2:10000")}}
	keys := []Key{usual, keyOf("AES_CM_128_HMAC_SHA1_80", 2), keyOf("AEAD_AES_128_GCM", 1)}
	rapid.Check(t, func(t *rapid.T) {
		peer, key, ssrc, sequence, now, epoch := origin, usual, uint32(0), uint16(0), time.Duration(0), ident.Epoch(1)
		var sending, saved media.Sending
		var s *Sender
		var senders []*Sender
		holders := map[*Sender]ident.Incarnation{}
		names, reports, orders := &stream.Names{Holder: 1}, []media.Sent{{}}, []media.Sending{{}}
		sentNow := func() media.Sent {
			sent := s.Sent()
			sent.Heir = seatOf(holders[s] + 1)
			return sent
		}
		take := func(sent media.Sent) {
			if sending.Take(sent, epoch) {
				saved = sending
			}
			reports, orders = append(reports, sent), append(orders, sending)
		}
		used, prompt := map[string]bool{}, true
		note := func(sealed []byte) {
			if sealed != nil && used[string(sealed[12:28])] {
				t.Fatalf("keystream %x was used twice", sealed[12:28])
			} else if sealed != nil {
				used[string(sealed[12:28])] = true
			}
			if s.HasNews() && prompt {
				take(sentNow())
				s.Follow(sending)
			}
		}
		talk := func(packets int) {
			for range packets {
				sequence, now = sequence+1, now+20*time.Millisecond
				note(s.RTP(nil, append(audio(ssrc, int(sequence))[:12], make([]byte, 16)...), peer, now))
			}
		}
		open := func() {
			s = new(Sender)
			senders, holders[s] = append(senders, s), names.Holder
			s.SetKey(key, names)
			s.Follow(sending)
		}
		for range rapid.IntRange(1, 8).Draw(t, "earlier holders") {
			open()
			talk(3)
		}
		t.Repeat(map[string]func(*rapid.T){
			"talk": func(t *rapid.T) {
				talk(rapid.SampledFrom([]int{1, 3, 20, 80, 120, media.GrantAhead + 100}).Draw(t, "packets"))
			},
			"rtcp":      func(*rapid.T) { note(s.RTCP(nil, report(ssrc, 0), peer, now)) },
			"new ssrc":  func(t *rapid.T) { ssrc = rapid.Uint32Range(0, 5).Draw(t, "ssrc") },
			"transfer":  func(t *rapid.T) { peer = rapid.SampledFrom(peers).Draw(t, "peer") },
			"step back": func(t *rapid.T) { sequence -= rapid.Uint16Range(0, 200).Draw(t, "by") },
			"jump":      func(t *rapid.T) { sequence = rapid.Uint16().Draw(t, "to") },
			"rekey": func(t *rapid.T) {
				key = rapid.SampledFrom(keys).Draw(t, "key")
				s.SetKey(key, names)
			},
			"reopen": func(*rapid.T) { open() },
			"move": func(*rapid.T) {
				names = &stream.Names{Holder: names.Holder + 1}
				open()
			},
			"lost with the owner": func(*rapid.T) {
				names, sending, epoch = &stream.Names{Holder: names.Holder + 1}, saved, epoch+1
				open()
				s.Inherit(seatOf(names.Holder))
				was := prompt
				prompt = false
				talk(30)
				prompt = was
			},
			"earlier holder": func(t *rapid.T) { s = senders[rapid.IntRange(0, len(senders)-1).Draw(t, "holder")] },
			"new owner":      func(*rapid.T) { sending, epoch = saved, epoch+1 },
			"owner that knows no grants": func(*rapid.T) {
				sending, saved, epoch = media.Sending{}, media.Sending{}, epoch+2
			},
			"hold": func(*rapid.T) {
				sending.Renegotiated()
				s.Follow(sending)
			},
			"slow owner": func(t *rapid.T) { prompt = rapid.Bool().Draw(t, "prompt") },
			"report":     func(*rapid.T) { take(sentNow()) },
			"old report": func(t *rapid.T) { take(rapid.SampledFrom(reports).Draw(t, "report")) },
			"order":      func(t *rapid.T) { s.Follow(rapid.SampledFrom(orders).Draw(t, "order")) },
		})
	})
}

func timed(n int) packet.RTP {
	p := audio(7, n)
	binary.BigEndian.PutUint32(p[4:], 0xff000000+160*uint32(n))
	return p
}

func TestAnEndThatCountsAfreshIsHeardAndNotReplayed(t *testing.T) {
	for _, moves := range []bool{false, true} {
		end, r, n := phone(usual), heirOf(media.Position{}), 0
		var sent [][]byte
		for _, packets := range []int{100, 2 * rollover, 100, rollover, 100} {
			for range packets {
				n++
				sent = append(sent, must(end.EncryptRTP(nil, timed(n), nil)))
				if plain, newest := r.RTP(nil, sent[n-1]); plain == nil || !newest {
					t.Fatalf("packet %d was refused", n)
				}
			}
			for i := 0; i < n; i += 97 {
				if plain, _ := r.RTP(nil, sent[i]); plain != nil {
					t.Fatalf("after %d packets, number %d was accepted again", n, i+1)
				}
			}
			if afresh := r.StartedAfresh(); afresh != (packets == 100 && n > 100) {
				t.Errorf("after %d packets, afresh is %t", n, afresh)
			}
			if end = phone(usual); moves {
				r = heirOf(r.Position())
			}
		}
	}
}

func TestTimestampsThatJumpLetNoReplayIn(t *testing.T) {
	end, r := phone(usual), heirOf(media.Position{})
	var sent [][]byte
	for n, timestamp := range []uint32{0, 3 << 29, 1 << 29, 1<<30 + 1} {
		p := audio(7, 100*n)
		binary.BigEndian.PutUint32(p[4:], timestamp)
		sent = append(sent, must(end.EncryptRTP(nil, p, nil)))
		if plain, _ := r.RTP(nil, sent[n]); plain == nil {
			t.Fatalf("packet %d was refused", n)
		}
	}
	for n, replay := range sent {
		if plain, _ := r.RTP(nil, replay); plain != nil {
			t.Errorf("packet %d was accepted again", n)
		}
	}
}

func TestReportsThatCountAfreshShowARestart(t *testing.T) {
	end, r := phone(usual), heirOf(media.Position{})
	var last []byte
	for range 3 {
		last = must(end.EncryptRTCP(nil, report(7, 9), nil))
		r.RTCP(nil, last)
	}
	if r.RTCP(nil, last); r.StartedAfresh() {
		t.Error("a copy was taken for a restart")
	}
	if r.RTCP(nil, must(phone(usual).EncryptRTCP(nil, report(7, 9), nil))) != nil || !r.StartedAfresh() {
		t.Error("a spent index was accepted, or not noticed")
	}
}

func TestNothingOfASilentEndCanBeReplayedAtAnHeir(t *testing.T) {
	end, r := phone(usual), heirOf(media.Position{})
	var last []byte
	for n := range 1000 {
		last = must(end.EncryptRTP(nil, timed(n), nil))
		r.RTP(nil, last)
	}
	lastReport := must(end.EncryptRTCP(nil, report(7, 9), nil))
	r.RTCP(nil, lastReport)
	r.Rest(time.Hour)
	r.Rest(time.Hour + restAfter)
	heir := heirOf(r.Position())
	if plain, _ := heir.RTP(nil, last); plain != nil || heir.RTCP(nil, lastReport) != nil {
		t.Error("accepted a replay")
	}
}
