package latch

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

var (
	at      = netip.MustParseAddrPort
	natSpec = media.Spec{SignalIP: netip.MustParseAddr("203.0.113.5"), Remote: at("192.168.1.9:4000"), RemoteRTCP: at("192.168.1.9:4001")}
)

type sender struct {
	from     netip.AddrPort
	ssrc     uint32
	sequence uint16
}

type bench struct {
	Latch
	t   *testing.T
	now time.Duration
}

// settled returns a latch that has heard a phone behind an office's NAT for a while.
func settled(t *testing.T) (*bench, *sender) {
	b, phone := &bench{t: t, now: time.Hour}, &sender{from: at("203.0.113.5:30001"), ssrc: 1, sequence: 65500}
	b.Expect(&natSpec)
	b.hears(phone, 100, true)
	return b, phone
}

func colleague() *sender { return &sender{from: at("203.0.113.5:30777"), ssrc: 2} }

func (s *sender) next() packet.RTP {
	s.sequence++
	p := make(packet.RTP, packet.HeaderSize)
	p.SetSSRC(s.ssrc)
	p.SetSequence(s.sequence)
	return p
}

func (b *bench) hears(s *sender, packets int, want bool) {
	b.t.Helper()
	for range packets {
		b.now += 20 * time.Millisecond
		if got := b.AdmitRTP(s.from, s.next(), false, b.now); got != want {
			b.t.Fatalf("packet %d from %s admitted: %t", s.sequence, s.from, got)
		}
	}
	if target := b.Target(packet.IsRTP); (target == s.from) != want {
		b.t.Fatalf("after packets from %s, audio goes to %s", s.from, target)
	}
}

func TestStrangerCannotCapture(t *testing.T) {
	b := &bench{t: t}
	b.Expect(&natSpec)
	b.hears(&sender{from: at("198.51.100.1:4000")}, 10, false)

	b, phone := settled(t)
	b.hears(colleague(), 3000, false) // The phone is silent for a minute.
	b.hears(&sender{from: at("198.51.100.1:4000"), ssrc: phone.ssrc, sequence: phone.sequence}, 10, false)
	b.hears(&sender{from: colleague().from, ssrc: phone.ssrc, sequence: phone.sequence - 20}, 20, false) // A replay.
	b.hears(phone, 1, true)
}

func TestFollowsAChangedMapping(t *testing.T) {
	b, phone := settled(t)
	late := *phone
	phone.from = at("203.0.113.5:41000")
	b.hears(phone, 2, true)
	b.hears(&late, 1, false)
}

func TestFollowsTheHolderOfTheKey(t *testing.T) {
	b, _ := settled(t)
	if restarted := colleague(); !b.AdmitRTP(restarted.from, restarted.next(), true, b.now) {
		t.Error("an authenticated packet was refused")
	}
}

func atSDPPort() *sender { return &sender{from: at("203.0.113.5:4000"), ssrc: 7} }

// takes has a new source keep up a stream, of which the last packet wins the latch.
func (b *bench) takes(s *sender) {
	b.t.Helper()
	b.hears(s, steadyRun-1, false)
	b.hears(s, 1, true)
}

func TestANeighbourAtTheSDPsPortGetsNothing(t *testing.T) {
	for _, sdp := range []string{"192.168.1.9:4000", "203.0.113.5:4000"} { // The phone may have its address from STUN.
		for _, talked := range []int{1, 10, 100} {
			b, phone := &bench{t: t, now: time.Hour}, &sender{from: at("203.0.113.5:30001"), ssrc: 1}
			b.Expect(&media.Spec{SignalIP: natSpec.SignalIP, Remote: at(sdp)})
			b.hears(phone, talked, true)
			b.now += time.Minute
			b.hears(atSDPPort(), steadyRun-1, false)
			b.hears(phone, 100, true)
			b.hears(atSDPPort(), 500, false)
			if copyTo := b.SecondTarget(packet.IsRTP); copyTo.IsValid() {
				t.Errorf("a copy goes to %s", copyTo)
			}
		}
	}
}

func TestAPacketAheadOfThePhoneWinsNothingForGood(t *testing.T) {
	b, phone := ringing(t)
	b.connects()
	neighbour := atSDPPort()
	b.hears(neighbour, 1, true)
	b.takes(phone)
	b.hears(neighbour, 1, false)
	b.hears(phone, 100, true)
}

