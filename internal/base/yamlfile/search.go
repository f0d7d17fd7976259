package yamlfile

import (
	"bytes"
	"regexp"
)

// linePattern lies within a line. Matching it at every byte would take longer than parsing the file.
type linePattern struct {
	*regexp.Regexp
	// possible is a quick test that every line with a match passes.
	possible func(line []byte) bool
}

func (p linePattern) in(text []byte) bool {
	for line := range bytes.Lines(text) {
		if p.possible(line) && p.Match(line) {
			return true
		}
	}
	return false
}
