package source

import (
	"os"
	"strings"
	"testing"

	"stayline/internal/provision/directory"
)

func TestTheDocumentedExampleApplies(t *testing.T) {
	page, err := os.ReadFile("../../../docs/provisioning.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	file, err := YAML(saved(t, "example.yaml", strings.Replace(example, "music: hold.wav", "", 1)))
	if err != nil {
		t.Fatal(err)
	}
	if _, diff, err := directory.Open(nil).With(file.Change); err != nil || diff.Added != 9 {
		t.Errorf("%+v, %v", diff, err)
	}
}