func TestOfTwoStreamsThatBeginTogetherTheBetterFitWins(t *testing.T) {
	b, first := ringing(t)
	b.hears(first, 10, true)
	second := atSDPPort()
	for range steadyRun - 1 {
		b.hears(second, 1, false)
		b.hears(first, 1, true)
	}
	b.hears(second, 1, true)
	b.hears(first, 100, false)
}

func TestAPhoneThatWasSilentAtFirstWinsBack(t *testing.T) {
	b, phone := ringing(t)
	b.hears(phone, 1, true)
	other := atSDPPort()
	b.takes(other)
	b.hears(other, 100, true)
	b.takes(phone)
	b.hears(other, 100, false)
}

var carrierSpec = media.Spec{Carrier: true, SignalIP: netip.MustParseAddr("198.51.100.1"), Remote: at("198.51.100.2:4000"), RemoteRTCP: at("198.51.100.2:4001")}

func TestACarrierIsFollowedToANewPortAndSSRC(t *testing.T) {
	for _, overlap := range []int{0, 3, 200} {
		b, old := &bench{t: t, now: time.Hour}, &sender{from: carrierSpec.Remote, ssrc: 1}
		b.Expect(&carrierSpec)
		b.hears(old, 100, true)
		for i := range uint32(3) {
			next := &sender{from: netip.AddrPortFrom(old.from.Addr(), old.from.Port()+10), ssrc: 2 + i}
			for range overlap {
				b.hears(next, 1, false)
				b.hears(old, 1, true)
			}
			b.takes(next)
			b.hears(next, 100, true)
			if copyTo := b.SecondTarget(packet.IsRTP); copyTo != carrierSpec.Remote {
				t.Errorf("a copy goes to %s", copyTo)
			}
			old = next
		}
		b.hears(&sender{from: at("198.51.100.3:4000"), ssrc: 9}, 100, false)
		b.hears(&sender{from: carrierSpec.Remote, ssrc: 9}, 1, true)
		if copyTo := b.SecondTarget(packet.IsRTP); copyTo.IsValid() {
			t.Errorf("a copy goes to %s", copyTo)
		}
	}
}

func TestAStreamLeftOverFromAnotherCallDoesNotFillACarriersPause(t *testing.T) {
	b, leftover, own := &bench{t: t, now: time.Hour}, &sender{from: at("198.51.100.2:5000"), ssrc: 1}, &sender{from: carrierSpec.Remote, ssrc: 2}
	b.Expect(&carrierSpec)
	b.hears(leftover, 100, true)
	b.hears(own, 1, true)
	b.hears(leftover, 500, false)
	b.hears(own, 100, true)
	b.hears(leftover, 500, false)
}

func TestHeirKeepsASilentPhonesSource(t *testing.T) {
	old, phone := settled(t)
	source, ssrc := old.Source()
	b := &bench{t: t, now: time.Hour}
	b.Expect(&natSpec)
	b.Inherit(media.Learnt{Source: source, SSRC: ssrc, Remote: natSpec.Remote}, b.now)
	if target := b.Target(packet.IsRTP); target != phone.from {
		t.Fatalf("audio goes to %s", target)
	}
	b.hears(colleague(), 500, false)
	phone.from = at("203.0.113.5:41000")
	b.hears(phone, 1, true)

	b = &bench{t: t}
	b.Expect(&natSpec)
	b.Inherit(media.Learnt{Source: source, SSRC: ssrc, Remote: at("192.168.1.9:3998")}, b.now)
	if source, _ := b.Source(); source.IsValid() {
		t.Errorf("inherited %s, which was learnt for an earlier SDP", source)
	}
}

func TestResumeAllowsANewStreamButThePhoneWinsBack(t *testing.T) {
	b, phone := settled(t)
	b.now += time.Minute
	b.Loosen(b.now)
	other := colleague()
	b.takes(other)
	b.hears(other, 100, true)
	b.hears(phone, 1, true)
	b.hears(other, 100, false)
}

func TestNewSDPOutlivesPacketsInFlight(t *testing.T) {
	b, old := settled(t)
	moved := natSpec
	moved.Remote = at("192.168.1.9:4010")
	b.Expect(&moved)
	b.hears(old, 1, true)
	b.now += yieldTime
	b.takes(colleague())
	b.hears(old, 1, false)

	b, old = settled(t)
	b.Expect(&moved)
	b.hears(old, 100, true)
	b.hears(&sender{from: at("203.0.113.5:4010"), ssrc: 3}, 1, true)
}

