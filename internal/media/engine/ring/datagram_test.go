package ring

import (
	"net/netip"
	"reflect"
	"testing"

	"stayline/internal/media/engine"
)

func TestChecksumOfRFC1071(t *testing.T) {
	if got := checksum(0, []byte{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}); got != ^uint16(0xddf2) {
		t.Errorf("got %#x", got)
	}
}

func FuzzDatagram(f *testing.F) {
	f.Add([]byte("odd"), uint16(3))
	f.Add([]byte{0x45, 0, 0, 28, 8: 64, 17, 12: 192, 25: 8, 27: 0}, uint16(30))
	f.Fuzz(func(t *testing.T, data []byte, flip uint16) {
		if _, ok := parse(data); ok {
			intact(data)
		}
		sent := engine.Packet{Local: netip.MustParseAddrPort("192.0.2.1:10000"), Remote: netip.MustParseAddrPort("198.51.100.1:4000"), Data: data[:min(len(data), engine.MaxPayload)]}
		b := make([]byte, 1500)
		b = b[:build(b, &sent)]
		finish(b)
		got, ok := parse(b)
		if want := (engine.Packet{Local: sent.Remote, Remote: sent.Local, Data: append([]byte{}, sent.Data...)}); !ok || !intact(b) || !reflect.DeepEqual(got, want) {
			t.Fatalf("%x was read as %v", b, got)
		}
		b[int(flip)%len(b)] ^= 0x10
		if _, ok := parse(b); ok && intact(b) && b[26]|b[27] != 0 {
			t.Errorf("accepted the damaged %x", b)
		}
	})
}
