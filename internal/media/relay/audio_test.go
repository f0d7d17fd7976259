package relay

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/srtp/v3"
	"golang.org/x/sys/unix"

	"stayline/internal/base/config"
	"stayline/internal/base/nettest"
	"stayline/internal/media"
	"stayline/internal/media/music"
	"stayline/internal/media/packet"
	"stayline/internal/media/stream"
)

func newKey() (string, *srtp.Context) {
	raw := make([]byte, 30)
	must(rand.Read(raw))
	return base64.StdEncoding.EncodeToString(raw), must(srtp.CreateContext(raw[:16], raw[16:], srtp.ProtectionProfileAes128CmHmacSha1_80))
}

func TestEncryptedPhoneAndPlainCarrierThroughTakeoverAndWrap(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	remoteKey, seal := newKey()
	localKey, unseal := newKey()
	phone, carrier := s.call(x, y, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	heard := map[uint32]bool{}
	talk := func(sequence uint16) {
		t.Helper()
		phone.sequence, carrier.sequence = sequence, sequence
		carrier.carry(carrier.spec.Anchor, func() []byte {
			plain := phone.next()
			phone.send(must(seal.EncryptRTP(nil, plain, nil)), phone.spec.Anchor)
			return plain
		})
		eventually(t, "the phone heard the carrier", func() bool {
			said := carrier.speak()
			sealed, _ := phone.receive(hush)
			if sealed == nil {
				return false
			}
			plain := packet.RTP(must(unseal.DecryptRTP(nil, sealed, nil)))
			heard[plain.SSRC()] = true
			return bytes.Equal(plain[12:], said[12:])
		})
	}
	for _, sequence := range []uint16{20000, 40000, 60000, 10000, 30000, 50000, 65000} {
		talk(sequence)
	}
	counts(t, forged, func() { phone.misses(carrier) })
	phone.spec.Learnt = x.reported(t, phone.spec.Anchor, func(r media.Report) bool {
		return r.Learnt.Received.Index > 1<<16+50000
	}).Learnt
	talk(5)

	x.Close()
	s.change(move(x.ip, y, false))
	phone.reopenAt(y)
	before := maps.Clone(heard)
	clear(heard)
	talk(100)
	for ssrc := range heard {
		if len(before) != 1 || len(heard) != 1 || before[ssrc] {
			t.Errorf("the phone heard the SSRCs %v from one holder, and %v from the next", before, heard)
		}
	}
	carrier.control.carry(above(carrier.spec.Anchor), func() []byte {
		for ssrc := range heard {
			phone.control.send(must(seal.EncryptRTCP(nil, receiverReport(phone.ssrc, ssrc), nil)), above(phone.spec.Anchor))
		}
		return receiverReport(phone.ssrc, carrier.ssrc)
	})

	phone.spec.SRTP.LocalKey = "short"
	if y.Install(phone.spec) == nil {
		t.Error("installed a bad key")
	}
	talk(200)
}

func TestReplaysAtAnHeirEndWithThePhonesFirstPacket(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	remoteKey, seal := newKey()
	localKey, _ := newKey()
	phone, carrier := s.call(x, y, behindNAT, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	var recorded [][]byte
	talk := func() {
		carrier.carry(carrier.spec.Anchor, func() []byte {
			plain := phone.next()
			recorded = append(recorded, must(seal.EncryptRTP(nil, plain, nil)))
			phone.send(recorded[len(recorded)-1], phone.spec.Anchor)
			return plain
		})
	}
	for range 10 {
		talk()
	}
	phone.spec.Learnt = x.reported(t, phone.spec.Anchor, func(r media.Report) bool { return r.Learnt.Source.IsValid() }).Learnt
	x.Close()
	s.change(move(x.ip, y, false))
	phone.reopenAt(y)

	neighbour := listen(t, phone.at().Addr())
	neighbour.send(recorded[0], phone.spec.Anchor) // It is no newer than the stored position.
	carrier.hearsNothing()
	neighbour.send(recorded[len(recorded)-5], phone.spec.Anchor) // No heir can know this from the phone's next.
	talk()
	for _, replay := range recorded {
		neighbour.send(replay, phone.spec.Anchor)
	}
	carrier.hearsNothing()
	eventually(t, "the phone heard the carrier", func() bool {
		carrier.speak()
		data, _ := phone.receive(hush)
		return data != nil
	})
	neighbour.hearsNothing()
}

func TestMusicReplacesThePeerWithoutSteppingBack(t *testing.T) {
	s := newSite(t)
	x := s.server(func(c *Config) {
		c.Music = func(name string) []int16 { return map[string][]int16{"silence": {0}}[name] }
	})
	a, b := s.call(x, x)
	for range stream.OpeningPackets {
		a.reaches(b)
	}
	last := map[uint32]uint16{}
	for _, name := range []string{"", "silence", "missing"} {
		a.reaches(b)
		b.spec.Music = media.Music{On: true, Name: name, PayloadType: media.TypePCMA}
		b.install()
		for range 5 {
			a.speak()
			data, _ := b.receive(patience)
			p := packet.RTP(data)
			if len(p) != 172 || p.PayloadType() != media.TypePCMA || (bytes.Count(p[12:], []byte{0xd5}) == 160) != (name == "silence") {
				t.Fatalf("music %q is %x", name, p)
			}
			if before, known := last[p.SSRC()]; known && int16(p.Sequence()-before) <= 0 {
				t.Fatalf("sequence %d after %d", p.Sequence(), before)
			}
			last[p.SSRC()] = p.Sequence()
		}
		b.spec.Music = media.Music{}
		b.install()
	}
	a.reaches(b)
	if len(last) != 1 {
		t.Errorf("the music had %d SSRCs", len(last))
	}
}

func TestMusicInAnEndsOpeningDoesNotStepBack(t *testing.T) {
	for _, first := range []uint16{1<<15 - 1, 1<<16 - 8} { // The music is behind the one peer, and ahead of the other.
		s := newSite(t)
		x := s.server()
		a, b := s.call(x, x)
		a.sequence = first
		var got []packet.RTP
		talkUntil := func(count int) {
			eventually(t, "packets", func() bool {
				a.speak()
				if data, _ := b.receive(hush); data != nil {
					got = append(got, bytes.Clone(data))
				}
				return len(got) == count
			})
		}
		talkUntil(1)
		b.spec.Music = media.Music{On: true, PayloadType: media.TypePCMA}
		b.install()
		talkUntil(6)
		b.spec.Music = media.Music{}
		b.install()
		talkUntil(2 * stream.OpeningPackets)
		for i, p := range got {
			for k, earlier := range got[:i] {
				if (p.SSRC() == earlier.SSRC() || i < stream.OpeningPackets && k == i-1) && int16(p.Sequence()-earlier.Sequence()) <= 0 {
					t.Fatalf("packet %d has sequence %d, after %d", i, p.Sequence(), earlier.Sequence())
				}
			}
		}
		a.reaches(b)
	}
}

func TestAHeldEndWithoutG711GetsRTCP(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	a, b := s.call(x, x)
	s.clock.carries(a, b)
	b.spec.Music = media.Music{On: true, PayloadType: media.Silence}
	b.install()
	eventually(t, "a report", func() bool {
		s.clock.pass(time.Second)
		data, _ := b.control.receive(2 * music.FrameTime)
		return packet.Classify(data) == packet.IsRTCP
	})
	b.hearsNothing()
}

func TestReportsCountLoss(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	a.reaches(b)
	x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard && r.Packets > 0 })
	a.sequence += 7
	a.reaches(b)
	x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Lost >= 7 && r.Quiet > 0 })
	x.reported(t, b.spec.Anchor, func(r media.Report) bool { return !r.Heard && r.Call == "call" && r.Owner == 1 })
}