func TestRTCPMustNameTheStream(t *testing.T) {
	b, phone := settled(t)
	report := func(ssrc uint32) packet.RTCP { return binary.BigEndian.AppendUint32([]byte{0x80, 201, 0, 1}, ssrc) }
	if b.AdmitRTCP(colleague().from, report(2)) || !b.AdmitRTCP(at("203.0.113.5:30002"), report(phone.ssrc)) {
		t.Error("RTCP was latched by address alone")
	}
	if target := b.Target(packet.IsRTCP); target != at("203.0.113.5:30002") {
		t.Errorf("RTCP goes to %s", target)
	}
}

func TestTargetBeforeAnyPacket(t *testing.T) {
	for _, test := range []struct {
		signal, remote string
		sends          bool
	}{
		{"203.0.113.5", "198.51.100.7:4000", true},
		{"10.1.1.1", "10.2.2.2:4000", true},
		{"127.0.0.1", "127.0.0.2:4000", true},
		{"203.0.113.5", "10.2.2.2:4000", false},
		{"203.0.113.5", "100.64.0.1:4000", false},
		{"203.0.113.5", "127.0.0.1:4000", false},
		{"10.1.1.1", "169.254.7.7:4000", false},
		{"203.0.113.5", "0.0.0.0:4000", false},
		{"203.0.113.5", "224.0.0.1:4000", false},
		{"203.0.113.5", "255.255.255.255:4000", false},
		{"203.0.113.5", "[2001:db8::1]:4000", true},
		{"203.0.113.5", "[fd00::1]:4000", false},
		{"203.0.113.5", "[fe80::1]:4000", false},
		{"203.0.113.5", "[ff02::1]:4000", false},
		{"203.0.113.5", "[::1]:4000", false},
		{"203.0.113.5", "[::]:4000", false},
		{"203.0.113.5", "203.0.113.5:0", false},
	} {
		var l Latch
		l.Expect(&media.Spec{SignalIP: netip.MustParseAddr(test.signal), Remote: at(test.remote)})
		if got := l.Target(packet.IsRTP).IsValid(); got != test.sends {
			t.Errorf("signalling from %s, SDP for %s: sends is %t", test.signal, test.remote, got)
		}
	}
}

// ringing returns a latch whose call has yet to connect.
func ringing(t *testing.T) (*bench, *sender) {
	b := &bench{t: t, now: time.Hour}
	b.Expect(&natSpec)
	return b, &sender{from: at("203.0.113.5:30001"), ssrc: 1}
}

// connects does what an anchor does when it gets a peer.
func (b *bench) connects() {
	b.Expect(&natSpec)
	b.Loosen(b.now)
	b.Connect(b.now)
}

func TestSweepWhileTheCallRingsWinsNothing(t *testing.T) {
	b, phone := ringing(t)
	sweeper := colleague()
	for range 3 {
		b.AdmitRTP(sweeper.from, sweeper.next(), false, b.now)
		b.now += time.Second
	}
	b.connects()
	if target := b.Target(packet.IsRTP); target.IsValid() {
		t.Fatalf("audio goes to %s", target)
	}
	b.hears(sweeper, 1, false)
	b.hears(&sender{from: at("203.0.113.5:30888"), ssrc: 3}, 1, false)
	b.hears(phone, steadyRun-1, false)
	b.hears(phone, 100, true)
	b.hears(sweeper, 100, false)
}

func TestStreamThatCameEarlyGivesWayToThePhoneForGood(t *testing.T) {
	b, phone := ringing(t)
	early := colleague()
	b.hears(early, 200, true)
	b.connects()
	for range steadyRun - 1 {
		b.hears(early, 1, true)
		b.hears(phone, 1, false)
	}
	b.hears(phone, 1, true)
	b.hears(early, 100, false)
}

func TestPhoneThatRunsAheadOfItsAnswerKeepsTheLatch(t *testing.T) {
	b, phone := ringing(t)
	b.hears(phone, 1, true)
	b.now += earlyBy / 2
	b.connects()
	if target := b.Target(packet.IsRTP); target != phone.from {
		t.Fatalf("audio goes to %s", target)
	}

	b, phone = ringing(t) // Its 200 OK was lost once.
	b.hears(phone, 25, true)
	b.connects()
	b.hears(phone, 1, true)
	b.hears(colleague(), 1, false)
	b.hears(phone, int(doubtTime/(20*time.Millisecond)), true)
	b.hears(colleague(), 100, false)
}

// heir returns the latch of a holder that has the spec and what b has learnt.
func (b *bench) heir(spec media.Spec, resumes uint32) *bench {
	learnt := b.Learnt(b.now)
	heir := &bench{t: b.t, now: b.now + time.Second}
	spec.Resumes = resumes
	heir.Expect(&spec)
	heir.Inherit(learnt, heir.now)
	heir.Connect(heir.now)
	return heir
}

