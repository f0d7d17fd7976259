//go:build open

package latch

import (
	"net/netip"
	"testing"
	"time"

	"stayline/internal/media"
	"stayline/internal/media/packet"
)

// See journal/bugs/ipv6-plain-audio-through-nat-is-silent.md.
func TestPlainAudioFromAnUnshownAddressAndPortIsHeard(t *testing.T) {
	var l Latch
	l.Expect(&media.Spec{SignalIP: netip.MustParseAddr("2001:db8::1"), Remote: netip.MustParseAddrPort("192.168.7.1:4000"), Translated: media.FromSamePort})
	from := netip.MustParseAddrPort("203.0.113.1:5000")
	for sequence := range uint16(250) {
		if l.AdmitRTP(from, packet.NewRTP(nil, 0, false, sequence, 0, 1), false, time.Duration(sequence+1)*20*time.Millisecond) {
			return
		}
	}
	t.Error("BUG: the phone is not heard after 5 s")
}