func TestStopIsReportedAtOnceAndAnAnchorAnswersWhenAsked(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	a.reaches(b)
	first := x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard })
	stop := x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.Heard && !r.Flowing() })
	if waited := stop.At.Sub(first.At); waited > media.ReportEvery/2 {
		t.Errorf("the stop was reported after %v", waited)
	}
	began := time.Now()
	a.reaches(b)
	x.Ask(a.spec.Anchor)
	answer := x.reported(t, a.spec.Anchor, func(r media.Report) bool { return r.At.Add(-r.Quiet).After(stop.At) })
	if waited := answer.At.Sub(began); waited > media.ReportEvery/2 {
		t.Errorf("the anchor answered after %v", waited)
	}
}

func TestRTCPSocketsGiveWayWhenDescriptorsRunOut(t *testing.T) {
	if !nettest.Isolate(t) {
		return
	}
	const limit = 512
	check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}))
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	anchors := 2
	for _, err := x.Allocate(x.ip, "call"); !errors.Is(err, media.ErrFull); _, err = x.Allocate(x.ip, "call") {
		check(t, err)
		anchors++
		if anchors == 100 {
			eventually(t, "RTCP ports opened", func() bool { return x.gate.marked.Load() >= 200 })
		}
	}
	if anchors < limit*7/8 {
		t.Errorf("only %d anchors fitted", anchors)
	}
	listen(t, s.ip(103)) // The rest of the process can still open files.
	a.reaches(b)
}

