package keypad

import "testing"

func TestPressesThatShareATimestampEachCount(t *testing.T) {
	for _, between := range []int{0, 5} {
		p := &phone{} // Its timestamps stand still.
		for _, key := range []byte("2111021") {
			p.press(key, 4)
			p.talk(between)
		}
		if got := typed(p.packets); got != "2111021" {
			t.Errorf("with %d frames between the keys, got %s", between, got)
		}
	}
}
