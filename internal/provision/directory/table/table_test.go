package table

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestTableActsLikeASortedMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.StringMatching(`[a-c]{1,4}`)
		var table Table
		model := map[string][]byte{}
		for range rapid.IntRange(1, 8).Draw(t, "rounds") {
			changes := map[string][]byte{}
			for _, k := range rapid.SliceOfN(key, 0, 40).Draw(t, "keys") {
				size := rapid.SampledFrom([]int{0, 1, 9000, maxChunk + 1}).Draw(t, "size")
				if changes[k], model[k] = nil, bytes.Repeat([]byte(k[:1]), size); size > 0 {
					changes[k] = model[k]
				} else {
					delete(model, k)
				}
			}
			table = table.With(changes)
		}
		for i, chunk := range table {
			var err error
			if table[i], err = ParseChunk(chunk.Bytes()); err != nil {
				t.Fatal(err)
			}
		}
		prefix, after := rapid.StringMatching(`[a-c]?`).Draw(t, "prefix"), rapid.StringMatching(`[a-c]{0,2}`).Draw(t, "after")
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(k string) bool { return !strings.HasPrefix(k, prefix) || k <= after })
		var got []string
		for k, value := range table.Scan(prefix, after) {
			if got = append(got, k); !bytes.Equal(value, model[k]) {
				t.Fatalf("wrong value for %q", k)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("scanned %q, want %q", got, want)
		}
		if k := key.Draw(t, "probe"); !bytes.Equal(table.Get(k), model[k]) {
			t.Fatalf("wrong value for %q", k)
		}
	})
}

func FuzzParseChunk(f *testing.F) {
	f.Add(Table{}.With(map[string][]byte{"a": {1}, "b": {2}})[0].Bytes())
	f.Add([]byte{5, 'a'})
	f.Fuzz(func(t *testing.T, data []byte) {
		chunk, err := ParseChunk(data)
		if err != nil {
			return
		}
		for i := range chunk.starts {
			if key, value := chunk.entry(i); len(key)+len(value)+2 > len(data) {
				t.Fatalf("entry %d is larger than the chunk", i)
			}
		}
	})
}