func TestFloodOnOnePortSparesTheOthers(t *testing.T) {
	s := newSite(t)
	x := s.server()
	a, b := s.call(x, x)
	target, _ := s.call(x, x)
	noisy, junk := listen(t, s.ip(103)), make([]byte, 100)
	for range 20 {
		for range 500 {
			noisy.send(junk, target.spec.Anchor)
		}
		a.reaches(b)
	}
}

func TestLeftoverStreamIsNoPartOfThePortsNextCall(t *testing.T) {
	s := newSite(t)
	x, y := s.server(func(c *Config) { c.Media = config.Media{FirstPort: 20000, LastPort: 20001} }), s.server()
	old, peer := s.call(x, y, behindNAT)
	old.reaches(peer)
	x.Remove(old.spec.Anchor, old.spec.Call, old.spec.Epoch)
	for range 3 {
		a, b := s.call(x, y, behindNAT) // The same port, and the same office.
		old.misses(b)
		b.misses(old)
		a.reaches(b)
		b.reaches(a)
		x.Remove(a.spec.Anchor, a.spec.Call, a.spec.Epoch)
	}
}

func TestSuccessorAvoidsItsPredecessorsPorts(t *testing.T) {
	s := newSite(t)
	ip, used := s.server().ip, map[netip.AddrPort]bool{}
	for range shares {
		holder := s.server()
		s.change(move(ip, holder, false))
		check(t, holder.Hold(ip))
		for range 200 {
			at := must(holder.Allocate(ip, "call"))
			if used[at] {
				t.Fatalf("%s was given out again", at)
			}
			used[at] = true
		}
		holder.Close()
	}
}

func TestACarrierThatListensOnlyOnItsSDPsPortHears(t *testing.T) {
	s := newSite(t)
	x := s.server()
	phone, carrier := s.call(x, x, func(_, b *media.Spec) { b.Carrier = true })
	mouth := listen(t, carrier.at().Addr())
	phone.carry(phone.spec.Anchor, func() []byte {
		said := carrier.next()
		mouth.send(said, carrier.spec.Anchor)
		return said
	})
	phone.reaches(carrier)
	mouth.carry(carrier.spec.Anchor, phone.speak) // Behind a NAT, it would hear only there.
}

func TestAnEndThatHoldsIsCutAtItsOwnAnchor(t *testing.T) {
	s := newSite(t)
	a, b := s.call(s.server(), s.server(), func(a, _ *media.Spec) { a.Holds = true })
	a.misses(b)
	b.control.carry(above(b.spec.Anchor), func() []byte {
		report := receiverReport(a.ssrc, b.ssrc)
		a.control.send(report, above(a.spec.Anchor))
		return report
	})
}

func TestAnAnchorOfWhichNoHeirKnowsStopsWithItsOwner(t *testing.T) {
	s := newSite(t)
	owner, x := s.server(), s.server()
	a, b := s.call(x, x, func(a, b *media.Spec) {
		a.Owner, b.Owner, b.Unsaved = owner.config.Incarnation, owner.config.Incarnation, true
	})
	a.reaches(b)
	s.change(fence(owner))
	b.reaches(a)
	for data, _ := b.receive(hush); data != nil; data, _ = b.receive(hush) { // What was on its way.
		continue
	}
	a.misses(b)
}

