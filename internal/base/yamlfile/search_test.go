package yamlfile

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTheQuickTestOfAPatternLosesNoMatch(t *testing.T) {
	words := []string{"\n", "\r\n", " ", "  ", "\t", ":", ": ", "[", "]", ",", "}", "#", "#:", "!", "&", "-", "+", "0", "0", "7", "_", ".", "a", "voicemail:", "“", "\u00a0"}
	random := rand.New(rand.NewPCG(1, 2))
	for _, pattern := range []linePattern{mayMisread, mayHide, poundKey} {
		matches := 0
		for range 200_000 {
			var text strings.Builder
			for range 1 + random.IntN(6) {
				text.WriteString(words[random.IntN(len(words))])
			}
			want := pattern.MatchString(text.String())
			if want {
				matches++
			}
			if pattern.in([]byte(text.String())) != want {
				t.Fatalf("%s in %q: want %v", pattern, text.String(), want)
			}
		}
		if matches == 0 {
			t.Errorf("no text matched %s", pattern)
		}
	}
}
