package yamlfile

import (
	"bytes"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
)

// searchPiece takes about a tenth of a second to search.
const searchPiece = 1 << 20

// search begins to look for patterns that each lie within a line, and returns a function that waits for the answer.
// It uses all cores, since searching a provider's directory takes twice as long as parsing it.
func search(text []byte, patterns ...*regexp.Regexp) (found func() bool) {
	var searching sync.WaitGroup
	var matched atomic.Bool
	for len(text) > 0 {
		_, rest, _ := bytes.Cut(text[min(searchPiece, len(text)):], []byte("\n"))
		piece := text[:len(text)-len(rest)]
		searching.Go(func() {
			if slices.ContainsFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.Match(piece) }) {
				matched.Store(true)
			}
		})
		text = rest
	}
	return func() bool {
		searching.Wait()
		return matched.Load()
	}
}
