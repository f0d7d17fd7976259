package codec

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func FuzzPatch(f *testing.F) {
	value := Encode([]any{"one text", 1 << 40, "one text", strings.Repeat("long", 100), 2.5})
	f.Add(value, value[3:])
	f.Add([]byte(nil), value)
	f.Add(value, []byte(nil))
	f.Add(value, Diff(nil, value, value[5:]))
	f.Fuzz(func(t *testing.T, base, value []byte) {
		if got, err := Patch(base, Diff(nil, base, value)); err != nil || !bytes.Equal(got, value) {
			t.Errorf("the patch gives %x, %v", got, err)
		}
		if got, err := Patch(base, Extend(nil, len(base), value)); err != nil || !bytes.Equal(got, slices.Concat(base, value)) {
			t.Errorf("the extension gives %x, %v", got, err)
		}
		_, _ = Patch(base, value) // It must not panic.
	})
}

func TestASmallChangeMakesASmallPatchThatFitsOnlyWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	item := func() any {
		return []any{random.Uint64(), random.Float64(), strings.Repeat(string(rune('a'+random.IntN(26))), random.IntN(20))}[random.IntN(3)]
	}
	items := make([]any, 100)
	for i := range items {
		items[i] = item()
	}
	for range 500 {
		base := Encode(items)
		at := random.IntN(len(items))
		items = slices.Insert(slices.Delete(items, at, at+1), random.IntN(len(items)), item())
		patch := Diff(nil, base, Encode(items))
		if got, err := Patch(base, patch); err != nil || !bytes.Equal(got, Encode(items)) || len(patch) > len(base)/10 {
			t.Fatalf("%d bytes have a patch of %d, which gives %x, %v", len(base), len(patch), got, err)
		}
		_, cut := Patch(base, patch[:random.IntN(len(patch))])
		if _, other := Patch(base[1:], patch); cut == nil || other == nil {
			t.Fatal("a patch that is cut short, or is of another base, is taken")
		}
	}
}

func TestAPatchsLengthDoesNotShowHowMuchOfAGuessIsRight(t *testing.T) {
	const key = "eSY1V2FuLdIy+7vVyleGKdmTRKmTUtQM99/U/gPV"
	stored := func(guess string) []byte { return Encode([]string{"AES_CM_128_HMAC_SHA1_80", key, guess}) }
	wrong := stored(strings.Repeat("?", len(key)))
	for _, base := range [][]byte{nil, stored("")} {
		for right := range len(key) {
			guessed := stored(key[:right] + strings.Repeat("?", len(key)-right))
			if got, want := len(Diff(nil, base, guessed)), len(Diff(nil, base, wrong)); got != want {
				t.Errorf("with %d characters right it has %d bytes, and with none %d", right, got, want)
			}
		}
	}
}
