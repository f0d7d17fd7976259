package sounds

import (
	"testing"

	"stayline/internal/base/ident"
)

func TestChunksHaveEndedOnceTheLastHolderSaysSo(t *testing.T) {
	sound := func(holder ident.Incarnation, at int64) Chunk {
		return Chunk{Holder: holder, Offset: at, Audio: make([]byte, 100)}
	}
	mark := func(holder ident.Incarnation, at int64) Chunk { return Chunk{Holder: holder, Offset: at} }
	for name, c := range map[string]struct {
		chunks []Chunk
		until  int64
		want   bool
	}{
		"nothing":                 {nil, 0, false},
		"only a mark":             {[]Chunk{mark(1, 0)}, 0, true},
		"no mark":                 {[]Chunk{sound(1, 0)}, 0, false},
		"a mark":                  {[]Chunk{mark(1, 100), sound(1, 0)}, 100, true},
		"sound after the mark":    {[]Chunk{mark(1, 100), sound(1, 200)}, 0, false},
		"the mark of a hold":      {[]Chunk{sound(1, 0), mark(1, 100)}, 900, false},
		"a holder that just died": {[]Chunk{sound(1, 0), sound(2, 100), mark(2, 200)}, 0, true},
		"an heir that goes on":    {[]Chunk{sound(1, 0), mark(1, 100), sound(2, 100)}, 0, false},
	} {
		if Ended(c.chunks, c.until) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
