package sdp

import "testing"

func TestUsualCodecsAreTheSameByNumberAndByName(t *testing.T) {
	named := func(c Codec) Codec { return Codec{Type: c.Type, Name: c.Format()} }
	for i := range 128 * 128 {
		a, b := Codec{Type: uint8(i / 128)}, Codec{Type: uint8(i % 128)}
		if a.role() != named(a).role() || a.Is(b) != named(a).Is(b) {
			t.Errorf("types %d and %d", a.Type, b.Type)
		}
	}
}
