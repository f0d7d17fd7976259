package yamlfile

import (
	"regexp"
	"strings"
	"testing"
)

func TestASearchSeesWholeLinesWhereverAPieceEnds(t *testing.T) {
	const line = "ring_s: 010\n"
	whole, part := regexp.MustCompile(line), regexp.MustCompile(`^[^r#]`)
	for before := range len(line) + 2 {
		text := []byte(strings.Repeat("#", searchPiece-before) + "\n" + line + "#")
		if !search(text, whole)() || search(text, part)() {
			t.Errorf("the line is cut if it begins %d bytes before the end of a piece", before)
		}
	}
}
