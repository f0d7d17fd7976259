package source

import (
	"os"
	"strings"
	"testing"

	"stayline/internal/provision/directory"
)

func TestTheDocumentedExampleApplies(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/provisioning.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```yaml\n")
	example, _, _ = strings.Cut(example, "```")
	file, err := YAML(saved(t, "example.yaml", strings.NewReplacer("hold.wav", savedWAV(t), "hello.wav", savedWAV(t)).Replace(example)))
	if err != nil {
		t.Fatal(err)
	}
	if _, diff, err := directory.Open(nil).With(file.Change); err != nil || diff.Added != 11 {
		t.Errorf("%+v, %v", diff, err)
	}
}
