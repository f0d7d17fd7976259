package yamlfile

import (
	"strings"
	"testing"
)

func TestAFileWithOnlyANullDocumentIsEmpty(t *testing.T) {
	for text, empty := range map[string]bool{"": true, "---\n": true, "~": true, "--- # nothing\n": true, "{}": false} {
		err := (&Source{text: []byte(text)}).decode(new(struct{ Name string }))
		if (err != nil && strings.Contains(err.Error(), "is empty")) != empty {
			t.Errorf("%q: %v", text, err)
		}
	}
}