func TestAudioOfThePeersOnwardAnchorIsDelivered(t *testing.T) {
	s := newSite(t)
	a, b := s.call(s.server(), s.server(), func(a, b *media.Spec) {
		b.Peer, b.PeerOnward = netip.AddrPortFrom(a.Anchor.Addr(), a.Anchor.Port()+2), a.Anchor
	})
	a.reaches(b)
}

// Each new SSRC is one of the few that an end takes, and the later ones wait for a save.
func TestEncryptedPhoneKeepsItsSSRCWhenItsPeerChangesAnchors(t *testing.T) {
	s := newSteppedSite(t)
	x := s.server()
	remoteKey, _ := newKey()
	localKey, _ := newKey()
	phone, carrier := s.call(x, x, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	heard := func(peer, onward netip.AddrPort) uint32 {
		phone.spec.Peer, phone.spec.PeerOnward = peer, onward
		phone.install()
		carrier.speak()
		sealed, _ := s.clock.receive(phone.port)
		if sealed == nil {
			t.Fatal("the phone heard nothing")
		}
		return packet.RTP(sealed).SSRC()
	}
	moveCarrier := func() netip.AddrPort {
		carrier.spec.Anchor = must(x.Allocate(x.ip, "call"))
		carrier.install()
		return carrier.spec.Anchor
	}
	old := carrier.spec.Anchor
	first, next := heard(old, netip.AddrPort{}), moveCarrier()
	if offered, moved := heard(old, next), heard(next, old); offered != first || moved != first {
		t.Errorf("the phone heard %x, %x and %x", first, offered, moved)
	}
	if heard(moveCarrier(), netip.AddrPort{}) != first {
		t.Error("a transfer changed the SSRC")
	}
}

func TestAnHeirSendsItsReserveOnceWhileTheCallIsUnclaimed(t *testing.T) {
	s := newSite(t)
	x, y := s.server(), s.server()
	remoteKey, _ := newKey()
	localKey, unseal := newKey()
	phone, carrier := s.call(x, y, func(a, _ *media.Spec) {
		a.SRTP = media.SRTP{Suite: "AES_CM_128_HMAC_SHA1_80", RemoteKey: remoteKey, LocalKey: localKey}
	})
	hear := func() (heard packet.RTP) {
		t.Helper()
		eventually(t, "the phone heard the carrier", func() bool {
			carrier.speak()
			heard, _ = phone.receive(hush)
			return heard != nil
		})
		return must(unseal.DecryptRTP(nil, heard, nil))
	}
	hear()
	sent := x.reported(t, phone.spec.Anchor, func(r media.Report) bool { return r.Sent.Playing != 0 }).Sent
	saved := media.Sending{Key: sent.Key, Others: 3}
	saved.Take(sent, 1)

	x.Close()
	s.change(move(x.ip, y, false))
	phone.spec.Sending, phone.spec.Owner, phone.spec.Unclaimed = saved, x.config.Incarnation, true
	phone.reopenAt(y)
	lane := saved.Lanes[0]
	p := hear()
	for p.SSRC() == media.OwnSSRC(saved.Key, x.config.Incarnation, p.SSRC()^saved.Key) { // Left from the first holder.
		p = hear()
	}
	if p.SSRC() != lane.SSRC || uint64(p.Sequence()) <= lane.From {
		t.Fatalf("the phone heard %#x number %d, and the grant is %+v", p.SSRC(), p.Sequence(), lane)
	}

	y.Remove(phone.spec.Anchor, phone.spec.Call, phone.spec.Epoch)
	y.Reserve([]netip.AddrPort{phone.spec.Anchor})
	phone.install()
	for last := p.Sequence(); p.SSRC() == lane.SSRC; last = p.Sequence() {
		if p = hear(); p.SSRC() == lane.SSRC && p.Sequence() <= last {
			t.Fatalf("number %d came after %d", p.Sequence(), last)
		}
	}
}
