package latch

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

var (
	faxOffice                         = netip.MustParseAddr("198.51.100.1")
	audioPort, faxPort, neighbourPort = netip.AddrPortFrom(faxOffice, 1000), netip.AddrPortFrom(faxOffice, 2000), netip.AddrPortFrom(faxOffice, 3000)
	lastAudio                         = packet.NewRTP(nil, 0, false, 1, 1, 0)
)

func faxingAt(port uint16) *Latch {
	var l Latch
	l.Expect(&media.Spec{SignalIP: faxOffice, Remote: netip.MustParseAddrPort("192.0.2.9:4000")})
	l.latch(audioPort, stream{}.after(lastAudio))
	l.Expect(&media.Spec{SignalIP: faxOffice, Remote: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.9"), port), Fax: true})
	return &l
}

func training(sequence int) []byte {
	return append(append(binary.BigEndian.AppendUint16(nil, uint16(sequence)), 38), make([]byte, 40)...)
}

func TestKeepAlivesFromTheAudiosPortDoNotDrawTheFax(t *testing.T) {
	const stun = "\x00\x00\x21\x12\xa4\x42transaction."
	l := faxingAt(4100)
	for _, keepAlive := range []string{"", "\r\n\r\n", "\x00\x01" + stun, "\x00\x11" + stun} {
		if l.passes(audioPort, []byte(keepAlive), 0) || l.Target(packet.IsRTP) == audioPort {
			t.Errorf("%q is taken for T.38", keepAlive)
		}
	}
}

func (l *Latch) passes(from netip.AddrPort, data []byte, now time.Duration) bool {
	return !l.IsLeftOver(from, data) && l.AdmitFax(from, data, now)
}

func TestFaxBehindNATKeepsItsSourceThroughSilence(t *testing.T) {
	l := faxingAt(4100)
	if l.passes(audioPort, lastAudio, 0) {
		t.Error("the last audio passes")
	}
	for range 3 {
		l.passes(audioPort, make([]byte, 4), 0) // A keep-alive.
	}
	for i, from := range []netip.AddrPort{netip.MustParseAddrPort("203.0.113.1:2000"), faxPort, audioPort, neighbourPort, faxPort} {
		if l.passes(from, training(i), time.Duration(i)*time.Minute) != (from == faxPort) {
			t.Errorf("packet %d, from %s", i, from)
		}
	}
}

func TestEveryPacketOfALongFaxPassesFromAnyPort(t *testing.T) {
	for _, named := range []uint16{4000, 4100} {
		for _, from := range []netip.AddrPort{audioPort, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.9"), named)} {
			l := faxingAt(named)
			for sequence := range 70_000 {
				if !l.passes(from, training(sequence), time.Duration(sequence)*20*time.Millisecond) {
					t.Fatalf("port %d is named: packet %d from %s is dropped", named, sequence, from)
				}
			}
			if l.passes(neighbourPort, training(0), time.Hour) {
				t.Errorf("a neighbour displaces %s", from)
			}
		}
	}
}

func TestFaxIsFollowedToANewMappingUnlessSomebodyGuesses(t *testing.T) {
	later := netip.AddrPortFrom(faxOffice, 2002)
	type sent struct {
		from     netip.AddrPort
		sequence int
		passes   bool
	}
	for name, packets := range map[string][]sent{
		"at its start":             {{faxPort, 0, true}, {neighbourPort, 0, false}, {faxPort, 1, true}},
		"in its middle":            {{faxPort, 0, true}, {faxPort, 1, true}, {later, 2, true}, {later, 3, true}},
		"after a wrong guess":      {{faxPort, 0, true}, {faxPort, 1, true}, {neighbourPort, 9, false}, {neighbourPort, 2, false}},
		"the machine wins it back": {{faxPort, 0, true}, {neighbourPort, 1, true}, {faxPort, 1, true}, {neighbourPort, 2, false}},
	} {
		l := faxingAt(4000)
		for i, p := range packets {
			if l.passes(p.from, training(p.sequence), time.Duration(i+1)*time.Second) != p.passes {
				t.Errorf("%s: %+v", name, p)
			}
		}
	}
}

func TestWholeUDPTLIsNotTakenForTheAudioWhoseSSRCItHas(t *testing.T) {
	for name, recovery := range map[string]string{"nothing": "\x00\x00", "redundancy": "\x00\x02\x01a\x02bc", "FEC": "\x80\x01\x03\x01\x02ab"} {
		l := faxingAt(4000)
		l.latch(audioPort, stream{}.after(lastAudio))
		if !l.passes(audioPort, append(training(40_000)[:3+38], recovery...), 0) {
			t.Errorf("a packet with %s is dropped", name)
		}
		for sequence := range uint16(1<<16 - 1) {
			if l.passes(audioPort, append(packet.NewRTP(nil, 0, false, sequence, 1, 0), bytes.Repeat([]byte{0xff}, 160)...), 0) {
				t.Fatalf("packet %d of the audio passes", sequence)
			}
		}
	}
}