func TestHeirFollowsAsTheOldHolderWould(t *testing.T) {
	t.Run("after a resume that the old holder never reported", func(t *testing.T) {
		old, phone := settled(t)
		b := old.heir(natSpec, 1)
		b.takes(colleague())
		b.hears(phone, 1, true)
	})
	t.Run("after a resume, while the phone is silent", func(t *testing.T) {
		old, phone := settled(t)
		old.Loosen(old.now)
		b := old.heir(natSpec, 0).heir(natSpec, 0)
		b.takes(colleague())
		b.hears(phone, 1, true)
	})
	t.Run("when the first source has sent only a few packets", func(t *testing.T) {
		old, first := ringing(t)
		old.connects()
		old.hears(first, steadyRun-1, true)
		old.heir(natSpec, 0).takes(colleague())
	})
	t.Run("when a neighbour has filled the phone's silence", func(t *testing.T) {
		old, phone := settled(t)
		old.Loosen(old.now)
		old.now += time.Minute
		neighbour := colleague()
		old.takes(neighbour)
		old.hears(neighbour, 100, true)
		b := old.heir(natSpec, 0)
		b.hears(neighbour, 100, true)
		phone.ssrc = 9
		b.takes(phone)
		b.hears(neighbour, 100, false)
	})
	t.Run("when a stream came early", func(t *testing.T) {
		old, phone := ringing(t)
		early := colleague()
		old.hears(early, 200, true)
		old.connects()
		old.hears(early, 100, true)
		b := old.heir(natSpec, 0)
		b.hears(early, 100, true)
		b.takes(phone)
	})
	t.Run("but not once the phone has talked again", func(t *testing.T) {
		old, phone := settled(t)
		resumed := natSpec
		resumed.Resumes = 1
		old.Expect(&resumed)
		old.Loosen(old.now)
		old.hears(phone, 100, true)
		old.heir(natSpec, 1).hears(colleague(), 500, false)
	})
}

func TestPhoneResumesOnAPortThatFitsWorse(t *testing.T) {
	b, _ := ringing(t)
	b.hears(atSDPPort(), 100, true)
	b.now += time.Minute
	b.Loosen(b.now)
	b.takes(colleague())
}

func TestCarrierIsFollowedToAStreamThatBeginsAtOnce(t *testing.T) {
	for _, test := range []struct {
		name            string
		old             netip.AddrPort
		talked, overlap int
		resumes         bool
	}{
		{"with a resume", carrierSpec.Remote, 100, 0, true},
		{"with a resume, while the old one goes on", carrierSpec.Remote, 100, 100, true},
		{"after a last packet of the old one", carrierSpec.Remote, 1, 0, false},
		{"beside one that fits no better", at("198.51.100.2:6000"), 1, 100, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			b, old, next := &bench{t: t, now: time.Hour}, &sender{from: test.old, ssrc: 1}, &sender{from: at("198.51.100.2:5000"), ssrc: 2}
			b.Expect(&carrierSpec)
			if b.hears(old, test.talked, true); test.resumes {
				b.now += time.Minute
				b.Loosen(b.now)
			}
			for range test.overlap {
				b.hears(old, 1, true)
				b.hears(next, 1, false)
				b.now -= 20 * time.Millisecond
			}
			b.now += 20 * time.Millisecond * time.Duration(min(test.overlap, 1))
			b.hears(next, steadyRun-1-min(test.overlap, 1), false)
			b.hears(next, 100, true)
		})
	}
}

func TestANeighbourDoesNotFillAPhonesPause(t *testing.T) {
	for _, talked := range []int{steadyRun, 20, 49} {
		b, phone := ringing(t)
		b.connects()
		b.hears(phone, talked, true)
		for _, holder := range []*bench{b.heir(natSpec, 0), b} {
			holder.hears(colleague(), 500, false)
			holder.hears(phone, 1, true)
		}
	}
}

func TestAStreamThatRanBesideThePhonesIsNotItsSuccessor(t *testing.T) {
	moved := natSpec
	moved.Remote = at("192.168.1.9:4010")
	for _, spec := range []media.Spec{natSpec, moved} {
		b, phone := settled(t)
		b.Expect(&spec)
		b.Loosen(b.now)
		neighbour := colleague()
		for range 15 {
			b.hears(phone, 1, true)
			b.hears(neighbour, 1, false)
		}
		b.hears(neighbour, 500, false)
	}
}
